"""A small grid whose tables keep changing. One feeder has half of the homes."""

import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from audit.graphs.relations import STREAMS, TABLES, TEXTS, Row, Saved
from audit.load.calls import SEND_AGAIN, call

HOMES = 48
PLUGS = 3
FEEDERS = [f"f{number}" for number in range(6)]
SOURCES = STREAMS | TABLES


def declaration(source: str, partitions: int, held_keys: str) -> dict[str, Any]:
    columns = SOURCES[source]
    fields = {
        "columns": {"ts": "TIMESTAMP"} | {column: "VARCHAR" if column in TEXTS else "BIGINT" for column in columns},
        "time": "ts",
        "time_unit": "ms",
        "key": columns[:-1] if source in STREAMS else columns[:1],
        "lateness": "3s",
        "partitions": partitions,
    }
    outage = {"outage": {"below": 0.95, "lateness": "2m", "keys": held_keys}} if source == "readings" else {}
    return {"streams" if source in STREAMS else "tables": {source: fields | outage}}


class Grid:
    """Sends each row until it has a verdict."""

    def __init__(self, urls: list[str], seed: int, saved: Saved) -> None:
        # These homes keep their readings back for now.
        self.silent: set[int] = set()
        self.verdicts: Counter[str] = Counter()
        self._urls = urls
        self._random = random.Random(seed)
        self._saved = saved
        self._lock = threading.Lock()
        self._finished = threading.Event()
        self._abandoned = False
        self._senders = ThreadPoolExecutor(24)
        self._sends: list[Future[None]] = []
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def finish(self, limit_s: float) -> None:
        self._finished.set()
        self._thread.join()
        for send in self._sends:
            send.result(limit_s)

    def close(self) -> None:
        self._finished.set()
        self._abandoned = True

    def _run(self) -> None:
        first = second = int(time.time()) + 1
        unsent: list[Row] = []
        while not self._finished.wait(second + 1 - time.time()):
            for source in SOURCES:
                rows = [
                    {"ts": 1000 * second + self._random.choice([0, 1, 500, 999])}
                    | dict(zip(SOURCES[source], values, strict=True))
                    for values in self._values(source)
                    if source in STREAMS or second < first + 3 or self._random.random() < 0.1
                ]
                if source == "readings":
                    silent, rows = self.silent, unsent + rows
                    unsent = [row for row in rows if row["home"] in silent]
                    rows = [row for row in rows if row["home"] not in silent]
                if rows:
                    self._sends.append(self._senders.submit(self._send, source, rows))
            second += 1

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

    def _send(self, source: str, rows: list[Row]) -> None:
        body = "\n".join(map(json.dumps, rows)).encode()
        path = f"/v1/streams/{source}/readings"
        while (reply := call(random.choice(self._urls), path, 5, body, "application/x-ndjson")).status in SEND_AGAIN:
            if self._abandoned:
                return
            time.sleep(0.3)
        runs = json.loads(reply.body)["rejections"]
        refusals = {number: run["reason"] for run in runs for number in range(run["first"], run["last"] + 1)}
        with self._lock:
            for number, row in enumerate(rows, start=1):
                self.verdicts[f"{source} {refusals.get(number, 'saved')}"] += 1
                if number not in refusals:
                    self._saved.add(source, row)
