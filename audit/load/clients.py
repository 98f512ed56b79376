"""All the clients of one run, from applying the manifest to reading every result again."""

import threading
import time
from pathlib import Path

from audit.job import LATENESS_S, TASKS, manifest
from audit.load.bulk import Generator
from audit.load.calls import call
from audit.load.fleet import TICKS_A_SECOND, Fleet
from audit.load.sender import Sender
from audit.load.subscriber import Subscriber
from audit.load.watcher import Watcher
from audit.record import Recorder, Recovery, Span
from audit.waiting import PATIENCE_S, wait_until


class Clients:
    """A node that takes another's place takes its slot in `urls`, which every client shares."""

    def __init__(self, urls: list[str], out: Path, seed: int, seconds: int, bulk_plugs: int) -> None:
        self.urls = urls
        self.out = out
        self.recorder = Recorder(out / "record.jsonl")
        self.watchers = [Watcher(urls, slot, self.recorder) for slot in range(len(urls))]
        self._first_slide = self._apply()
        self._subscribers = self._subscribe()
        self._sender = Sender(urls, self.recorder, seed)
        self._generator = Generator(urls, bulk_plugs, seconds, seed, out / "generate.log") if bulk_plugs else None
        self._sending = True
        self._ticker = threading.Thread(target=self._tick, args=[Fleet(seed)], daemon=True)
        self._ticker.start()

    def tasks_before(self, slide: float) -> list[str]:
        """The tasks that no node has delivered up to this slide."""
        return sorted(TASKS.keys() - {each.task.name for each in self._subscribers if each.newest >= slide})

    def complaints(self, since: float) -> str:
        """Empty once every node serves, and every task has reached the slides that had closed by then."""
        complaints = [watcher.complaint(since) for watcher in self.watchers]
        complaints += [f"{task} is behind" for task in self.tasks_before(since - LATENESS_S)]
        return "; ".join(filter(None, complaints))

    def finish(self, limit_s: float = PATIENCE_S) -> None:
        """Settles every batch, then reads every result from every node once more."""
        start = time.time()
        wait_until(lambda: not self.complaints(start), limit_s)
        self.recorder.add(Recovery(start, time.time(), self.complaints(start)))
        self._sending = False
        self._ticker.join()
        if self._generator:
            self.recorder.add(self._generator.finish(limit_s))
        wait_until(lambda: not self._sender.unsettled, limit_s)
        self._sender.stop()
        last = int(time.time()) + 1
        again = self._subscribe()
        wait_until(lambda: all(subscriber.newest >= last for subscriber in again), limit_s)
        self.recorder.add(Span(self._first_slide, last, list(self.urls)))
        for subscriber in self._subscribers + again:
            subscriber.stop()
        for subscriber in self._subscribers + again:
            subscriber.join()
        for watcher in self.watchers:
            watcher.stop()

    def _apply(self) -> int:
        """Returns the first slide, which all the tasks share."""
        watcher = self.watchers[0]
        wait_until(lambda: not any(each.complaint(0) for each in self.watchers))
        if watcher.view.get("streams"):
            raise SystemExit("the audit needs a cluster that has no streams")
        for _ in range(PATIENCE_S):
            reply = call(self.urls[0], "/v1/apply", PATIENCE_S, manifest(), "application/json")
            if reply.status not in (0, 429, 503):
                break
            time.sleep(1)
        if reply.status != 200 or not wait_until(lambda: watcher.view.get("tasks")):
            raise SystemExit(f"could not apply the manifest: {reply.status} {reply.body}")
        return int(min(task["first"] for task in watcher.view["tasks"]))

    def _subscribe(self) -> list[Subscriber]:
        slots = range(len(self.urls))
        return [Subscriber(self.urls, slot, task, self.recorder) for slot in slots for task in TASKS.values()]

    def _tick(self, fleet: Fleet) -> None:
        while self._sending:
            for readings in fleet.tick(int(time.time() * 1000)):
                self._sender.send(readings)
            time.sleep(1 / TICKS_A_SECOND - time.time() % (1 / TICKS_A_SECOND))
