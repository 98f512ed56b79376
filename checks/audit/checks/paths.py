"""Which paths a run reached. A check that had nothing to judge shows nothing."""

from collections import Counter
from collections.abc import Iterator

from audit.checks import overload, refusals, stragglers
from audit.checks.evidence import Evidence
from audit.checks.truth import median
from audit.job import CHECKED, LATENESS_S
from audit.load.fleet import BURST_MILLIWATTS
from audit.record import Applied, Decision, Deleted, Fault, Limited, Move, Probe, Promised, Pulses, Reading, Resumed

DECISIONS = {
    "replica moves": "began to move",
    "splits": "began to split",
    "boundary moves": "boundaries",
    "left to one replica": "to one replica",
}
MOVES = {"nodes joined": "is given replicas", "nodes drained": "is drained", "nodes removed": "is removed"}
# A fleet aims at 70% and a fifth. Bursts and refusals blur that.
SKEWED_SHARE, HUGE_SHARE = 0.5, 0.15


def promised_paths_occur(evidence: Evidence) -> Iterator[str]:
    for promised in evidence.all(Promised):
        counts = reached(evidence)
        yield from (f"never reached: {path}" for path in promised.paths if not counts[path])


def reached(evidence: Evidence) -> Counter[str]:
    paths = Counter(_of_results(evidence)) + Counter(_of_boundaries(evidence))
    for path, words in DECISIONS.items():
        paths[path] = sum(words in decision.action for decision in evidence.all(Decision))
    for path, words in MOVES.items():
        paths[path] = sum(move.done and words in move.what for move in evidence.all(Move))
    paths["tasks added"] = len(evidence.guests)
    paths["contracts changed"] = len(evidence.all(Applied)) - len(evidence.guests)
    paths["tasks deleted"] = len(evidence.all(Deleted))
    paths["rates changed"] = len(evidence.all(Limited))
    paths["probes of what was deleted"] = sum(probe.status == 404 for probe in evidence.all(Probe))
    paths["probes over a lowered rate"] = sum('"over_rate"' in probe.body for probe in evidence.all(Probe))
    paths["read after a long outage"] = sum(each.status == 200 for each in evidence.all(Resumed))
    paths["pulses sent again"] = sum(each.resends for each in evidence.all(Pulses))
    paths["messages kept"] = len(refusals.owed_messages(evidence))
    paths.update(f"pauses {'unnoticed' if unnoticed else 'noticed'}" for _, unnoticed in stragglers.outcomes(evidence))
    faults = evidence.all(Fault)
    paths["zones lost"] = sum(fault.kind.startswith("zone_") for fault in faults)
    for result in overload.held(evidence):
        paths["held"] += 1
        paths["held in a fault"] += any(fault.start < result.slide + LATENESS_S < fault.end for fault in faults)
    return paths


def _of_results(evidence: Evidence) -> Iterator[str]:
    for result in evidence.results:
        quality = result.quality
        if result.header["decided_at"] < result.slide + LATENESS_S and result.median is not None:
            yield "exact by tie" if quality["level"] == "exact" else "early"
        if quality["degraded"]:
            yield "degraded"
        if not quality["complete"]:
            yield "withheld"
        if quality["delayed"]:
            yield "delayed by overload" if quality.get("cause", "").startswith("overload") else "delayed"


def _of_boundaries(evidence: Evidence) -> Iterator[str]:
    for decision in evidence.all(Decision):
        if "boundaries" in decision.action and CHECKED in decision.action:
            closed = evidence.truth.window(decision.at_ms // 1000 - LATENESS_S, 3)
            yield from (f"boundary moves {skew}" for skew in _skews(closed))


def _skews(readings: list[Reading]) -> Iterator[str]:
    """Bursts, whose values lie far outside the fleet's, are left out."""
    readings = [each for each in readings if each.milliwatts not in BURST_MILLIWATTS]
    loads = sorted(each.milliwatts or 0 for each in readings)
    if (middle := median(loads)) is None:
        return
    if loads.count(middle) > SKEWED_SHARE * len(loads):
        yield "at one value"
    elif sum(middle / 2 <= load <= middle * 2 for load in loads) > SKEWED_SHARE * len(loads):
        yield "in a hot range"
    if max(Counter(each.home for each in readings).values()) > HUGE_SHARE * len(readings):
        yield "with a huge home"
