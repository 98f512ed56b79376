"""A record of one second, worked by hand, in which every promise is kept."""

import json
from typing import Any

from audit.job import KNOWN_TASKS, TASKS
from audit.record import Batch, Event, Generated, ReadBack, Reading, Send, Span, Subscription, tally

URL = "http://node1"
T = 1_800_000_000
SLIDE = T + 1
# In order: -4, 0, 3 and 10.5 W. The median is 0.
READINGS = [
    Reading(T * 1000, 1, 1, 0),
    Reading(T * 1000, 1, 2, 10_500),
    Reading(T * 1000, 2, 1, 3000),
    Reading(T * 1000, 2, 2, -4000),
]
ROWS: dict[str, list[list[float]]] = {"ledger": [[4, 9.5]], "median": [[0]], "outliers": [[1, 1, 2], [2, 1, 2]]}
EXACT = {"level": "exact", "rank_error": 0, "complete": True, "coverage": 1, "degraded": False, "delayed": False}


def send(batch: int, at: float, saved: int = 0, duplicate: int = 0, refused: str = "") -> Send:
    """A refusal is of a batch's only row."""
    rejections = [{"first": 1, "last": 1, "reason": refused}] if refused else []
    body = {"saved": saved, "duplicate": duplicate, "refused": len(rejections), "rejections": rejections}
    return Send(URL, at, at + 0.01, 200, json.dumps(body), batch)


def subscription(task: str, label: dict[str, object] | None = None, **changes: Any) -> Subscription:
    result = {
        "task": task,
        "window_end": SLIDE,
        "quality": EXACT | (label or {}),
        "decided_at": SLIDE + KNOWN_TASKS[task].ceiling_s - 0.5,
        "slide_readings": 4,
        "globals": {} if task.endswith("ledger") else {"fleet_median": 0},
        "rows": ROWS[KNOWN_TASKS[task].shape],
    }
    lines: list[tuple[float, str]] = [(SLIDE + 3, json.dumps(result | changes))]
    return Subscription(URL, task, 0, "all", slow=False, opened=T, ended=T + 9, status=200, lines=lines)


def read_back(readings: list[Reading], error: str = "", home: int | None = None) -> ReadBack:
    return ReadBack(URL, T + 8, T + 9, 200, error and json.dumps({"error": error}), T, SLIDE, home, tally(readings))


def record() -> list[Event]:
    sends = [send(1, T, saved=4), send(1, T + 5, duplicate=4)]
    reads = [read_back(READINGS), read_back(READINGS[:2], home=1), read_back(READINGS[:1], "unavailable")]
    subscriptions = map(subscription, TASKS)
    return [Batch(1, READINGS), *sends, Generated("saved=4"), Span(SLIDE, SLIDE, [URL]), *reads, *subscriptions]
