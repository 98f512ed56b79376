"""A small grid whose tables keep changing. One feeder has half of the homes."""

import json
import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from audit.graphs.relations import STREAMS, TABLES, TEXTS, Row, Saved
from audit.load.calls import SEND_AGAIN, call

HOMES = 48
PLUGS = 3
FEEDERS = [f"f{number}" for number in range(6)]
SOURCES = STREAMS | TABLES
LATENESS_S = 3
OUTAGE_LATENESS_S = 120


@dataclass(frozen=True)
class Batch:
    """Rows that were sent until they had verdicts. `refusals` numbers them from 0."""

    source: str
    rows: list[Row]
    sent: float
    received: float
    refusals: dict[int, str]
    newly_saved: int
    backlog: bool = False


def declaration(source: str, partitions: int, held_keys: str, appended: list[str]) -> dict[str, Any]:
    columns = SOURCES[source]
    types = {column: "VARCHAR" if column in TEXTS else "BIGINT" for column in columns}
    fields = {
        "columns": {"ts": "TIMESTAMP"} | types | dict.fromkeys(appended, "BIGINT NULL"),
        "time": "ts",
        "time_unit": "ms",
        "key": columns[:-1] if source in STREAMS else columns[:1],
        "lateness": f"{LATENESS_S}s",
        "remember": "1h",
        "partitions": partitions,
    }
    if source == "readings":
        fields["outage"] = {"below": 0.95, "lateness": f"{OUTAGE_LATENESS_S}s", "keys": held_keys}
    return {"streams" if source in STREAMS else "tables": {source: fields}}


class Grid:
    """Sends each row until it has a verdict."""

    def __init__(self, urls: list[str], seed: int, saved: Saved, fill_tables: bool = True) -> None:
        # These homes keep their readings back for now.
        self.silent: set[int] = set()
        self.batches: list[Batch] = []
        self._urls = urls
        self._random = random.Random(seed)
        self._saved = saved
        self._lock = threading.Lock()
        self._finished = threading.Event()
        self._abandoned = False
        self._senders = ThreadPoolExecutor(64)
        self._sends: list[Future[None]] = []
        self._thread = threading.Thread(target=self._run, args=(3 * fill_tables,))
        self._thread.start()

    def finish(self, limit_s: float) -> None:
        self._finished.set()
        self._thread.join()
        for send in self._sends:
            send.result(limit_s)

    def close(self) -> None:
        self._finished.set()
        self._abandoned = True

    def send_again(self, batches: list[Batch]) -> list[Batch]:
        with ThreadPoolExecutor(4) as senders:
            return list(senders.map(lambda batch: self._send(batch.source, batch.rows), batches))

    def _run(self, filling_s: int) -> None:
        first = second = int(time.time()) + 1
        unsent: list[Row] = []
        while not self._finished.wait(second + 1 - time.time()):
            for source in SOURCES:
                appended = self._saved.appended[source][: self._random.choice([0, 1, None, None])]
                rows = [
                    {"ts": 1000 * second + self._random.choice([0, 1, 500, 999])}
                    | dict(zip(SOURCES[source], values, strict=True))
                    | {column: self._random.choice([None, 0, self._random.randrange(-9, 99)]) for column in appended}
                    for values in self._values(source)
                    if source in STREAMS or second < first + filling_s or self._random.random() < 0.1
                ]
                if source == "readings":
                    silent = self.silent
                    self._submit(source, [row for row in unsent if row["home"] not in silent], backlog=True)
                    unsent = [row for row in unsent + rows if row["home"] in silent]
                    rows = [row for row in rows if row["home"] not in silent]
                self._submit(source, rows)
            second += 1

    def _submit(self, source: str, rows: list[Row], backlog: bool = False) -> None:
        def send() -> None:
            batch = self._send(source, rows, backlog)
            with self._lock:
                self.batches.append(batch)
                note_saved(batch, self._saved)

        if rows:
            self._sends.append(self._senders.submit(send))

    def _values(self, source: str) -> list[tuple[Any, ...]]:
        pick, number = self._random.choice, self._random.randrange
        if source == "readings":
            return [(home, plug, pick([0, number(-50, 5000)])) for home in range(HOMES) for plug in range(PLUGS)]
        if source == "meters":
            return [(feeder, number(10**6)) for feeder in FEEDERS[:-1] if number(5)]
        if source == "homes":
            feeders = [*FEEDERS, None] + FEEDERS[:1] * 5
            return [(home, pick(feeders), pick([None, number(9), number(9)])) for home in range(HOMES - 2)]
        if source == "feeders":
            return [(feeder, pick(["north", "süd", None]), pick([None, number(99)])) for feeder in FEEDERS]
        return [(plug, pick(["lamp", "heater", None])) for plug in range(PLUGS)]

    def _send(self, source: str, rows: list[Row], backlog: bool = False) -> Batch:
        sent = time.time()
        body = "\n".join(map(json.dumps, rows)).encode()
        path = f"/v1/streams/{source}/readings"
        while (reply := call(random.choice(self._urls), path, 5, body, "application/x-ndjson")).status in SEND_AGAIN:
            if self._abandoned:
                raise TimeoutError(f"{source} gave no verdicts")
            time.sleep(0.3)
        verdicts = json.loads(reply.body)
        runs = verdicts["rejections"]
        refusals = {number: run["reason"] for run in runs for number in range(run["first"] - 1, run["last"])}
        return Batch(source, rows, sent, reply.received, refusals, verdicts["saved"], backlog)


def note_saved(batch: Batch, saved: Saved) -> None:
    for number, row in enumerate(batch.rows):
        if number not in batch.refusals:
            saved.add(batch.source, row)
