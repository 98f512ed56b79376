"""The record, parsed and indexed for the checks."""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from decimal import Decimal
from functools import cached_property
from typing import Any, NamedTuple, TypeVar

from audit.checks.truth import Truth
from audit.job import CHECKED, KNOWN_TASKS, MAX_RATE, NAMED, STANDING_TASKS, SWARM, SWARM_TASKS, TASKS, Task
from audit.record import Applied, Batch, Call, Event, Limited, Reading, Send, Span, Subscription
from audit.shapes import SHAPES, Row

ACKNOWLEDGED = ("saved", "duplicate", "saved or duplicate")
Kind = TypeVar("Kind")


class Answer(NamedTuple):
    """A row's verdict in one send. A reply counts saved and duplicate rows, and does not say which is which."""

    reading: Reading
    verdict: str
    send: Send

    def __str__(self) -> str:
        send = self.send
        return f"{self.reading} {self.verdict} at {send.url}, batch {send.batch}, {send.sent:.3f}-{send.received:.3f}"


@dataclass
class Result:
    """Values are in milliwatts. `rows` is whole even if only changes were sent, and None if none were asked for."""

    task: Task
    slide: int
    url: str
    received: float
    header: dict[str, Any]
    rows: frozenset[Row] | None
    removed: list[Row] = field(default_factory=list)
    withheld: list[Row] = field(default_factory=list)

    @property
    def quality(self) -> dict[str, Any]:
        return dict(self.header["quality"])

    @property
    def as_declared(self) -> bool:
        return not self.quality["degraded"] and not self.quality["delayed"]

    @property
    def median(self) -> int | None:
        value = self.header["globals"].get("fleet_median")
        return None if value is None else int(value * 1000)

    def __str__(self) -> str:
        return f"{self.task.name} {self.slide} from {self.url}"


class Evidence:
    def __init__(self, events: list[Event], clock_error_s: float = 0.5, stream: str = CHECKED) -> None:
        """`clock_error_s` is how far the cluster's clock may be from the auditor's. Verdicts are those of `stream`."""
        self.stream = stream
        self.events = events
        self.clock_error_s = clock_error_s

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [event for event in self.events if isinstance(event, kind)]

    @cached_property
    def named(self) -> "Evidence":
        return Evidence(self.events, self.clock_error_s, NAMED)

    @cached_property
    def swarm(self) -> "Evidence":
        events = [each for each in self.events if not isinstance(each, Subscription) or each.task in SWARM_TASKS]
        return Evidence(events, self.clock_error_s, SWARM)

    @cached_property
    def overloaded(self) -> bool:
        return any(span.swarm for span in self.all(Span))

    @cached_property
    def wide(self) -> bool:
        return any(span.wide for span in self.all(Span))

    @property
    def standing_tasks(self) -> dict[str, Task]:
        """Those that must go on through a fault."""
        fitting = {name: task for name, task in SWARM_TASKS.items() if self.overloaded and not task.terms}
        return (STANDING_TASKS if self.wide else TASKS) | fitting

    @cached_property
    def guests(self) -> dict[str, list[Applied]]:
        """The tasks that were added during the run, each with its contracts in order."""
        guests = defaultdict(list)
        for applied in self.all(Applied):
            guests[applied.task["name"]].append(applied)
        return dict(guests)

    def task(self, name: str) -> Task:
        return KNOWN_TASKS.get(name) or Task(**self.guests[name][0].task)

    @cached_property
    def first_slides(self) -> dict[str, int]:
        """Where a guest's was never named, the earliest that anyone was given."""
        firsts = {name: task.slide_from(self.all(Span)[0].first) for name, task in KNOWN_TASKS.items()}
        for name, (added, *_) in self.guests.items():
            given = (result.slide for result in self.results if result.task.name == name)
            firsts[name] = added.from_slide or min(given, default=self.task(name).slide_from(int(added.end)))
        return firsts

    def max_rate(self, slide: int) -> int:
        return [MAX_RATE, *(change.max_rate for change in self._rate_changes if slide >= change.from_slide)][-1]

    @cached_property
    def _rate_changes(self) -> list[Limited]:
        return self.all(Limited) if self.stream == CHECKED else []

    @cached_property
    def sends(self) -> list[Send]:
        return [send for send in self.all(Send) if send.stream == self.stream]

    @cached_property
    def batches(self) -> dict[int, list[Reading]]:
        return {batch.id: batch.readings for batch in self.all(Batch) if batch.stream == self.stream}

    @cached_property
    def answers(self) -> list[Answer]:
        return [answer for send in self.sends if send.status == 200 for answer in self._answers(send)]

    @cached_property
    def by_identity(self) -> dict[tuple[int, int, int], list[Answer]]:
        answers = defaultdict(list)
        for answer in self.answers:
            answers[answer.reading.identity].append(answer)
        return answers

    @cached_property
    def acknowledged(self) -> set[Reading]:
        return {answer.reading for answer in self.answers if answer.verdict in ACKNOWLEDGED}

    @cached_property
    def truth(self) -> Truth:
        return Truth(self.acknowledged)

    @cached_property
    def deliveries(self) -> list[tuple[Subscription, list[Result]]]:
        return [(subscription, list(self._results(subscription))) for subscription in self.all(Subscription)]

    @cached_property
    def results(self) -> list[Result]:
        """Each different result, as it was first received."""
        distinct: dict[object, Result] = {}
        received = (result for subscription, results in self.deliveries if not subscription.share for result in results)
        for result in sorted(received, key=lambda result: result.received):
            distinct.setdefault((result.task.name, repr(result.header), result.rows), result)
        return list(distinct.values())

    @cached_property
    def checked_results(self) -> list[Result]:
        """Those of the stream's ledger, medians and outliers."""
        return [each for each in self.results if each.task.stream == self.stream and each.task.shape not in SHAPES]

    def _answers(self, send: Send) -> Iterator[Answer]:
        # A PUBACK with no rejection says only that every row is saved or a duplicate.
        reply = json.loads(send.body or '{"saved": true, "duplicate": true, "rejections": []}')
        reasons = {row: run["reason"] for run in reply["rejections"] for row in range(run["first"], run["last"] + 1)}
        accepted = "duplicate" if not reply["saved"] else "saved" if not reply["duplicate"] else "saved or duplicate"
        for row, reading in enumerate(self.batches[send.batch], start=1):
            yield Answer(reading, reasons.get(row, accepted), send)

    def _results(self, subscription: Subscription) -> Iterator[Result]:
        for result in _parse(subscription, self.task(subscription.task)):
            for change in self.guests.get(subscription.task, [])[1:]:
                if change.from_slide is not None and result.slide >= change.from_slide:
                    result.task = Task(**change.task)
            yield result


def results_in(reply: Call, task: Task, rows: str) -> list[Result] | None:
    """None if the reply is an error, or ends with one."""
    lines = [(reply.received, line) for line in reply.body.split("\n") if line]
    if reply.status != 200 or not all(line.startswith('{"task"') for _, line in lines):
        return None
    return list(_parse(Subscription(reply.url, task.name, 0, rows, slow=False, opened=reply.sent, lines=lines), task))


def _parse(subscription: Subscription, task: Task) -> Iterator[Result]:
    rows: set[Row] = set()
    for received, line in subscription.lines:
        header = json.loads(line, parse_float=Decimal)
        sent = [tuple(row) for row in header.pop("rows", [])]
        removed = [tuple(key) for key in header.pop("removed", [])]
        withheld = [tuple(key) for key in header.pop("withheld", [])]
        header.pop("columns", None)
        if subscription.rows == "changes":
            key_length = task.key_length
            replaced = {row[:key_length] for row in sent} | set(removed)
            sent += [row for row in rows if row[:key_length] not in replaced]
        rows = set(sent)
        if len(rows) < len(sent):
            rows.add(("a row is repeated",))
        whole = None if subscription.rows == "none" else frozenset(rows)
        yield Result(task, header["window_end"], subscription.url, received, header, whole, removed, withheld)
