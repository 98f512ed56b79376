"""Takes a wide run on five nodes through skews, stragglers, a change of nodes, and every way of missing input."""

import signal
import time

from audit.checks.stragglers import keeps_up, went_unnoticed
from audit.faults import cuts, moves
from audit.faults.stage import Stage
from audit.job import CHECKED, LATENESS_S
from audit.plan import Plan
from audit.record import Promised, Straggler
from audit.rig.node import Node
from audit.scripts import faults
from audit.waiting import wait_until

PATHS = [
    "early",
    "exact by tie",
    "pauses unnoticed",
    "degraded",
    "withheld",
    "delayed",
    "boundary moves in a hot range",
    "boundary moves at one value",
    "boundary moves with a huge home",
    "replica moves",
    "splits",
    "nodes joined",
    "nodes drained",
    "nodes removed",
    "tasks added",
    "contracts changed",
    "tasks deleted",
    "rates changed",
]
# A boundary that moves sooner than this after a change of skew may still be following the one before.
SETTLE_S = 3
SPELL_S = 30
MOST_CUTS = 12
PAUSE_S = 2
MOST_PAUSES_A_NODE = 8


def play(stage: Stage, plan: Plan) -> None:
    start = time.time()
    clients, fleet, operator = stage.clients, stage.clients.hot_fleet, stage.clients.operator
    assert fleet and operator
    stage.recorder.add(Promised(PATHS))
    stage.expect("an early result", lambda: "approximate" in _levels_before_the_close(stage, start))
    for single_value in (False, True):
        _await_boundary_move(stage, single_value)
    stage.expect("a tie", lambda: "exact" in _levels_before_the_close(stage, start))
    fleet.single_value = None
    # Both come before any fault, since an apply that goes unanswered is the last of its kind.
    stage.expect("a new contract", lambda: operator.contracts_changed > 0)
    stage.expect("a new max_rate", lambda: operator.rates_changed > 0)
    for node in stage.others():
        _pause_until_unnoticed(stage, node)
    for _ in range(MOST_CUTS):
        stage.inject(cuts.cut_two)
        if _rows_were_withheld_and_awaited(stage):
            break
    stage.inject(moves.node_added_and_one_drained)
    stage.expect("a split", lambda: clients.decisions.made(0, "began to split"))
    faults.until(stage, plan, start + plan.seconds)


def _pause_until_unnoticed(stage: Stage, node: Node) -> None:
    """Whatever a node leads it keeps until it is paused, so pausing each in turn reaches every leader."""
    pauses: list[Straggler] = []

    def straggler(_: Stage) -> str:
        node.signal(signal.SIGSTOP)
        start = time.time()
        time.sleep(PAUSE_S)
        pauses.append(Straggler(start, time.time(), node.id))
        node.signal(signal.SIGCONT)
        stage.recorder.add(pauses[-1])
        return node.id

    for _ in range(MOST_PAUSES_A_NODE):
        # A cluster that is late already says nothing about the node.
        if not stage.await_move("timely results before a pause", lambda: keeps_up(stage.clients.labels)):
            return
        stage.inject(straggler)
        if went_unnoticed(pauses[-1], stage.clients.labels):
            return


def _await_boundary_move(stage: Stage, single_value: bool) -> None:
    """Boundaries that already suit this skew have no cause to move, so the other skew is tried in between."""
    fleet, decisions = stage.clients.hot_fleet, stage.clients.decisions
    assert fleet

    def moved_with(single: bool) -> bool:
        fleet.single_value = single
        since = time.time() + LATENESS_S + SETTLE_S
        return wait_until(lambda: decisions.made(since, "boundaries", CHECKED), SPELL_S)

    def moved() -> bool:
        if moved_with(single_value):
            return True
        moved_with(not single_value)
        return False

    stage.expect(f"a boundary move {'at one value' if single_value else 'in a hot range'}", moved)


def _levels_before_the_close(stage: Stage, since: float) -> set[str]:
    labels = stage.clients.labels("median_early")
    return {label["level"] for slide, label in labels.items() if since < label["decided_at"] < slide + LATENESS_S}


def _rows_were_withheld_and_awaited(stage: Stage) -> bool:
    lenient, strict = (stage.clients.labels(task).values() for task in ("outliers_lenient", "outliers"))
    awaited = any(label["delayed"] and not label["cause"].startswith("overload") for label in strict)
    return awaited and any(not label["complete"] for label in lenient)
