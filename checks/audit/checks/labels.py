"""Whether each label is true, and is one that the contract allows."""

import itertools
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from decimal import Decimal

from audit.checks.evidence import Evidence
from audit.job import HOMES
from audit.record import Fault

STOPS_OF_ALL = ("kill_all", "power_loss_all", "long_outage", "upgrade_all")
LEAVE_A_MAJORITY_RUNNING = ["kill", "power_loss", "empty_disk", "old_disk", "packet_loss", "pause", "pause_all", "cut"]
LEAVE_A_MAJORITY_RUNNING += ["upgrade_one", "roll_back_one"]


def rank_error_within_label(evidence: Evidence) -> Iterator[str]:
    for result in evidence.checked_results:
        if result.quality["level"] == "exact":
            continue
        loads = evidence.truth.loads(result.slide, result.task.window_s)
        if result.median is None or not loads:
            if loads or result.median is not None:
                yield f"{result} has median {result.median} for a window of {len(loads)} readings"
            continue
        rank = (len(loads) + 1) // 2
        ranks_off = max(bisect_left(loads, result.median) - (rank - 1), rank - bisect_right(loads, result.median))
        if ranks_off > result.quality["rank_error"] * len(loads):
            yield f"{result} is {ranks_off} ranks off in {len(loads)}, under the label {result.quality}"


def label_within_contract(evidence: Evidence) -> Iterator[str]:
    for result in evidence.results:
        task, quality = result.task, result.quality
        error, coverage = float(quality["rank_error"]), float(quality["coverage"])
        declared = error <= task.rank_error and quality["complete"]
        fallback = task.fallback_error is not None and error <= task.fallback_error and coverage >= task.min_coverage
        if not (declared or (fallback and (quality["complete"] or task.min_coverage < 1))):
            yield f"{result} is outside its contract: {quality}"
        if quality["degraded"] == declared:
            yield f"{result} has the wrong `degraded`: {quality}"
        if quality["level"] == "exact" and (error or not quality["complete"]):
            yield f"{result} cannot be exact: {quality}"
        if (quality["degraded"] or quality["delayed"]) and not quality.get("cause"):
            yield f"{result} gives no cause: {quality}"


def delay_is_labelled(evidence: Evidence) -> Iterator[str]:
    for result in evidence.results:
        decided = result.header["decided_at"]
        due = result.slide + Decimal(str(result.task.ceiling_s))
        if result.quality["delayed"] != (decided > due):
            yield f"{result} was decided at {decided}, under the label {result.quality}"
        if not result.slide - evidence.clock_error_s <= decided <= result.received + evidence.clock_error_s:
            yield f"{result} was received at {result.received:.3f}, and claims to be decided at {decided}"


def doubts_tell_of_stops(evidence: Evidence) -> Iterator[str]:
    """A window that overlaps a stop of all nodes says so, and no result has a doubt while a majority has always run."""
    faults = evidence.all(Fault)
    stopped = {int(fault.end) + 1 for fault in faults if fault.kind in STOPS_OF_ALL}
    grave = [fault.start for fault in faults if fault.kind not in LEAVE_A_MAJORITY_RUNNING]
    for result in evidence.checked_results:
        doubts = result.quality.get("doubts", [])
        stops = [doubt for doubt in doubts if doubt["cause"] == "stop" and doubt["source"] == evidence.stream]
        if result.slide in stopped and not any(stop["from"] < result.slide <= stop["to"] for stop in stops):
            yield f"{result} does not tell of the stop: {result.quality}"
        if doubts and not any(start < result.received for start in grave):
            yield f"{result} has a needless doubt: {result.quality}"


def rows_withheld_never_guessed(evidence: Evidence) -> Iterator[str]:
    """An approximate result's rows are those that its median gives: all of them, unless it says otherwise."""
    homes = sorted({reading.home for reading in evidence.acknowledged}, key=_hash)
    for result in evidence.checked_results:
        quality, rows = result.quality, result.rows or frozenset()
        if quality["level"] == "exact":
            continue
        true = evidence.truth.rows(result.task, result.slide, result.median)
        if guessed := rows - true:
            yield f"{result} has {len(guessed)} untrue rows, such as {sorted(guessed, key=str)[:4]}"
        elif quality["complete"] and (rows != true or quality["coverage"] != 1):
            yield f"{result} has {len(rows)} of {len(true)} rows, under the label {quality}"
        elif not quality["complete"]:
            coverage = float(quality["coverage"])
            least = min(len(rows) / HOMES, _share_of_hashes(homes, {row[0] for row in rows}))
            most = 1 - _share_of_hashes(homes, {row[0] for row in true - rows})
            if not least - 1e-6 <= coverage <= most + 1e-6 or coverage == 1 or (rows and not coverage):
                yield f"{result} has {len(rows)} rows, and a coverage from {least} to {most}, under the label {quality}"


def withheld_keys_are_named(evidence: Evidence) -> Iterator[str]:
    """A removed key that has a true row is named as withheld. Only removed keys are, and only if incomplete."""
    for _, results in evidence.deliveries:
        for result in results:
            withheld = set(result.withheld)
            if withheld - set(result.removed) or (withheld and result.quality["complete"]):
                yield f"{result} withholds {result.withheld[:4]}, under the label {result.quality}"
            elif result.removed and not result.quality["complete"] and result.task.stream == evidence.stream:
                true = evidence.truth.rows(result.task, result.slide, result.median)
                if unnamed := ({row[:1] for row in true} & set(result.removed)) - withheld:
                    yield f"{result} removes {sorted(unnamed, key=str)[:4]}, which are only withheld"


def _hash(home: int) -> int:
    """The hash by which a key is routed to its partition."""
    mask = 2**64 - 1
    mixed = home & mask
    mixed = (mixed ^ mixed >> 30) * 0xBF58476D1CE4E5B9 & mask
    mixed = (mixed ^ mixed >> 27) * 0x94D049BB133111EB & mask
    return (mixed ^ mixed >> 31) >> 32


def _share_of_hashes(homes: list[int], chosen: set[object]) -> float:
    """What lies between chosen homes that are neighbours by hash, and so in partitions that have chosen homes."""
    pairs = itertools.pairwise(homes)
    return sum(_hash(upper) - _hash(lower) for lower, upper in pairs if {lower, upper} <= chosen) / 2**32
