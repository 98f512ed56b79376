"""What became of the operator's requests. The label checks hold each result to the contract then in force."""

import math
from collections import defaultdict
from collections.abc import Iterator

from audit.checks.availability import STOP_WITHIN_S
from audit.checks.evidence import Evidence
from audit.job import AHEAD_S
from audit.load.calls import SEND_AGAIN
from audit.record import Decision, Deleted, Move, Order, Placement, Split, Steady, Subscription


def operator_gets_true_answers(evidence: Evidence) -> Iterator[str]:
    """Allowed changes are made and others are refused. A fault may only ever give 429 or 503."""
    last = {}
    for order in evidence.all(Order):
        last[order.request] = order
        if order.status not in (*SEND_AGAIN, *order.right):
            yield str(order)
    yield from (f"never answered: {order}" for order in last.values() if order.status in SEND_AGAIN)


def added_tasks_start_soon(evidence: Evidence) -> Iterator[str]:
    """At the latest with the first window that holds nothing sent before the task was added."""
    for name, (added, *_) in evidence.guests.items():
        task, first = evidence.task(name), evidence.first_slides[name]
        if first > added.end + AHEAD_S + task.window_s + task.slide_s + evidence.clock_error_s:
            yield f"starts at {first}: {added}"


def tasks_exist_until_deleted(evidence: Evidence) -> Iterator[str]:
    """A node that was just cut off may know no better for 2 s."""
    deletions = {deleted.task: deleted for deleted in evidence.all(Deleted)}
    for each in evidence.all(Subscription):
        if each.task not in evidence.guests:
            continue
        added, deleted = evidence.guests[each.task][0], deletions.get(each.task)
        where = f"{each.task} at {each.url}, {each.opened:.3f}-{each.ended:.3f},"
        there = added.end + STOP_WITHIN_S < each.ended < (deleted.start if deleted else math.inf)
        if there and '"not_found"' in each.error:
            yield f"{where} added by {added.end:.3f}: {each.error}"
        if deleted and deleted.for_good and each.opened > deleted.end + STOP_WITHIN_S and each.lines:
            yield f"{where} gave results, though deleted by {deleted.end:.3f}"
    for result in evidence.results:
        deleted = deletions.get(result.task.name)
        if deleted and deleted.for_good and result.slide > deleted.end + STOP_WITHIN_S:
            yield f"{result} came, though the task was deleted by {deleted.end:.3f}"


def rebalancing_completes(evidence: Evidence) -> Iterator[str]:
    yield from (str(move) for move in evidence.all(Move) if not move.done)
    yield from (str(split) for split in evidence.all(Split) if split.current < split.wanted)


def steady_load_moves_nothing(evidence: Evidence) -> Iterator[str]:
    for period in evidence.all(Steady):
        for decision in evidence.all(Decision):
            if "began to move" in decision.action and period.start < decision.at_ms / 1000 < period.end:
                yield str(decision)


def replicas_span_the_zones(evidence: Evidence) -> Iterator[str]:
    """A part that is made while a zone is away must spread afterwards. None may leave a zone, even in a move."""
    spread: dict[str, set[str]] = defaultdict(set)
    last = {}
    for each in evidence.all(Placement):
        if narrowed := each.crowded() & spread[each.url]:
            yield f"{each.url} at {each.at:.3f}: { {part: each.parts[part] for part in narrowed} }"
        spread[each.url] = each.parts.keys() - each.crowded()
        last[each.url] = each
    yield from (f"{url} ended with {sorted(each.crowded())} crowded" for url, each in last.items() if each.crowded())


def decisions_give_their_cause(evidence: Evidence) -> Iterator[str]:
    return (str(decision) for decision in evidence.all(Decision) if not decision.cause)
