"""What the verdicts, and every reading of a task's results, must show."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from audit.graphs.grid import HOMES, LATENESS_S, OUTAGE_LATENESS_S, Batch
from audit.graphs.relations import CEILING_S, Relation

Result = dict[str, Any]

CLOCK_ERROR_S = 0.5

# A partition whose rows are unknown counts by its share of the hashes, over which so few homes lie unevenly.
COVERAGE_ERROR = 0.3


def breaches(task: Relation, readings: list[list[Result]]) -> Iterator[str]:
    seen: dict[int, object] = {}
    for results in readings:
        if errors := [result for result in results if "error" in result]:
            yield f"an error: {errors[0]}"
            continue
        for before, after in pairwise(result["window_end"] for result in results):
            if after != before + task.slide:
                yield f"{after} follows {before}"
        for result in results:
            end, label = result["window_end"], result["quality"]
            places = [result["columns"].index(column) for column in task.columns]
            got = Counter(tuple(row[place] for place in places) for row in result["rows"])
            true = Counter(tuple(row[column] for column in task.columns) for row in task.rows(end))
            if got - true or (label["complete"] and true - got):
                yield f"{end} has {list(got - true)[:4]} and lacks {list(true - got)[:4]}, under {label}"
            if not _label_fits(result) or not (label["complete"] or task.partial):
                yield f"{end} is labelled {label}"
            if task.keys == ["home"] and len(true) == HOMES and label["coverage"] > len(got) / HOMES + COVERAGE_ERROR:
                yield f"{end} has only {len(got)} of {HOMES} rows, under {label}"
            content = got, label, result["decided_at"]
            if seen.setdefault(end, content) != content:
                yield f"{end} was revised"


def _label_fits(result: Result) -> bool:
    """No task here may have a rank error, so only withheld rows make a result less than exact."""
    label = result["quality"]
    whole = {label["complete"], label["level"] == "exact", label["coverage"] == 1, not label["degraded"]}
    delayed = result["decided_at"] > result["window_end"] + CEILING_S
    explained = bool(label.get("cause")) or not (delayed or label["degraded"])
    return len(whole) == 1 and label["delayed"] == delayed and explained


def wrong_verdicts(batch: Batch) -> Iterator[str]:
    """A backlog is of enough homes to make its seconds short."""
    for number, row in enumerate(batch.rows):
        end, reason = row["ts"] // 1000 + 1, batch.refusals.get(number)
        earliest_close = end + (OUTAGE_LATENESS_S if batch.backlog else LATENESS_S)
        latest_close = end + (OUTAGE_LATENESS_S if batch.source == "readings" else LATENESS_S)
        if reason and (reason != "late" or batch.received < earliest_close - CLOCK_ERROR_S):
            yield f"{row}, sent at {batch.sent:.1f}, was {reason} at {batch.received:.1f}, before {earliest_close}"
        if not reason and batch.sent > latest_close + CLOCK_ERROR_S:
            yield f"{row} was saved though sent at {batch.sent:.1f}"


def changed_verdicts(first: Batch, again: Batch, promised: bool = True) -> Iterator[str]:
    """`again` has the same rows, sent once they had closed. Those that were not promised may be gone."""
    if again.newly_saved:
        yield f"{again.newly_saved} rows of {first.source} were saved anew, from {first.rows[0]} on"
    for number, row in enumerate(first.rows):
        before, after = first.refusals.get(number), again.refusals.get(number)
        if before != after and (promised or after != "late"):
            yield f"{row} was {before or 'saved'} at {first.received:.1f}, and then {after or 'a duplicate'}"
