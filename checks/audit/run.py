"""One run inside its sandbox: forms a cluster, loads it, and plays a script."""

import json
import signal
import sys
import time
from pathlib import Path

from audit.faults.stage import Stage, StuckError
from audit.load.bulk import SURETY
from audit.load.calls import call, read_whole
from audit.load.clients import Clients
from audit.plan import Plan
from audit.record import Counters
from audit.rig import network, sandbox
from audit.rig.node import Node
from audit.scripts import SCRIPTS, growth, steady
from audit.waiting import CALM_SLIDES, wait_until

# A script's nodes see the same cores on every machine. With more than two, no load that can be checked overloads them.
CORES = {"overload": 2, "scaling": 4, "growth": 4, "catalog": 4, "steady": 2, "every-pair": 2, "pairs-amid-changes": 2}


def run(plan: Plan) -> None:
    # Unwinding thaws a frozen disk, whose writers could not be killed otherwise.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    sandbox.enter()
    network.create_bridge()
    swarm = plan.script == "overload"
    java_options = f"-Xmx{plan.heap}" + (
        f" -XX:ActiveProcessorCount={CORES[plan.script]}" if plan.script in CORES else ""
    )
    launcher = plan.old_launcher or SURETY
    zones = growth.ZONES if plan.script == "growth" else [""] * plan.size
    nodes = [Node(number, Path(plan.out), java_options, launcher, zone) for number, zone in enumerate(zones, start=1)]
    if plan.script == "steady":
        steady.make_uneven(nodes)
    for node in nodes:
        node.start(nodes)
    urls = [node.url for node in nodes]
    wait_until(lambda: all(call(url, "/v1/status", 5).status for url in urls))
    sandbox.shell(launcher, "init", *urls)
    history = plan.script == "steady"
    clients = Clients(
        urls, Path(plan.out), plan.seed, plan.seconds, plan.bulk_plugs, plan.wide, swarm, launcher, history
    )
    stage = Stage(nodes, clients, plan.seed, java_options)
    try:
        if plan.script != "faults":
            stage.expect("a warm cluster", lambda: _is_warm(clients))
        stage.hold(4, survivable=True)
        stage.recover()
        SCRIPTS[plan.script](stage, plan)
    except StuckError:
        clients.finish(limit_s=5)
    else:
        clients.finish()
        for node in stage.nodes:
            clients.recorder.add(_counters(node))


def _counters(node: Node) -> Counters:
    reply = read_whole(node.url, "/metrics")
    reply.body = "\n".join(line for line in reply.body.split("\n") if line.startswith("surety_refused_readings_total"))
    return Counters(**vars(reply), since=node.started)


def _is_warm(clients: Clients) -> bool:
    """On few cores, young JVMs can take most of a minute to keep up with a script's load."""
    labels = clients.labels("outliers")
    newest = [labels[slide] for slide in sorted(labels)[-CALM_SLIDES:]]
    timely = sum(not label["delayed"] for label in newest) == CALM_SLIDES
    return timely and clients.answered(time.time() - 1)


if __name__ == "__main__":
    run(Plan(**json.loads(sys.argv[1])))
