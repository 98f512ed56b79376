"""Sends each batch to random nodes until its verdicts are certain."""

import heapq
import random
import threading
import time
from dataclasses import dataclass, field

from audit.job import CHECKED, LATENESS_S
from audit.load.calls import call
from audit.load.mqtt import Publisher
from audit.load.text import as_csv
from audit.record import Batch, Reading, Recorder, Send

THREADS = 48


@dataclass(order=True)
class Pending:
    due: float
    batch: int
    readings: list[Reading] = field(compare=False)
    csv: bytes = field(compare=False)
    closed: float = field(compare=False)
    # An unanswered send may still be on its way, so only a verdict after the close is the last word.
    ask_after_close: bool = field(compare=False)
    failures: int = field(default=0, compare=False)


class Sender:
    def __init__(
        self, urls: list[str], recorder: Recorder, seed: int, stream: str = CHECKED, mqtt: Publisher | None = None
    ) -> None:
        """With `mqtt`, half of all attempts go that way, so a batch is often sent again by the other protocol."""
        self._stream = stream
        self._mqtt = mqtt
        self._urls = urls
        self._recorder = recorder
        self._random = random.Random(seed)
        self._lock = threading.Lock()
        self._queue: list[Pending] = []
        self._batches = 0
        self._stopped = False
        self._threads = [threading.Thread(target=self._work, daemon=True) for _ in range(THREADS)]
        self.unsettled = 0
        self.last_answered = 0.0  # When the newest send that got its verdicts was made.
        for thread in self._threads:
            thread.start()

    def send(self, readings: list[Reading]) -> None:
        now = time.time()
        self._batches += 1
        self._recorder.add(Batch(self._batches, readings, self._stream))
        closed = max(reading.slide for reading in readings if reading.slide < now + 60) + LATENESS_S + 1
        csv = as_csv(self._stream, readings)
        pending = Pending(now, self._batches, readings, csv, closed, self._random.random() < 0.15)
        with self._lock:
            self.unsettled += 1
            heapq.heappush(self._queue, pending)

    def stop(self) -> None:
        self._stopped = True
        for thread in self._threads:
            thread.join()

    def _work(self) -> None:
        while not self._stopped:
            with self._lock:
                due = self._queue and self._queue[0].due <= time.time()
                pending = heapq.heappop(self._queue) if due else None
            if pending:
                self._attempt(pending)
            else:
                time.sleep(self._random.uniform(0.05, 0.3))

    def _exchange(self, url: str, pending: Pending, timeout_s: float) -> Send:
        if self._mqtt and self._random.random() < 0.5:
            return self._mqtt.publish(url, self._stream, pending.batch, pending.readings, timeout_s)
        reply = call(url, f"/v1/streams/{self._stream}/readings", timeout_s, pending.csv)
        return Send(**vars(reply), batch=pending.batch, stream=self._stream)

    def _attempt(self, pending: Pending) -> None:
        reply = self._exchange(self._random.choice(self._urls), pending, timeout_s=min(1 + pending.failures, 10))
        self._recorder.add(reply)
        with self._lock:
            if reply.status == 200:
                self.last_answered = max(self.last_answered, reply.sent)
            if reply.status != 200:
                pending.failures += 1
                pending.ask_after_close = True
                pending.due = reply.received + min(0.02 * 2 ** min(pending.failures, 8), 3)
            elif pending.ask_after_close and reply.sent < pending.closed:
                pending.due = pending.closed + self._random.uniform(0, 5)
            else:
                self.unsettled -= 1
                return
            heapq.heappush(self._queue, pending)
