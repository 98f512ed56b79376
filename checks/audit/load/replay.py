"""Backfills a stream under a manual clock, which it moves by seconds and by days."""

import itertools
import json
import random
import threading
import time

from audit.job import AHEAD_S, LATENESS_S, REPLAY, REPLAY_STREAMS, REPLAY_TASKS, manifest_of
from audit.load.calls import SEND_AGAIN, call, read_results
from audit.load.operator import Operator
from audit.load.orders import LIMIT_S
from audit.load.text import as_csv
from audit.record import Advanced, Batch, Reading, Recorder, Replayed, Send
from audit.waiting import wait_until

START = 10**9
STEPS_S = [1, 1, 1, 1, 2, 5, 60, 10 * 86_400]
HOMES = 12
READINGS_A_STEP = 40


class Replayer:
    """It moves the clock only once every send has its verdicts, so no fault may make a reading late."""

    def __init__(self, urls: list[str], operator: Operator, recorder: Recorder, seed: int) -> None:
        self._urls = urls
        self._operator = operator
        self._recorder = recorder
        self._random = random.Random(seed)
        self._now = 0
        self._batches = itertools.count(1)
        self._plugs = itertools.count()
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._replay, daemon=True)
        self._thread.start()

    def finish(self) -> None:
        self._stopped.set()
        self._thread.join()
        until = self._now - LATENESS_S
        for task in REPLAY_TASKS:
            for url in self._random.sample(self._urls, 2):
                reply = read_results(url, task, f"from=0&until={until}&empty=skip")
                self._recorder.add(Replayed(**vars(reply), task=task, until=until))

    def _replay(self) -> None:
        self._operator.order("POST", "/v1/apply", manifest_of(REPLAY_STREAMS, REPLAY_TASKS.values()), [200])
        now = START
        while self._advance(now) and not self._stopped.is_set():
            first_open_ms = (now - LATENESS_S) * 1000
            # The first is of the second that has just closed, and is sent at once, to catch a partition that lags.
            times = [first_open_ms - 1, first_open_ms, (now + AHEAD_S) * 1000]
            times += [first_open_ms + self._random.randrange(4000) for _ in range(READINGS_A_STEP)]
            if not self._send([self._reading(time_ms) for time_ms in times]):
                return
            self._stopped.wait(0.3)
            now += self._random.choice(STEPS_S)

    def _reading(self, time_ms: int) -> Reading:
        return Reading(time_ms, self._random.randrange(HOMES), next(self._plugs), self._random.randint(-2000, 90_000))

    def _advance(self, now: int) -> bool:
        body = json.dumps({"now": now}).encode()
        reply = self._operator.order("POST", f"/v1/streams/{REPLAY}/clock", body, [200])[-1]
        if reply.status == 200:
            self._now = now
            self._recorder.add(Advanced(time.time(), now))
        return reply.status == 200

    def _send(self, readings: list[Reading]) -> bool:
        batch, csv = next(self._batches), as_csv(REPLAY, readings)
        self._recorder.add(Batch(batch, readings, REPLAY))

        def answered() -> bool:
            reply = call(self._random.choice(self._urls), f"/v1/streams/{REPLAY}/readings", 10, csv)
            self._recorder.add(Send(**vars(reply), batch=batch, stream=REPLAY))
            return reply.status not in SEND_AGAIN

        return wait_until(answered, LIMIT_S)
