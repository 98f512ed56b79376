"""Everything that happened in a run, one JSON line an event. Times are the auditor's epoch seconds."""

import json
import threading
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, get_args


class Reading(NamedTuple):
    time_ms: int
    home: int
    plug: int
    milliwatts: int | None  # None is sent as NaN.

    @property
    def slide(self) -> int:
        return self.time_ms // 1000 + 1

    @property
    def identity(self) -> tuple[int, int, int]:
        return self.time_ms, self.home, self.plug


@dataclass
class Batch:
    id: int
    readings: list[Reading]


@dataclass
class Call:
    """One HTTP exchange. A status of 0 means that no whole reply came."""

    url: str
    sent: float
    received: float
    status: int
    body: str


@dataclass
class Send(Call):
    batch: int


@dataclass
class Status(Call):
    """The body holds only the node's reasons for not serving."""


@dataclass
class Subscription:
    url: str
    task: str
    first: int
    rows: str
    slow: bool
    opened: float
    ended: float = 0
    status: int = 0
    error: str = ""
    lines: list[tuple[float, str]] = field(default_factory=list)


@dataclass
class Span:
    """The slides for which every one of these nodes owes every result."""

    first: int
    last: int
    urls: list[str]


@dataclass
class Generated:
    """The last line of a `surety generate`, which counts its verdicts. Empty if it never finished."""

    verdicts: str


@dataclass
class Period:
    start: float
    end: float


@dataclass
class Fault(Period):
    kind: str
    detail: str


@dataclass
class CutOff(Period):
    """This node ran, but could not reach a majority."""

    url: str


@dataclass
class Survivable(Period):
    """A fault was held for this long, and the rest of the cluster should have carried on."""


@dataclass
class OldDisk(Period):
    """This node ran on an old copy of its disk, while the absent one held the only newer copy."""

    url: str
    absent: str


@dataclass
class Recovery(Period):
    """A wait for health after all faults were undone."""

    still_wrong: str


@dataclass
class Exit:
    """A node stopped by itself. That is excused on a full disk."""

    node: str
    at: float
    excused: bool
    log: str


Event = (
    Batch | Send | Status | Subscription | Span | Generated | Fault | CutOff | Survivable | OldDisk | Recovery | Exit
)


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        line = json.dumps({"event": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read_record(path: Path) -> list[Event]:
    kinds = {kind.__name__: kind for kind in get_args(Event)}
    events: list[Event] = []
    with path.open() as lines:
        for line in lines:
            fields = json.loads(line)
            if "readings" in fields:
                fields["readings"] = [Reading(*reading) for reading in fields["readings"]]
            events.append(kinds[fields.pop("event")](**fields))
    return events
