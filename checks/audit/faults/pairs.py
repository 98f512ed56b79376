"""Two nodes that fail at once, in a cluster that is to survive that."""

import contextlib
import signal
import time
from collections.abc import Callable, Iterator

from audit.checks.pairs import went_on
from audit.faults.cuts import between, dropping
from audit.faults.processes import crash, names
from audit.faults.stage import Stage
from audit.load.watcher import newest_view
from audit.record import TwoDown
from audit.rig.node import Node
from audit.waiting import wait_until

HOLD_S = 4

Outage = Callable[[Stage, list[Node]], contextlib.AbstractContextManager[None]]


@contextlib.contextmanager
def killed(stage: Stage, pair: list[Node]) -> Iterator[None]:
    crash(pair, lose_power=stage.random.random() < 0.5)
    yield
    stage.start(*pair)


@contextlib.contextmanager
def paused(_: Stage, pair: list[Node]) -> Iterator[None]:
    for node in pair:
        node.signal(signal.SIGSTOP)
    yield
    for node in pair:
        node.signal(signal.SIGCONT)


@contextlib.contextmanager
def cut_off(stage: Stage, pair: list[Node]) -> Iterator[None]:
    with dropping(between(pair, stage.others(*pair) + stage.spares)):
        yield


@contextlib.contextmanager
def emptied(stage: Stage, pair: list[Node]) -> Iterator[None]:
    crash(pair)
    for node in pair:
        node.disk.empty()
    yield
    stage.start(*pair)


OUTAGES: list[Outage] = [killed, paused, cut_off, emptied]


def await_margin(stage: Stage, nodes: int) -> None:
    def could_lose() -> bool:
        return bool(newest_view(stage.clients.watchers).get("can_lose") == nodes)

    stage.await_move(f"it could lose {nodes}", could_lose)


def strike(stage: Stage, outage: Outage, pair: list[Node]) -> None:
    def injection(_: Stage) -> str:
        with outage(stage, pair):
            hold(stage, pair, cut=outage is cut_off)
        return names(pair)

    injection.__name__ = f"two_{outage.__name__}"
    stage.inject(injection)


def hold(stage: Stage, pair: list[Node], cut: bool = False) -> None:
    """Keeps two nodes down until exact results have come without them."""
    start = time.time()
    stage.hold(HOLD_S, survivable=True, cut_off=pair if cut else [])
    wait_until(lambda: went_on(TwoDown(start, time.time(), ""), stage.clients.labels), 45)
    stage.recorder.add(TwoDown(start, time.time(), names(pair)))
