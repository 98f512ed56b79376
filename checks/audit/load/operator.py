"""Changes the cluster while it runs: its tasks, `max_rate`, partitions and nodes."""

import random
import threading
from collections.abc import Callable
from dataclasses import asdict, replace
from typing import Any

from audit.job import BULK, CHECKED, LATENESS_S, MAX_RATE, NAMED, SHAPED_TASKS, STREAMS, Task, manifest_of
from audit.load.orders import LIMIT_S, changed_from, named_slide, order
from audit.load.subscriber import Subscriber
from audit.load.watcher import Watcher, newest_view
from audit.record import Applied, Deleted, Limited, Order, Owed, Recorder, Split
from audit.waiting import wait_until

DRAIN_S = 60
MOST_PARTITIONS_ADDED = 8
# The fleet's usual second fits under 80% of each, and its bursts under none.
RATES = [2400, MAX_RATE, 4200]
# A ceiling just past the close is nearly always missed, so each label shows which contract was in force.
CEILINGS_S = [LATENESS_S + 0.001, LATENESS_S + 0.04, LATENESS_S + 1, 60]


class Operator:
    def __init__(self, urls: list[str], watchers: list[Watcher], recorder: Recorder, seed: int) -> None:
        self.draining = threading.Lock()
        self.contracts_changed = 0
        self.rates_changed = 0
        self._urls = urls
        self._watchers = watchers
        self._recorder = recorder
        self._random = random.Random(seed)
        self._stopped = threading.Event()
        self._partitions_wanted: dict[str, int] = {}
        self._streams = dict(STREAMS)
        self._may_change_rate = True
        self._guests = 0
        jobs = [self._host_a_task, self._change_streams, self._drain_and_take_back]
        self._threads = [threading.Thread(target=self._repeat, args=[job], daemon=True) for job in jobs]
        for thread in self._threads:
            thread.start()

    def finish(self, limit_s: float) -> None:
        self._stopped.set()
        for thread in self._threads:
            thread.join()
        for stream, wanted in self._partitions_wanted.items():
            self._await_split(stream, wanted, limit_s)

    def order(self, method: str, path: str, body: bytes | None, right: list[int]) -> list[Order]:
        return order(self._urls, self._recorder, method, path, body, right)

    def node_state(self, node: str) -> str:
        return next((each["state"] for each in self.view().get("nodes", []) if each["id"] == node), "")

    def view(self) -> dict[str, Any]:
        return newest_view(self._watchers)

    def _repeat(self, job: Callable[[], None]) -> None:
        while not self._stopped.is_set():
            job()

    def _host_a_task(self) -> None:
        """An unanswered apply may still take effect later, so none follows it."""
        task = self._with_new_contract(self._new_task())
        applied = self._apply(task, new=True)
        slots = self._random.sample(range(len(self._urls)), 2)
        subscribers = [Subscriber(self._urls, slot, task, self._recorder) for slot in slots]
        for changes_left in reversed(range(4)):
            last = int(max(applied.from_slide or applied.end + task.window_s, applied.end)) + 4
            wait_until(lambda: any(each.newest >= last for each in subscribers), LIMIT_S)  # noqa: B023
            if not applied.at_first_try or not changes_left or self._stopped.is_set():
                break
            task = self._with_new_contract(task)
            applied = self._apply(task)
            self.contracts_changed += 1
        self._recorder.add(Owed(task.name, "", last, since=0))
        path = f"/v1/tasks/{task.name}"
        attempts = self.order("DELETE", path, None, [200, 404])
        certain = applied.at_first_try
        self._recorder.add(Deleted(attempts[0].sent, attempts[-1].received, task.name, for_good=certain))
        self._stopped.wait(5)
        for subscriber in subscribers:
            subscriber.stop()
        for subscriber in subscribers:
            subscriber.join()

    def _new_task(self) -> Task:
        self._guests += 1
        plain = [Task("", CHECKED, "outliers", 1), Task("", CHECKED, "median", 1)]
        model = self._random.choice(self._random.choice([plain, list(SHAPED_TASKS.values())]))
        return replace(model, name=f"guest-{self._guests}", window_s=self._random.randint(3, 12))

    def _with_new_contract(self, task: Task) -> Task:
        ceiling_s = self._random.choice([each for each in CEILINGS_S if each != task.ceiling_s])
        lenient = task.shape in ("outliers", "median") and self._random.random() < 0.6
        coverage = 0.4 if lenient and task.shape == "outliers" else 1
        return replace(task, ceiling_s=ceiling_s, fallback_error=0.3 if lenient else None, min_coverage=coverage)

    def _apply(self, task: Task, new: bool = False) -> Applied:
        attempts = self.order("POST", "/v1/apply", manifest_of({}, [task]), [200])
        last = attempts[-1]
        from_slide = named_slide(last, "tasks") if new else changed_from(last, "tasks")
        applied = Applied(attempts[0].sent, last.received, asdict(task), from_slide, at_first_try=len(attempts) == 1)
        self._recorder.add(applied)
        return applied

    def _change_streams(self) -> None:
        for change in (self._change_rate, self._split):
            if not self._stopped.wait(self._random.uniform(5, 20)):
                change()

    def _apply_stream(self, stream: str, **changes: int) -> list[Order]:
        """An unanswered apply may still take effect later, with its `max_rate`. So that rate is the last."""
        self._streams[stream] = self._streams[stream] | changes
        attempts = self.order("POST", "/v1/apply", manifest_of({stream: self._streams[stream]}, []), [200])
        self._may_change_rate &= stream != CHECKED or len(attempts) == 1
        return attempts

    def _change_rate(self) -> None:
        if not self._may_change_rate:
            return
        rate = self._random.choice([each for each in RATES if each != self._streams[CHECKED]["max_rate"]])
        attempts = self._apply_stream(CHECKED, max_rate=rate)
        last = attempts[-1]
        from_slide = changed_from(last, "streams")
        self._recorder.add(Limited(attempts[0].sent, last.received, rate, from_slide))
        self.rates_changed += 1

    def _split(self) -> None:
        standing = self._random.choice(list(SHAPED_TASKS.values()))
        self.order("POST", "/v1/apply", manifest_of({}, [replace(standing, window_s=standing.window_s * 2)]), [409])
        self.order("DELETE", f"/v1/streams/{standing.stream}", None, [409])
        stream = self._random.choice([CHECKED, CHECKED, NAMED, BULK])
        wanted = max(self._partitions(stream), self._partitions_wanted.get(stream, 0)) + self._random.randint(1, 3)
        if wanted <= 2 * len(self._urls) + MOST_PARTITIONS_ADDED:
            self._apply_stream(stream, partitions=wanted)
            self._partitions_wanted[stream] = wanted

    def _await_split(self, stream: str, wanted: int, limit_s: float) -> None:
        wait_until(lambda: self._partitions(stream) >= wanted, limit_s)
        self._recorder.add(Split(stream, wanted, self._partitions(stream)))

    def _partitions(self, stream: str) -> int:
        streams = [each for each in self.view().get("streams", []) if each["name"] == stream]
        return sum(partition["state"] == "current" for each in streams for partition in each["partitions"])

    def _drain_and_take_back(self) -> None:
        """Keeps replicas on the move. The node may have been removed meanwhile, or too few others be left."""
        if self._stopped.wait(self._random.uniform(20, 60)) or len(self._urls) < 4:
            return
        node = self._random.choice(self._watchers).view.get("node", {}).get("id")
        with self.draining:
            if self.node_state(node) == "up":
                self.order("POST", f"/v1/nodes/{node}/drain", b"", [200, 404, 409])
                wait_until(lambda: self._stopped.is_set() or self.node_state(node) == "drained", DRAIN_S)
                self.order("DELETE", f"/v1/nodes/{node}/drain", None, [200, 404, 409])
