"""All the clients of one run, from applying the manifest to reading every result again."""

import itertools
import threading
import time
from pathlib import Path
from typing import Any

from audit.job import (
    CHECKED,
    HISTORY_TASKS,
    LATENESS_S,
    NAMED,
    SHARES,
    STANDING_TASKS,
    SWARM,
    SWARM_TASKS,
    TASKS,
    WIDE_TASKS,
    manifest,
)
from audit.load.bulk import SURETY, Generator
from audit.load.calls import SEND_AGAIN, call
from audit.load.decisions import Decisions
from audit.load.excerpts import excerpts
from audit.load.fleet import TICKS_A_SECOND, Fleet, HotFleet, SiteFleet, Swarm
from audit.load.historian import Historian
from audit.load.mqtt import Publisher, read_kept
from audit.load.operator import Operator
from audit.load.replay import Replayer
from audit.load.sender import Sender
from audit.load.subscriber import Subscriber
from audit.load.trace import Trace, samples
from audit.load.watcher import Watcher
from audit.record import Owed, Recorder, Recovery, Span
from audit.waiting import PATIENCE_S, wait_until


class Clients:
    """A node that takes another's place takes its slot in `urls`, which every client shares."""

    def __init__(
        self,
        urls: list[str],
        out: Path,
        seed: int,
        seconds: int,
        bulk_plugs: int,
        wide: bool,
        swarm: bool = False,
        launcher: str = SURETY,
        history: bool = False,
    ) -> None:
        self.urls = urls
        self._seed = seed
        self._wide = wide
        self._history = history
        self.swarm = Swarm(seed + 2) if swarm else None
        self.hot_fleet = HotFleet(seed) if wide else None
        self.out = out
        self.recorder = Recorder(out / "record.jsonl")
        self.decisions = Decisions(self.recorder)
        old_build = launcher != SURETY
        self.watchers = [
            Watcher(urls, slot, self.recorder, self.decisions, wide and old_build) for slot in range(len(urls))
        ]
        self._first_slide = self._apply()
        self._subscribers = self._subscribe()
        self._historian = Historian(urls, self.recorder, seed, self._first_slide)
        if not old_build:
            self._historian.start()
        self._mqtt = Publisher(old_build) if wide else None
        fleets: dict[str, Fleet] = {CHECKED: self.hot_fleet or Fleet(seed)}
        fleets |= {NAMED: SiteFleet(seed + 1)} if wide else {}
        fleets |= {SWARM: self.swarm} if self.swarm else {}
        self._senders = {fleets[stream]: Sender(urls, self.recorder, seed, stream, self._mqtt) for stream in fleets}
        self._trace = Trace(bulk_plugs, seed, int(time.time()) + 2) if wide and bulk_plugs else None
        options = self._trace.options() if self._trace else []
        log = out / "generate.log"
        self._generator = (
            Generator(urls, bulk_plugs, seconds, seed, log, *options, launcher=launcher) if bulk_plugs else None
        )
        self._sending = True
        self._ticker = threading.Thread(target=self._tick, daemon=True)
        self._ticker.start()
        self.operator = Operator(urls, self.watchers, self.recorder, seed) if wide else None
        self._replayer = Replayer(urls, self.operator, self.recorder, seed) if self.operator else None

    def tasks_before(self, slide: float) -> list[str]:
        """The tasks that no node has delivered up to this slide, but for those that are meant to fall behind."""
        whole = [each for each in self._subscribers if not each.share and not each.task.terms]
        return sorted({each.task.name for each in whole} - {each.task.name for each in whole if each.newest >= slide})

    def answered(self, since: float) -> bool:
        return all(sender.last_answered > since for sender in self._senders.values())

    def labels(self, task: str) -> dict[int, dict[str, Any]]:
        """The `quality` and `decided_at` of each slide so far."""
        followed = (each.labels.copy() for each in self._subscribers if each.task.name == task)
        return {slide: label for labels in followed for slide, label in labels.items()}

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
        if self.operator:
            self.operator.finish(limit_s)
        if self._replayer:
            self._replayer.finish()
        self._sending = False
        self._ticker.join()
        if self._generator:
            self.recorder.add(self._generator.finish(limit_s))
        wait_until(lambda: not any(sender.unsettled for sender in self._senders.values()), limit_s)
        for sender in self._senders.values():
            sender.stop()
        if self._mqtt:
            self._mqtt.close()
            for url in self.urls:
                self.recorder.add(read_kept(url))
        since = time.time()
        last = int(since) + 1
        again = self._subscribe(first_slot=2)
        if wait_until(lambda: all(subscriber.newest >= last for subscriber in again), limit_s) and self._wide:
            for excerpt in excerpts(self.urls, self._first_slide, last, self._seed):
                self.recorder.add(excerpt)
        self._historian.finish(last, limit_s)
        self.recorder.add(Span(self._first_slide, last, list(self.urls), self._wide, bool(self.swarm)))
        for task, share in {(each.task.name, each.share) for each in again if self._wide or self._history}:
            self.recorder.add(Owed(task, share, last, since))
        for subscriber in self._subscribers + again:
            subscriber.stop()
        for subscriber in self._subscribers + again:
            subscriber.join()
        for watcher in self.watchers:
            watcher.stop()
        for sample in samples(self._trace, self.urls, last) if self._trace else ():
            self.recorder.add(sample)

    def _apply(self) -> int:
        """Returns the first slide, which all the tasks share."""
        watcher = self.watchers[0]
        wait_until(lambda: not any(each.complaint(0) for each in self.watchers))
        if watcher.view.get("streams"):
            raise SystemExit("the audit needs a cluster that has no streams")
        body = manifest(self._wide, bool(self.swarm), self._history)
        for _ in range(PATIENCE_S):
            reply = call(self.urls[0], "/v1/apply", PATIENCE_S, body, "application/json")
            if reply.status not in SEND_AGAIN:
                break
            time.sleep(1)
        if reply.status != 200 or not wait_until(lambda: watcher.view.get("tasks")):
            raise SystemExit(f"could not apply the manifest: {reply.status} {reply.body}")
        return int(min(task["first"] for task in watcher.view["tasks"]))

    def _subscribe(self, first_slot: int = 0) -> list[Subscriber]:
        """To keep the record small, a wide run's further tasks are followed on two nodes, and each share on one."""
        everywhere = TASKS | SWARM_TASKS if self.swarm else TASKS
        follows = [(slot, task, "") for slot in range(len(self.urls)) for task in everywhere.values()]
        follows += [(first_slot, task, "") for task in HISTORY_TASKS.values() if self._history]
        if self._wide:
            slots = (slot % len(self.urls) for slot in itertools.count(first_slot))
            follows += [(next(slots), task, "") for task in WIDE_TASKS.values() for _ in range(2)]
            follows += [(next(slots), STANDING_TASKS[name], f"{i}/{n}") for name, n in SHARES.items() for i in range(n)]
        return [Subscriber(self.urls, slot, task, self.recorder, share=share) for slot, task, share in follows]

    def _tick(self) -> None:
        while self._sending:
            for fleet, sender in self._senders.items():
                for readings in fleet.tick(int(time.time() * 1000)):
                    sender.send(readings)
            time.sleep(1 / TICKS_A_SECOND - time.time() % (1 / TICKS_A_SECOND))
