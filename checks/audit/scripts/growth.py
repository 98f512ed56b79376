"""Doubles a loaded cluster of three zones until its partitions split by themselves, and takes each zone away."""

import contextlib
import itertools
import signal
import threading
import time
from collections.abc import Iterator

from audit.faults.cuts import between, dropping
from audit.faults.processes import crash, names
from audit.faults.stage import Stage
from audit.job import BULK
from audit.load.bulk import Generator
from audit.plan import Plan
from audit.record import Promised
from audit.rig.node import Node
from audit.waiting import PATIENCE_S, wait_until

ZONES = ["east", "west", "north"]
PATHS = ["nodes joined", "replica moves", "splits", "zones lost"]
# Load splits none of the six partitions into children of under 2,000 readings a second.
PLUGS = 40_000
SPELL_S = 45
NEXT_MOVE_S = 5


def play(stage: Stage, plan: Plan) -> None:
    stage.recorder.add(Promised(PATHS))
    with _load(stage, plan.seed):
        stage.spares += [stage.new_node(zone) for zone in ZONES]
        stage.start(*stage.spares)
        for node in stage.spares:
            stage.await_replicas(node)
        stage.recover()
        _lose_each_zone(stage)
        stage.expect("a split by load", lambda: stage.clients.decisions.made(0, "began to split", BULK))
        _lose_each_zone(stage)


@contextlib.contextmanager
def _load(stage: Stage, seed: int) -> Iterator[None]:
    """A generator counts its verdicts only at its planned end, so one follows another for as long as it takes."""
    over = threading.Event()

    def generate() -> None:
        for spell in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
            generator = Generator(stage.clients.urls, PLUGS, SPELL_S, seed + spell, stage.clients.out / "generate.log")
            stage.recorder.add(generator.finish(SPELL_S + PATIENCE_S))

    thread = threading.Thread(target=generate, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def _lose_each_zone(stage: Stage) -> None:
    everyone = stage.nodes + stage.spares
    lost: list[Node] = []

    def zone_cut(_: Stage) -> str:
        with dropping(between(lost, [node for node in everyone if node not in lost])):
            stage.hold(4, survivable=True, cut_off=lost)
        return names(lost)

    def zone_power_loss(_: Stage) -> str:
        crash(lost, lose_power=True)
        stage.hold(2, survivable=True)
        stage.start(*lost)
        return names(lost)

    def zone_pause(_: Stage) -> str:
        for node in lost:
            node.signal(signal.SIGSTOP)
        stage.hold(2, survivable=True)
        for node in lost:
            node.signal(signal.SIGCONT)
        return names(lost)

    for zone, injection in zip(ZONES, stage.random.sample([zone_cut, zone_power_loss, zone_pause], 3), strict=True):
        lost[:] = [node for node in everyone if node.zone == zone]
        _await_next_move(stage)
        stage.inject(injection)
        # New ranges and children avoid a zone that is away, and may not survive the loss of another until they move.
        stage.expect(
            "a copy in each zone", lambda: not any(each.placement.crowded() for each in stage.clients.watchers)
        )


def _await_next_move(stage: Stage) -> None:
    """If moves are under way, the fault then finds new replicas filling, and not the instant in which voters change."""
    since = time.time()
    wait_until(lambda: stage.clients.decisions.made(since, "began to move"), NEXT_MOVE_S)
    time.sleep(0.2)
