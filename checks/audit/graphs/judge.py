"""Reads one cluster's results, keeps every reading of them, and reports what breaks a promise."""

import json
import random
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

from audit.graphs import postgres
from audit.graphs.check import Result, breaches
from audit.graphs.cluster import Cluster
from audit.graphs.relations import Relation
from audit.load.calls import read_results
from audit.waiting import PATIENCE_S, wait_until


class Judge:
    def __init__(self, cluster: Cluster) -> None:
        self.failed = 0
        self.readings: dict[str, list[list[Result]]] = defaultdict(list)
        # Each task's results from its first, as they were last read.
        self.whole: dict[str, list[Result]] = {}
        self._cluster = cluster

    def report(self, subject: str, failures: Iterable[str]) -> None:
        if found := list(failures):
            self.failed += 1
            say(f"FAILED {subject}, {len(found)} times: {found[0]}")
            with (self._cluster.out / "failures.txt").open("a") as log:
                print(subject, *found, sep="\n", file=log)

    def catch_up(self, tasks: Collection[str], every_task: bool = False) -> bool:
        """Waits for results of now, and reads all until then. A task that is warming up may be left out."""
        now = time.time()

        def caught_up() -> bool:
            time.sleep(1)
            return min((slide for slide in self._newest(tasks).values() if slide or every_task), default=0) > now

        if not wait_until(caught_up, 2 * PATIENCE_S):
            self.report("results stop", [f"short of {now:.0f}: {self._newest(tasks)}"])
            return False
        for name, newest in self._newest(tasks).items():
            if newest:
                self._read(name, newest)
        return True

    def check_results(self, tasks: dict[str, Relation]) -> None:
        for name, readings in self.readings.items():
            self.report(name, breaches(tasks[name], readings))
        seen: Counter[str] = Counter()
        for result in (result for results in self.whole.values() for result in results if "rows" in result):
            seen[f"results {result['quality']['level']}"] += 1
            seen[f"rows {result['quality']['level']}"] += len(result["rows"])
        say(f"{len(self.whole)} tasks, {counts(seen)}")

    def _newest(self, tasks: Collection[str]) -> dict[str, int]:
        newest = {task["name"]: task.get("newest") for task in self._cluster.status().get("tasks", [])}
        return {name: newest.get(name) or 0 for name in tasks}

    def _read(self, name: str, newest: int) -> None:
        reply = read_results(random.choice(self._cluster.running()), name, f"from=0&until={newest}")
        (self._cluster.out / f"{name}.jsonl").write_text(reply.body)
        lines = reply.body.split("\n") if reply.status else []
        self.whole[name] = results = [json.loads(line) for line in lines if line]
        self.readings[name].append(results)
        if not results or results[-1].get("window_end") != newest:
            self.report(name, [f"{reply.url} does not give it until {newest}: {reply.body[-300:]}"])
        else:
            # Each node that is asked starts another process.
            self.report(f"{name} in psql", postgres.differences(self._cluster.running()[0], name, results))


def counts(seen: Counter[str]) -> str:
    return ", ".join(f"{count:,} {what}" for what, count in sorted(seen.items()))


def say(text: str) -> None:
    print(f"{time.time():.1f} {text}", flush=True)
