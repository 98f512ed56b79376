"""Faults that someone else injected, from a file with a line for each: `START END KIND URL...`."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from audit.record import CutOff, Event, Exit, Fault, Status, Survivable

# cut: the nodes ran, and reached no majority. down: their processes were ended. other: such as a pause or a slow disk.
KINDS = ("cut", "down", "other")
# A shorter fault can be over before every task has had a slide.
SHOWS_SURVIVAL_S = 10
# A `down` line's times may be off by this much.
SLACK_S = 5


class Injected(NamedTuple):
    start: float
    end: float
    kind: str
    urls: list[str]


def read_faults(path: Path) -> list[Injected]:
    faults = []
    for number, line in enumerate(path.read_text().splitlines(), start=1):
        if fields := line.partition("#")[0].split():
            try:
                fault = Injected(float(fields[0]), float(fields[1]), fields[2], fields[3:])
            except (ValueError, IndexError):
                fault = None
            if not fault or fault.kind not in KINDS or fault.end < fault.start or not fault.urls:
                raise SystemExit(f"{path}:{number}: expected START END {'|'.join(KINDS)} URL..., in epoch seconds")
            faults.append(fault)
    return faults


def as_events(faults: list[Injected], record: list[Event]) -> Iterator[Event]:
    statuses = sorted((each for each in record if isinstance(each, Status)), key=lambda status: status.sent)
    for fault in faults:
        if unknown := set(fault.urls) - {status.url for status in statuses}:
            raise SystemExit(f"the record has no node {', '.join(sorted(unknown))}")
        yield Fault(fault.start, fault.end, fault.kind, " ".join(fault.urls))
        if fault.kind == "cut":
            yield from (CutOff(fault.start, fault.end, url) for url in fault.urls)
        alone = sum(other.start < fault.end and fault.start < other.end for other in faults) == 1
        if alone and len(fault.urls) == 1 and fault.end - fault.start >= SHOWS_SURVIVAL_S:
            yield Survivable(fault.start, fault.end)
    yield from _halts(faults, statuses)


def _halts(faults: list[Injected], statuses: list[Status]) -> Iterator[Exit]:
    """A node that has answered refuses connections only once its process has ended."""
    running = set()
    for status in statuses:
        if status.status:
            running.add(status.url)
        elif "ConnectionRefused" in status.body and status.url in running:
            running.remove(status.url)
            downs = (fault for fault in faults if fault.kind == "down" and status.url in fault.urls)
            if not any(fault.start - SLACK_S < status.received < fault.end + SLACK_S for fault in downs):
                yield Exit(status.url, status.received, excused=False, log="it refused connections")
