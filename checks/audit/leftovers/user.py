"""What the cases do to a cluster. Their stream has a manual clock, so no outcome depends on the machine's speed."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from audit.graphs.cluster import Cluster
from audit.load.calls import read_results

START = 1_700_000_400
COLUMNS = {"ts": "TIMESTAMP", "home": "BIGINT", "plug": "BIGINT", "load": "BIGINT"}


@dataclass
class User:
    cluster: Cluster
    new_launcher: str

    def declare(self, **settings: object) -> None:
        stream = {"columns": COLUMNS, "time": "ts", "time_unit": "ms", "key": ["home", "plug"], "partitions": 1}
        terms = {"clock": "manual", "lateness": "5s", "ahead": "1h"}
        self._post("/v1/apply", {"streams": {"readings": stream | terms | settings}})

    def add(self, **queries: str) -> None:
        tasks = {name: {"sql": sql, "contract": {"ceiling": "1m"}} for name, sql in queries.items()}
        self._post("/v1/apply", {"tasks": tasks})

    def start_clock(self) -> None:
        self._post("/v1/streams/readings/clock", {"now": START})

    def seal(self, second: int) -> None:
        self._post("/v1/streams/readings/clock", {"seal": START + second})

    def save(self, rows: Sequence[tuple[int, int, object, object]]) -> None:
        """Their times are in milliseconds from the start."""
        lines = [f"{START * 1000 + ms},{home},{plug},{load}\n" for ms, home, plug, load in rows]
        reply = self._post("/v1/streams/readings/readings", "".join(["ts,home,plug,load\n", *lines]))
        expect("saved rows", reply["saved"] + reply["duplicate"], len(rows))

    def expect_result(self, task: str, second: int, wanted: object) -> None:
        for url in self.cluster.running():
            expect(f"{task} at second {second} from {url}", self.result(task, second, url), wanted)

    def result(self, task: str, second: int, url: str = "") -> object:
        """Its rows in order, or its error's code."""
        line = self._line(task, second, url)
        return line.get("error") or sorted(line["rows"])

    def has_gap(self, task: str, second: int) -> bool:
        return "gap" in self._line(task, second)["quality"]

    def doubts(self, task: str, second: int) -> list[str]:
        return [doubt["cause"] for doubt in self._line(task, second)["quality"].get("doubts", [])]

    def upgrade(self) -> None:
        expect("all serve after the upgrade", self.cluster.restart(range(3), self.new_launcher), True)

    def _line(self, task: str, second: int, url: str = "") -> Any:
        reply = read_results(url or self.cluster.running()[0], task, f"from={START + second}&limit=1")
        return json.loads(reply.body) if reply.status else {"error": reply.body}

    def _post(self, path: str, body: object) -> Any:
        reply = self.cluster.ask(path, body)
        expect(f"the status of {path}, which said {reply.body[:300]}", reply.status, 200)
        return json.loads(reply.body)


def tumble(seconds: int, source: str = "readings") -> str:
    time = "ts" if source == "readings" else "window_time"
    return f"TUMBLE(TABLE {source}, DESCRIPTOR({time}), INTERVAL '{seconds}' SECOND(3))"


def expect(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        raise AssertionError(f"{what}: expected {str(wanted)[:300]}, but got {str(got)[:300]}")
