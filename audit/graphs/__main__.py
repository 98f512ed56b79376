"""`python3 -m audit.graphs`: in each round something fails, and something changes meanwhile."""

import argparse
import json
import random
import sys
import time
from collections import Counter, defaultdict
from contextlib import closing
from pathlib import Path
from signal import Signals
from typing import Any

from audit.graphs.check import Result, breaches
from audit.graphs.cluster import Cluster
from audit.graphs.grid import HOMES, SOURCES, Grid, declaration
from audit.graphs.relations import Graph, Relation, Saved
from audit.load.bulk import SURETY
from audit.load.calls import SEND_AGAIN, call, read_results
from audit.record import Call
from audit.waiting import PATIENCE_S, wait_until


class Run:
    def __init__(self, cluster: Cluster, seed: int, out: Path) -> None:
        self._cluster = cluster
        self._out = out
        self._random = random.Random(seed)
        saved = Saved()
        self._graph = Graph(seed, saved)
        self._applied: dict[str, Relation] = {}
        self._readings: dict[str, list[list[Result]]] = defaultdict(list)
        self._failures: list[str] = []
        self._held_keys = "silent" if seed % 2 else "all"
        self._partitions = dict.fromkeys(SOURCES, 1) | {"readings": 3, "homes": 2}
        for source, count in self._partitions.items():
            self._apply(declaration(source, count, self._held_keys))
        self._grid = Grid(cluster.urls, seed, saved)

    def close(self) -> None:
        self._grid.close()

    def play(self, tasks: int, rounds: int) -> list[str]:
        for _ in range(tasks):
            self._add_task()
        faults = self._random.sample([self._kill, self._empty, self._pause, self._kill_all], 4)
        holds = self._random.sample([True, True, False], 3)
        for number in range(rounds):
            if not self._catch_up():
                break
            if holds[number % len(holds)]:
                self._hold()
            faults[number % len(faults)](self._random.randrange(len(self._cluster.urls)))
            time.sleep(self._random.uniform(0, 4))
            if not self._cluster.restore():
                self._failures.append("a node does not catch up")
            self._grid.silent = set()
        if self._catch_up(every_task=True):
            self._read_all()
        self._grid.finish(PATIENCE_S)
        return self._failures + self._check()

    def _hold(self) -> None:
        """Few homes, so that often some partitions are held and others are not."""
        self._grid.silent = set(self._random.sample(range(HOMES), self._random.choice([4, 4, 20])))
        _say(f"{len(self._grid.silent)} homes fall silent")
        time.sleep(9)

    def _kill(self, slot: int) -> None:
        _say(f"kill {slot + 1}")
        self._cluster.kill(slot)
        self._change()

    def _pause(self, slot: int) -> None:
        _say(f"pause {slot + 1}")
        self._cluster.signal(slot, Signals.SIGSTOP)
        self._change()

    def _empty(self, slot: int) -> None:
        self._change()
        _say(f"empty {slot + 1}")
        self._cluster.kill(slot)
        self._cluster.empty(slot)

    def _kill_all(self, _: int) -> None:
        self._change()
        _say("kill all")
        for slot in range(len(self._cluster.urls)):
            self._cluster.kill(slot)

    def _change(self) -> None:
        for change in self._random.sample([self._add_task, self._add_task, self._delete_task, self._split], 4):
            change()
        time.sleep(self._random.uniform(0, 3))

    def _add_task(self) -> None:
        task, fields = self._graph.invent()
        _say(f"add {task.task}: {json.dumps(fields)}")
        if self._apply({"tasks": {task.task: fields}}):
            self._graph.tasks[task.task] = self._applied[task.task] = task

    def _delete_task(self) -> None:
        name = self._random.choice(list(self._graph.tasks))
        status = self._ask(f"/v1/tasks/{name}", method="DELETE").status
        _say(f"delete {name}: {status}")
        if status != 409:
            del self._graph.tasks[name]

    def _split(self) -> None:
        source = self._random.choice([*SOURCES, "readings", "readings", "homes"])
        self._partitions[source] += 1
        _say(f"split {source}")
        self._apply(declaration(source, self._partitions[source], self._held_keys))

    def _apply(self, manifest: dict[str, Any]) -> bool:
        reply = self._ask("/v1/apply", json.dumps(manifest).encode())
        if reply.status != 200:
            self._failures.append(f"{reply.body} for {manifest}")
        return reply.status == 200

    def _ask(self, path: str, body: bytes | None = None, method: str = "") -> Call:
        replies: list[Call] = []

        def answered() -> bool:
            url = random.choice(self._cluster.urls)
            health = call(url, "/health", 1)
            replies.append(call(url, path, 30, body, "application/json", method) if health.status == 200 else health)
            return replies[-1].status not in SEND_AGAIN

        wait_until(answered)
        return replies[-1]

    def _newest(self) -> dict[str, int]:
        status = self._ask("/v1/status")
        (self._out / "status.json").write_text(status.body)
        tasks = json.loads(status.body).get("tasks", []) if status.status else []
        newest = {task["name"]: task.get("newest") for task in tasks}
        return {name: newest.get(name) or 0 for name in self._graph.tasks}

    def _catch_up(self, every_task: bool = False) -> bool:
        """A task that is warming up is waited for only at the end."""
        now = time.time()

        def caught_up() -> bool:
            time.sleep(1)
            return min((slide for slide in self._newest().values() if slide or every_task), default=0) > now

        if not wait_until(caught_up, 2 * PATIENCE_S):
            self._failures.append(f"results stop short of {now:.0f}: {self._newest()}")
            return False
        self._read_all()
        return True

    def _read_all(self) -> None:
        for name, newest in self._newest().items():
            if newest:
                reply = read_results(random.choice(self._cluster.urls), name, f"from=0&until={newest}")
                (self._out / f"{name}.jsonl").write_text(reply.body)
                lines = reply.body.split("\n") if reply.status else []
                results = [json.loads(line) for line in lines if line]
                self._readings[name].append(results)
                if not results or results[-1].get("window_end") != newest:
                    self._failures.append(f"{reply.url} does not give {name} until {newest}: {reply.body[-300:]}")

    def _check(self) -> list[str]:
        failures = []
        seen = Counter(self._grid.verdicts)
        for name, readings in self._readings.items():
            if found := list(breaches(self._applied[name], readings)):
                failures.append(f"{name} has {len(found)} breaches: {found[0]}")
            for result in (result for result in readings[-1] if "rows" in result):
                seen[f"results {result['quality']['level']}"] += 1
                seen[f"rows {result['quality']['level']}"] += len(result["rows"])
        _say(f"{len(self._readings)} tasks, " + ", ".join(f"{count:,} {what}" for what, count in sorted(seen.items())))
        return failures


def _say(text: str) -> None:
    print(f"{time.time():.1f} {text}", flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.graphs", description="Checks random graphs under faults.")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--tasks", type=int, default=8, help="at the start; each round adds two")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--launcher", default=SURETY)
    parser.add_argument("--out", type=Path, default=Path("target/audit") / time.strftime("%Y%m%d-%H%M%S"))
    options = parser.parse_args()
    out = options.out.resolve() / f"graphs-{options.seed}"
    out.mkdir(parents=True)
    _say(f"seed {options.seed}, with logs in {out}")
    with (
        closing(Cluster(options.launcher, options.nodes, options.port, out)) as cluster,
        closing(Run(cluster, options.seed, out)) as run,
    ):
        failures = run.play(options.tasks, options.rounds)
    print(*(f"FAILED {failure}" for failure in failures), f"{len(failures)} failed", sep="\n")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
