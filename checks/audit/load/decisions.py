"""The controller's decisions, of which a status shows only the newest."""

import threading
from typing import Any

from audit.record import Decision, Recorder


class Decisions:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._seen: list[Decision] = []
        self._lock = threading.Lock()

    def note(self, status: dict[str, Any]) -> None:
        with self._lock:
            for each in status.get("decisions", []):
                decision = Decision(each["at_ms"], each["action"], each["cause"])
                if decision not in self._seen:
                    self._seen.append(decision)
                    self._recorder.add(decision)

    def made(self, since: float, *words: str) -> bool:
        with self._lock:
            return any(each.at_ms > since * 1000 and all(word in each.action for word in words) for each in self._seen)
