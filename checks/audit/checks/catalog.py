"""Whether every node acted on the changes to the catalog that had been answered."""

import json
from collections import Counter
from collections.abc import Iterator

from audit.checks.evidence import Evidence
from audit.load.calls import SEND_AGAIN
from audit.record import Exists, Ledger, Lowered, Probe


def answered_changes_hold_everywhere(evidence: Evidence) -> Iterator[str]:
    """There is no allowance for a node that is cut off: it may refuse to answer, but not answer wrongly."""
    probes = evidence.all(Probe)
    for period in evidence.all(Exists):
        for probe in probes:
            if probe.name != period.name or probe.sent < period.start or probe.received > period.end:
                continue
            served = probe.status == 200 and '"error"' not in probe.body
            if probe.status not in (200, *SEND_AGAIN) if period.there else served:
                yield f"{period}: {probe}"


def probed_readings_count_once(evidence: Evidence) -> Iterator[str]:
    """A probe is never sent again, so one with no verdict may count or not."""
    for ledger in evidence.all(Ledger):
        counts = _counts(ledger)
        if ledger.until not in counts:
            yield f"the results of {ledger.name} end early: {ledger.status} {ledger.body[-300:]}"
            continue
        least, most = Counter[int](), Counter[int]()
        for probe in evidence.all(Probe):
            if probe.name != ledger.name or probe.slide > ledger.until:
                continue
            if probe.status in SEND_AGAIN:
                most[probe.slide] += probe.rows
            elif probe.status == 200 and probe.received > ledger.since:
                saved = probe.rows - json.loads(probe.body)["refused"]
                least[probe.slide] += saved if probe.sent > ledger.since else 0
                most[probe.slide] += saved
        for slide in sorted(counts.keys() | least.keys()):
            if not least[slide] <= counts[slide] <= most[slide]:
                yield f"{ledger.name} {slide} counts {counts[slide]}, and not from {least[slide]} to {most[slide]}"


def max_rate_changes_at_the_named_slide(evidence: Evidence) -> Iterator[str]:
    """The probes are far below the old limit, so none is over the rate before that slide."""
    for change in evidence.all(Lowered):
        for ledger in evidence.all(Ledger):
            for slide, count in _counts(ledger).items() if ledger.name == change.name else ():
                if slide >= change.from_slide and count > change.max_rate:
                    yield f"slide {slide} holds {count} readings after {change}"
        for probe in evidence.all(Probe):
            if probe.name == change.name and probe.slide < change.from_slide and '"over_rate"' in probe.body:
                yield f"refused before {change}: {probe}"


def _counts(ledger: Ledger) -> Counter[int]:
    results = [json.loads(line) for line in ledger.body.split("\n") if line.startswith('{"task"')]
    return Counter({each["window_end"]: sum(row[0] for row in each["rows"]) for each in results})
