"""Polls one node's status."""

import json
import threading
import time
from typing import Any

from audit.load.calls import call
from audit.load.decisions import Decisions
from audit.record import Call, NewLeader, Placement, Recorder, Status


class Watcher:
    def __init__(
        self, urls: list[str], slot: int, recorder: Recorder, decisions: Decisions, notes_leaders: bool
    ) -> None:
        self._decisions = decisions
        self._notes_leaders = notes_leaders
        self._leaders: set[tuple[str, int, str | None]] = set()
        self._leaders_seen_at = time.time()
        self.placement = Placement(urls[slot], 0, 0, {})
        self.latest = Status(urls[slot], 0, 0, 0, "not asked yet")
        self.view: dict[str, Any] = {}
        self._urls = urls
        self._slot = slot
        self._recorder = recorder
        self._stopped = False
        self._thread = threading.Thread(target=self._watch, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopped = True
        self._thread.join()

    def complaint(self, since: float) -> str:
        """Empty if the node has said since then that it serves and that no copy is missing."""
        status = self.latest
        if status.sent < since:
            return f"{status.url} has not answered"
        if status.status != 200:
            return f"{status.url} says {status.status} {status.body}"
        missing = self.view.get("missing_replicas")
        return f"{status.url} misses {missing}" if missing else ""

    def _note_leaders(self, reply: Call) -> None:
        streams = self.view.get("streams", [])
        leaders = {(each["name"], part["partition"], part["leader"]) for each in streams for part in each["partitions"]}
        for stream in {stream for stream, _, _ in leaders - self._leaders}:
            self._recorder.add(NewLeader(self._leaders_seen_at, reply.received, stream))
        self._leaders, self._leaders_seen_at = leaders, reply.sent

    def _note_placement(self, reply: Call) -> None:
        zones = {node["id"]: node["zone"] for node in self.view.get("nodes", []) if node["zone"]}
        parts = {
            f"{stream['name']} {kind}[{part.get('partition', number)}]": [
                zones.get(node, "") for node in part["replicas"]
            ]
            for stream in (self.view.get("streams", []) if zones else [])
            for kind in ("partitions", "value_ranges")
            for number, part in enumerate(stream[kind])
        }
        if parts and parts != self.placement.parts:
            self.placement = Placement(reply.url, reply.received, len(set(zones.values())), parts)
            self._recorder.add(self.placement)

    def _watch(self) -> None:
        while not self._stopped:
            reply = call(self._urls[self._slot], "/v1/status", 5)
            if reply.status in (200, 503):
                self.view = json.loads(reply.body)
                reply.body = json.dumps(self.view.get("reasons", reply.body))
                self._decisions.note(self.view)
                self._note_placement(reply)
                if self._notes_leaders:
                    self._note_leaders(reply)
            self.latest = Status(**vars(reply))
            self._recorder.add(self.latest)
            time.sleep(0.3)


def newest_view(watchers: list[Watcher]) -> dict[str, Any]:
    """The newest status of a node that serves."""
    return max(watchers, key=lambda each: (each.latest.status == 200, each.latest.sent)).view
