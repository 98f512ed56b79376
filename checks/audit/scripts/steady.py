"""Runs a steady load on uneven and noisy machines. Then all its history is copied, to an emptied node and a new one."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator

from audit.faults.disks import empty_disk
from audit.faults.processes import kill
from audit.faults.stage import Stage
from audit.plan import Plan
from audit.record import Promised, Steady
from audit.rig.node import Node

PATHS = ["nodes joined", "replica moves"]
STEADY_S = 120
SPELL_S = 10
# The share of its time that a machine loses, drawn anew for each spell.
STOLEN = [0, 0, 0.03, 0.15, 0.3]
CYCLE_S = 0.1


def make_uneven(nodes: list[Node]) -> None:
    """With no optimising compiler, a node spends a different amount of CPU on the same work."""
    for node in nodes[1::2]:
        node.java_options += " -XX:TieredStopAtLevel=1"


def play(stage: Stage, _: Plan) -> None:
    stage.recorder.add(Promised(PATHS))
    start = time.time()
    stage.inject(noisy_cpu)
    stage.recorder.add(Steady(start, time.time()))
    stage.inject(empty_disk)
    stage.spares.append(stage.new_node())
    stage.start(*stage.spares)
    stage.await_replicas(stage.spares[0])
    stage.recover()
    stage.inject(kill)


def noisy_cpu(stage: Stage) -> str:
    with _stealing(stage):
        stage.hold(STEADY_S, survivable=True)
    return "on every node"


@contextlib.contextmanager
def _stealing(stage: Stage) -> Iterator[None]:
    over = threading.Event()

    def steal(node: Node, dice: random.Random) -> None:
        while not over.is_set():
            share, end = dice.choice(STOLEN), time.time() + SPELL_S
            while time.time() < end and not over.wait(dice.uniform(0, 2 * CYCLE_S * (1 - share))):
                if share:
                    node.stall(CYCLE_S * share)

    threads = [
        threading.Thread(target=steal, args=[node, random.Random(stage.random.random())]) for node in stage.nodes
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
