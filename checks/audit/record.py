"""Everything that happened in a run, one JSON line an event. Times are the auditor's epoch seconds."""

import json
import threading
import zlib
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple, get_args

CHECKED = "checked"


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


def tally(readings: Iterable[Reading]) -> dict[str, list[int]]:
    """For each epoch second, how many readings it has, and a digest of them in any order."""
    seconds: dict[str, list[int]] = {}
    for reading in readings:
        sums = seconds.setdefault(str(reading.time_ms // 1000), [0, 0])
        sums[0] += 1
        sums[1] += zlib.crc32(repr(tuple(reading)).encode())
    return seconds


@dataclass
class Batch:
    id: int
    readings: list[Reading]
    stream: str = CHECKED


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
    stream: str = CHECKED


@dataclass
class Publish(Send):
    """A send over MQTT. The status is 200 for a PUBACK, and the body is the rejection before it, if one came."""

    version: int = 5
    code: int = 0
    out_of_order: bool = False
    digest: str = ""  # Empty if an older build may have taken it.


@dataclass
class Stray(Call):
    """A message in MQTT 3.1.1 that no stream can read. The status is 200 for a PUBACK."""

    digest: str


@dataclass
class Pulses:
    """What one meter did at QoS 2. A pulse is completed by its PUBCOMP."""

    meter: int
    begun: int = 0
    completed: int = 0
    resends: int = 0
    sessions_lost: int = 0


@dataclass
class Metered(Call):
    """The pulses that counted, by second and meter."""


@dataclass
class Kept(Call):
    """A node's list of kept messages, each with a digest in place of its payload."""


@dataclass
class Counters(Call):
    """A node's metrics of refused readings. Its process was started at `since`."""

    since: float


@dataclass
class Probe(Call):
    """Readings of one slide that are sent only once, or with no rows, a request for a task's first result."""

    name: str
    slide: int
    rows: int


@dataclass
class Ledger(Call):
    """The count of each second of a probed stream. Whatever was acknowledged from `since` on must be in it."""

    name: str
    since: float
    until: int


@dataclass
class Quotient(Call):
    """One result of the task that divides by zero at one slide."""

    query: str
    fails: bool


@dataclass
class TaskState:
    """What a node's status said of that task, after a wait for the right state."""

    url: str
    right: str
    state: str
    cause: str


@dataclass
class Resumed(Call):
    """Results that were owed through an outage of the whole cluster, which ended at `restarted`."""

    first: int
    until: int
    restarted: float


@dataclass
class Order(Call):
    """An operator's request, with the statuses that are right for it."""

    request: str
    right: list[int]


@dataclass
class Status(Call):
    """The body holds only the node's reasons for not serving."""


@dataclass
class Excerpt(Call):
    """Past results, narrowed by the query's parameters."""

    task: str
    first: int
    until: int
    rows: str
    step: int
    limit: int
    key: list[int | str]
    skips_empty: bool


@dataclass
class ReadBack(Call):
    """The checked stream's readings of some seconds, as their `tally`. The body holds only an error."""

    first: int
    until: int
    home: int | None
    seconds: dict[str, list[int]]

    @property
    def is_whole(self) -> bool:
        return self.status == 200 and not self.body


@dataclass
class Replayed(Call):
    """A task of the manual clock's stream, read from its start with empty results skipped."""

    task: str
    until: int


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
    share: str = ""

    @property
    def oldest(self) -> int:
        """The oldest result still retained, if it was told that earlier ones are gone."""
        return int(json.loads(self.error)["oldest"]) if '"gone"' in self.error else 0


@dataclass
class Span:
    """The slides for which every one of these nodes owes every result."""

    first: int
    last: int
    urls: list[str]
    wide: bool = False
    swarm: bool = False


@dataclass
class Owed:
    """Subscriptions opened since then must between them give every result of this task or share, up to `last`."""

    task: str
    share: str
    last: int
    since: float


@dataclass
class Sample:
    """One of the bulk stream's results as a node gave it, beside the median and rows that the trace gives."""

    slide: int
    given: str
    median: str
    rows: list[list[int]]


@dataclass
class Decision:
    at_ms: int
    action: str
    cause: str


@dataclass
class Split:
    """How many partitions were asked for, and how many there were in the end."""

    stream: str
    wanted: int
    current: int


@dataclass
class Advanced:
    """When the manual clock was confirmed to have reached `now`."""

    at: float
    now: int


@dataclass
class Placement:
    """The zone of each replica of each part, as a node's status gave it."""

    url: str
    at: float
    zones: int
    parts: dict[str, list[str]]

    def crowded(self) -> set[str]:
        return {part for part, zones in self.parts.items() if len(set(zones)) < min(self.zones, 3)}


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
class Straggler(Period):
    """This node was paused, and no other had a fault."""

    node: str


@dataclass
class TwoDown(Period):
    """These two nodes were out, in a cluster that had said it could lose two."""

    nodes: str


@dataclass
class Restarted(Period):
    """A node was given this long to catch up while another was down."""

    url: str
    absent: str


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
class Applied(Period):
    """A task was added or given a new contract. No slide is named if the reply that added it was lost."""

    task: dict[str, Any]
    from_slide: int | None
    at_first_try: bool


@dataclass
class Limited(Period):
    """The checked stream was given a new `max_rate`."""

    max_rate: int
    from_slide: int


@dataclass
class Deleted(Period):
    """It is not for good if an unanswered apply could add the task again."""

    task: str
    for_good: bool


@dataclass
class Exists(Period):
    """From one answered change to the first request for the next, a stream or task surely was or was not there."""

    name: str
    there: bool


@dataclass
class Lowered(Period):
    """A probed stream was given a `max_rate` that binds."""

    name: str
    max_rate: int
    from_slide: int


@dataclass
class Steady(Period):
    """The load and the nodes stayed the same, and only the machines' speed changed."""


@dataclass
class NewLeader(Period):
    """Between two looks at a node's status, one of the stream's partitions got another leader. Only in upgrades."""

    stream: str


@dataclass
class Move(Period):
    """A wait that must end, as for a new node to be given replicas, or for a draining one to hold none."""

    what: str
    done: bool


@dataclass
class Promised:
    """The run set out to reach these paths."""

    paths: list[str]


@dataclass
class Eased:
    """From then on the swarm's tasks fitted again."""

    at: float


@dataclass
class Exit:
    """A node stopped by itself. That is excused on a full disk."""

    node: str
    at: float
    excused: bool
    log: str


WideEvent = Publish | Order | Excerpt | Owed | Sample | Decision | Split | Applied | Limited | Deleted | Move
ReplayEvent = Advanced | Replayed
ScriptEvent = Promised | Eased | Straggler | Placement | NewLeader | Steady | TwoDown | Restarted
ProbeEvent = Probe | Ledger | Exists | Lowered | Quotient | TaskState | Resumed
RefusalEvent = Stray | Kept | Counters
UsualEvent = (
    Batch | Send | Status | Subscription | Span | Generated | Fault | CutOff | Survivable | OldDisk | Recovery | Exit
)
Event = UsualEvent | WideEvent | ReplayEvent | ScriptEvent | ProbeEvent | RefusalEvent | Pulses | Metered | ReadBack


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
