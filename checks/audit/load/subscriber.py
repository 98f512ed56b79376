"""Follows one task on one node."""

import json
import random
import threading
import time
from typing import Any

from audit.job import BULK, FLOOD, Task
from audit.load.calls import NO_REPLY, connect
from audit.record import Recorder, Subscription

SILENCE_S = 10


class Subscriber:
    """Resumes a little before where it broke off, so that results are read again after each fault."""

    def __init__(
        self, urls: list[str], slot: int, task: Task, recorder: Recorder, slow: bool = False, share: str = ""
    ) -> None:
        self.task = task
        self.share = share
        self.newest = 0
        self.labels: dict[int, dict[str, Any]] = {}
        self._urls = urls
        self._slot = slot
        self._recorder = recorder
        self._slow = slow
        self._stopped = False
        self._thread = threading.Thread(target=self._follow, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopped = True

    def join(self) -> None:
        self._thread.join()

    def _follow(self) -> None:
        oldest = 0
        while not self._stopped:
            rows = "none" if self.task.stream in (BULK, FLOOD) else random.choice(["all", "changes"])
            first = max(oldest, self.newest + 1 - random.choice([0, 3, 30]))
            subscription = Subscription(self._urls[self._slot], self.task.name, first, rows, self._slow, time.time())
            subscription.share = self.share
            self._read(subscription)
            subscription.ended = time.time()
            self._recorder.add(subscription)
            oldest = max(oldest, subscription.oldest)
            time.sleep(0.3)

    def _read(self, subscription: Subscription) -> None:
        connection = connect(subscription.url, SILENCE_S)
        path = f"/v1/tasks/{subscription.task}/results?from={subscription.first}&rows={subscription.rows}"
        path += f"&share={self.share}" if self.share else ""
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            subscription.status = reply.status
            if reply.status != 200:
                subscription.error = reply.read().decode()
                return
            while not self._stopped and (line := reply.readline().decode()).endswith("\n"):
                if line.strip():
                    self._take(subscription, line.strip())
        except NO_REPLY:
            pass  # The record shows it, as an end with no error line.
        finally:
            connection.close()

    def _take(self, subscription: Subscription, line: str) -> None:
        fields = json.loads(line)
        if "error" in fields:
            subscription.error = line
            return
        subscription.lines.append((time.time(), line))
        self.labels[fields["window_end"]] = {"decided_at": fields["decided_at"], **fields["quality"]}
        self.newest = max(self.newest, fields["window_end"])
        if self._slow:
            time.sleep(0.5)
