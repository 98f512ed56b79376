"""The record, parsed and indexed for the checks."""

import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from decimal import Decimal
from functools import cached_property
from typing import Any, NamedTuple, TypeVar

from audit.checks.truth import Row, Truth
from audit.job import CHECKED, TASKS, Task
from audit.record import Batch, Event, Reading, Send, Subscription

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

    @property
    def quality(self) -> dict[str, Any]:
        return dict(self.header["quality"])

    @property
    def median(self) -> int | None:
        value = self.header["globals"].get("fleet_median")
        return None if value is None else int(value * 1000)

    def __str__(self) -> str:
        return f"{self.task.name} {self.slide} from {self.url}"


class Evidence:
    def __init__(self, events: list[Event], clock_error_s: float = 0.5) -> None:
        """`clock_error_s` is how far the cluster's clock may be from the auditor's."""
        self.events = events
        self.clock_error_s = clock_error_s

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [event for event in self.events if isinstance(event, kind)]

    @cached_property
    def batches(self) -> dict[int, list[Reading]]:
        return {batch.id: batch.readings for batch in self.all(Batch)}

    @cached_property
    def answers(self) -> list[Answer]:
        return [answer for send in self.all(Send) if send.status == 200 for answer in self._answers(send)]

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
        return [(subscription, list(_results(subscription))) for subscription in self.all(Subscription)]

    @cached_property
    def results(self) -> list[Result]:
        """Each different result, as it was first received."""
        distinct: dict[object, Result] = {}
        received = (result for _, results in self.deliveries for result in results)
        for result in sorted(received, key=lambda result: result.received):
            distinct.setdefault((result.task.name, repr(result.header), result.rows), result)
        return list(distinct.values())

    @cached_property
    def checked_results(self) -> list[Result]:
        return [result for result in self.results if result.task.stream == CHECKED]

    def _answers(self, send: Send) -> Iterator[Answer]:
        reply = json.loads(send.body)
        reasons = {row: run["reason"] for run in reply["rejections"] for row in range(run["first"], run["last"] + 1)}
        accepted = "duplicate" if not reply["saved"] else "saved" if not reply["duplicate"] else "saved or duplicate"
        for row, reading in enumerate(self.batches[send.batch], start=1):
            yield Answer(reading, reasons.get(row, accepted), send)


def _results(subscription: Subscription) -> Iterator[Result]:
    task = TASKS[subscription.task]
    rows: set[Row] = set()
    for received, line in subscription.lines:
        header = json.loads(line, parse_float=Decimal)
        sent = [tuple(row) for row in header.pop("rows", [])]
        removed = header.pop("removed", [])
        header.pop("columns", None)
        if subscription.rows == "changes":
            key_length = 1 if task.shape == "outliers" else 0
            replaced = {row[:key_length] for row in sent} | {tuple(key) for key in removed}
            sent += [row for row in rows if row[:key_length] not in replaced]
        rows = set(sent)
        if len(rows) < len(sent):
            rows.add(("a row is repeated",))
        whole = None if subscription.rows == "none" else frozenset(rows)
        yield Result(task, header["window_end"], subscription.url, received, header, whole)
