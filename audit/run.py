"""One run inside its sandbox: forms a cluster, loads it, and injects faults until the time is up."""

import json
import signal
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from audit.faults.schedule import schedule
from audit.faults.stage import Stage
from audit.load.bulk import SURETY
from audit.load.calls import call
from audit.load.clients import Clients
from audit.record import Fault
from audit.rig import network, sandbox
from audit.rig.node import Node
from audit.waiting import PATIENCE_S, wait_until


@dataclass
class Plan:
    seed: int
    size: int
    seconds: int
    kinds: list[str]
    bulk_plugs: int
    heap: str
    out: str
    wide: bool


def run(plan: Plan) -> None:
    # Unwinding thaws a frozen disk, whose writers could not be killed otherwise.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    sandbox.enter()
    network.create_bridge()
    nodes = [Node(number + 1, Path(plan.out), plan.heap) for number in range(plan.size)]
    for node in nodes:
        node.start(nodes)
    urls = [node.url for node in nodes]
    wait_until(lambda: all(call(url, "/v1/status", 5).status for url in urls))
    sandbox.shell(SURETY, "init", *urls)
    clients = Clients(urls, Path(plan.out), plan.seed, plan.seconds, plan.bulk_plugs, plan.wide)
    recovered = _inject(Stage(nodes, clients, plan.seed, plan.heap), plan)
    clients.finish(PATIENCE_S if recovered else 5)


def _inject(stage: Stage, plan: Plan) -> bool:
    end = time.time() + plan.seconds
    stage.hold(4, survivable=True)
    for injection in schedule(plan.seed, plan.size, plan.kinds):
        if not stage.recover():
            return False
        if time.time() > end:
            break
        stage.sleep(0, 1)
        start = time.time()
        print(f"{time.strftime('%T', time.gmtime())} {injection.__name__}", end=" ", flush=True)
        detail = injection(stage)
        print(detail, flush=True)
        stage.recorder.add(Fault(start, time.time(), injection.__name__, detail))
    return True


if __name__ == "__main__":
    run(Plan(**json.loads(sys.argv[1])))
