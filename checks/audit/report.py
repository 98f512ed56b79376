"""Runs the checks over records, and prints what they found."""

import gc
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median

from audit.checks import checks_for, paths
from audit.checks.evidence import Evidence
from audit.injected import as_events, read_faults
from audit.job import LATENESS_S
from audit.record import Advanced, Exit, Fault, Publish, Recovery, Sample, read_record

BREACHES_SHOWN = 3


@dataclass
class Report:
    passed: int = 0
    failed: int = 0
    lines: list[str] = field(default_factory=list)
    seen: Counter[str] = field(default_factory=Counter)
    paths: Counter[str] = field(default_factory=Counter)
    delays_s: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))


def check(record: Path, clock_error_s: float, faults: Path | None = None) -> Report:
    gc.disable()  # A record is millions of small objects with no cycles, so collecting only costs time.
    events = read_record(record)
    events += list(as_events(read_faults(faults), events)) if faults else []
    evidence = Evidence(events, clock_error_s)
    report = Report(seen=_seen(evidence), paths=paths.reached(evidence), delays_s=_delays(evidence))
    for promise in checks_for(evidence):
        breaches = list(promise(evidence))
        report.passed += not breaches
        report.failed += bool(breaches)
        if breaches:
            report.lines.append(f"FAILED {promise.__name__}: {len(breaches)} breaches in {record}")
            report.lines += [f"    {breach[:1500]}" for breach in breaches[:BREACHES_SHOWN]]
    return report


def _seen(evidence: Evidence) -> Counter[str]:
    """Shows that the checks had something to judge."""
    seen = Counter(f"rows {answer.verdict}" for answer in evidence.answers)
    seen.update(f"results {result.quality['level']}" for result in evidence.results)
    if evidence.overloaded:
        seen.update(f"swarm rows {answer.verdict}" for answer in evidence.swarm.answers)
    seen["exits on a full disk"] = sum(halt.excused for halt in evidence.all(Exit))
    return seen + (_seen_wide(evidence) if evidence.wide else Counter())


def _seen_wide(evidence: Evidence) -> Counter[str]:
    seen = Counter(f"PUBACKs in version {each.version}" for each in evidence.all(Publish) if each.status == 200)
    seen["rows with text keys"] = len(evidence.named.answers)
    seen["shares of results"] = sum(len(results) for each, results in evidence.deliveries if each.share)
    seen["steps of a manual clock"] = len(evidence.all(Advanced))
    seen["bulk windows recomputed"] = len(evidence.all(Sample))
    return seen


def _delays(evidence: Evidence) -> dict[str, list[float]]:
    """For each fault, the longest wait from a slide's close to its exact outlier rows at the first subscriber."""
    waits = [(each.slide + LATENESS_S, each.received) for each in evidence.results if each.task.name == "outliers"]
    delays = defaultdict(list)
    for fault in evidence.all(Fault):
        end = min((each.end for each in evidence.all(Recovery) if each.end > fault.end), default=fault.end)
        during = [received - close for close, received in waits if fault.start - 1 < close < end]
        delays[fault.kind].append(max(during, default=0))
    return delays


def summarise(reports: list[Report]) -> bool:
    seen = sum((report.seen for report in reports), Counter[str]())
    print(", ".join(f"{count:,} {what}" for what, count in sorted(seen.items())))
    reached = sum((report.paths for report in reports), Counter[str]())
    print("paths:", ", ".join(f"{path} {count:,}" for path, count in sorted(reached.items())))
    print(f"{'fault':22} count  longest result delay in a fault: median, worst")
    total = 0
    for kind in sorted({kind for report in reports for kind in report.delays_s}):
        delays = [delay for report in reports for delay in report.delays_s.get(kind, [])]
        total += len(delays)
        print(f"{kind:22} {len(delays):5}  {median(delays):5.1f} s {max(delays):5.1f} s")
    print(f"{'all':22} {total:5}")
    failed = sum(report.failed for report in reports)
    print(f"{sum(report.passed for report in reports)} passed, {failed} failed")
    return not failed
