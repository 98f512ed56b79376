"""In each round as many nodes fail as may, and something changes meanwhile."""

import json
import random
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from audit.graphs.check import Result, changed_verdicts, wrong_verdicts
from audit.graphs.cluster import Cluster
from audit.graphs.follower import Follower
from audit.graphs.grid import HOMES, SOURCES, Grid, declaration
from audit.graphs.judge import Judge, counts, say
from audit.graphs.receiver import Receiver, undelivered
from audit.graphs.relations import Graph, Relation, Saved
from audit.waiting import PATIENCE_S, SCRIPT_PATIENCE_S, wait_until

MOST_WEBHOOKS = 32


@dataclass(frozen=True)
class Backup:
    directory: Path
    began: float
    # Those that had been read by then.
    results: dict[str, list[Result]]
    process: subprocess.Popen[bytes]


class Run:
    def __init__(self, cluster: Cluster, judge: Judge, receiver: Receiver, seed: int) -> None:
        self.saved = Saved()
        self.graph = Graph(seed, self.saved)
        self.applied: dict[str, Relation] = {}
        self._cluster = cluster
        self._judge = judge
        self._receiver = receiver
        self._hooked: set[str] = set()
        cluster.allow_receiver("audit", receiver.url)
        self._random = random.Random(seed)
        self._followers: dict[str, Follower] = {}
        self._backups: list[Backup] = []
        # A backup that begins as all nodes are killed may find none.
        self._excused: list[Backup] = []
        self._survive = cluster.status()["survive"]
        self._held_keys = "silent" if seed % 2 else "all"
        self._partitions = dict.fromkeys(SOURCES, 1) | {"readings": 3, "homes": 2}
        for source in SOURCES:
            self._declare(source)
        self.grid = Grid(cluster.urls, seed, self.saved)

    def close(self) -> None:
        self.grid.close()
        self._receiver.close()

    def play(self, tasks: int, rounds: int) -> None:
        for _ in range(tasks):
            self._add_task()
        faults = [self._kill, self._empty, self._pause, self._cut, self._kill_all]
        self._random.shuffle(faults)
        holds = self._random.sample([True, True, False], 3)
        for number in range(rounds):
            if not self._judge.catch_up(self.graph.tasks):
                break
            victims = self._victims()
            if holds[number % len(holds)]:
                self._hold()
            faults[number % len(faults)](victims)
            time.sleep(self._random.uniform(0, 4))
            if self._random.random() < 0.3:
                self.grid.silent = set()
            if not self._cluster.heal():
                self._judge.report("healing", ["a node does not catch up"])
            self.grid.silent = set()
        closed = list(self.grid.batches)
        if self._judge.catch_up(self.graph.tasks, every_task=True):
            pairs = zip(closed, self.grid.send_again(closed), strict=True)
            self._judge.report("resends", (each for pair in pairs for each in changed_verdicts(*pair)))
        self._finish()

    def any_backup(self) -> Backup | None:
        finished = [backup for backup in self._backups if backup.process.returncode == 0]
        return self._random.choice(finished) if finished else None

    def _finish(self) -> None:
        unfinished = [each for each in self._backups if each.process.wait() and each not in self._excused]
        self._judge.report("backups", (str(each.directory) for each in unfinished))
        self.grid.finish(PATIENCE_S)
        for name in list(self._followers):
            self._stop_following(name)
        self._check_webhooks()
        self._judge.check_results(self.applied)
        batches = self.grid.batches
        self._judge.report("verdicts", (each for batch in batches for each in wrong_verdicts(batch)))
        verdicts = (
            f"{'backlog' if batch.backlog else batch.source} {batch.refusals.get(number, 'saved')}"
            for batch in batches
            for number in range(len(batch.rows))
        )
        say(counts(Counter(verdicts)))

    def _check_webhooks(self) -> None:
        def owed(name: str) -> Iterator[str]:
            return undelivered(self._receiver.results(self.applied[name]), self._judge.whole.get(name, []))

        wait_until(lambda: not any(any(owed(name)) for name in self._hooked))
        for name in self._hooked:
            self._judge.report(f"the webhook of {name}", owed(name))
        delivered = {name: self._receiver.results(task) for name, task in self.applied.items()}
        for name, results in delivered.items():
            self._judge.readings[name] += [[result] for result in results]
        say(f"{sum(map(len, delivered.values())):,} deliveries")

    def _victims(self) -> list[int]:
        """After a change of `survive` only one may fail, since the old setting may hold yet, or the new already."""
        if not wait_until(lambda: self._cluster.status().get("can_lose", 0) >= self._survive, SCRIPT_PATIENCE_S):
            self._judge.report("redundancy", [f"it never could lose {self._survive}"])
        size, count = len(self._cluster.urls), self._survive
        if size >= 5 and (self._survive == 1 or self._random.random() < 0.25):
            self._survive, count = 3 - self._survive, 1
        return self._random.sample(range(size), count)

    def _hold(self) -> None:
        """Few homes, so that often some partitions are held and others are not."""
        if self._random.random() < 0.5:
            self._split("readings")
            time.sleep(self._random.uniform(0, 5))
        self.grid.silent = set(self._random.sample(range(HOMES), self._random.choice([4, 4, 20])))
        say(f"{len(self.grid.silent)} homes fall silent")
        time.sleep(9)

    def _kill(self, slots: list[int]) -> None:
        lose_power = self._random.random() < 0.5
        say(f"{'power off' if lose_power else 'kill'} {[slot + 1 for slot in slots]}")
        self._cluster.kill(slots, lose_power)
        self._change()
        self._carry_on()

    def _cut(self, slots: list[int]) -> None:
        say(f"cut off {[slot + 1 for slot in slots]}")
        self._cluster.cut(slots)
        self._change()
        self._carry_on()

    def _pause(self, slots: list[int]) -> None:
        for slot in slots:
            say(f"pause {slot + 1}")
            self._cluster.pause(slot)
        self._change()

    def _empty(self, slots: list[int]) -> None:
        self._change()
        self._cluster.kill(slots)
        for slot in slots:
            say(f"empty {slot + 1}")
            self._cluster.empty(slot)
        self._carry_on()

    def _kill_all(self, _: list[int]) -> None:
        self._change()
        say("power off all")
        self._excused.append(self._backups[-1])
        self._cluster.kill(list(range(len(self._cluster.urls))), lose_power=True)

    def _carry_on(self) -> None:
        """Often the nodes stay away until the others have taken the backlog and caught up without them."""
        if self._random.random() < 0.5:
            self.grid.silent = set()
            self._judge.catch_up(self.graph.tasks)

    def _change(self) -> None:
        changes = [self._add_task, self._add_task, self._delete_task, self._append_column]
        changes += [self._split_any, self._back_up, self._set_survive]
        for change in self._random.sample(changes, len(changes)):
            change()
        time.sleep(self._random.uniform(0, 3))

    def _add_task(self) -> None:
        task, fields = self.graph.invent()
        say(f"add {task.task}: {json.dumps(fields)}")
        manifest = {"tasks": {task.task: fields}}
        if len(self._hooked) < MOST_WEBHOOKS:
            manifest["webhooks"] = {task.task: {"task": task.task, "receiver": "audit"}}
        if self._post("/v1/apply", manifest):
            self._hooked.update(manifest.get("webhooks", []))
            self.graph.tasks[task.task] = self.applied[task.task] = task
            self._followers[task.task] = Follower(self._cluster.urls, task)

    def _delete_task(self) -> None:
        name = self._random.choice(list(self.graph.tasks))
        if name in self._hooked:
            self._hooked.remove(name)
            self._cluster.ask(f"/v1/webhooks/{name}", method="DELETE")
        status = self._cluster.ask(f"/v1/tasks/{name}", method="DELETE").status
        say(f"delete {name}: {status}")
        if status != 409:
            del self.graph.tasks[name]
            self._stop_following(name)

    def _stop_following(self, name: str) -> None:
        self._judge.readings[name].append(self._followers.pop(name).stop())

    def _split_any(self) -> None:
        self._split(self._random.choice([*SOURCES, "readings", "homes"]))

    def _split(self, source: str) -> None:
        before = self._partitions[source]
        self._partitions[source] += self._random.choice([1, 2])
        say(f"split {source} into {self._partitions[source]}")
        if not self._declare(source):
            self._partitions[source] = before

    def _append_column(self) -> None:
        stream = self._random.choice(["readings", "readings", "meters"])
        column = f"added{len(self.saved.appended[stream])}"
        say(f"append {column} to {stream}")
        self._declare(stream, column)
        self.saved.appended[stream].append(column)

    def _declare(self, source: str, *columns: str) -> bool:
        appended = [*self.saved.appended[source], *columns]
        return self._post("/v1/apply", declaration(source, self._partitions[source], self._held_keys, appended))

    def _back_up(self) -> None:
        directory = self._cluster.out / f"backup-{len(self._backups) + 1}"
        say(f"take {directory.name}")
        began, results = time.time(), dict(self._judge.whole)
        self._backups.append(Backup(directory, began, results, self._cluster.command("backup", str(directory))))

    def _set_survive(self) -> None:
        say(f"survive {self._survive}")
        self._post("/v1/survive", {"survive": self._survive})

    def _post(self, path: str, body: dict[str, Any]) -> bool:
        reply = self._cluster.ask(path, body)
        if "a node would hold" in reply.body:
            say("refused, since these cores allow no more partitions")
        elif reply.status != 200:
            self._judge.report(path, [f"{reply.body} for {body}"])
        return reply.status == 200
