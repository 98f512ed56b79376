"""The nodes of `surety cluster up`, to be killed and started again."""

import contextlib
import json
import os
import random
import shutil
import subprocess
from pathlib import Path
from signal import Signals
from typing import Any

from audit.load.calls import SEND_AGAIN, call
from audit.record import Call
from audit.waiting import SCRIPT_PATIENCE_S, wait_until


class Cluster:
    def __init__(self, launcher: str, size: int, port: int, out: Path, *options: str) -> None:
        out.mkdir(parents=True)
        self.out = out
        self._launcher = launcher
        self._paused: set[int] = set()
        self._data = out / "cluster"
        self._children: list[subprocess.Popen[bytes]] = []
        place = [f"--nodes={size}", f"--port={port}", f"--dir={self._data}"]
        self._spawn("up", [launcher, "cluster", "up", *place, *options])
        listing = self._data / "cluster.json"
        wait_until(lambda: listing.exists() or self._children[0].poll() is not None, SCRIPT_PATIENCE_S)
        if not listing.exists():
            self._children[0].terminate()
            raise RuntimeError(f"the cluster did not start: see {out}")
        self._nodes: list[dict[str, Any]] = json.loads(listing.read_text())["nodes"]
        self._pids: dict[int, int] = {slot: node["pid"] for slot, node in enumerate(self._nodes)}
        self.urls: list[str] = [node["url"] for node in self._nodes]

    def running(self) -> list[str]:
        return [self.urls[slot] for slot in sorted(set(self._pids) - self._paused)]

    def ask(self, path: str, body: object = None, method: str = "") -> Call:
        """Asks until the outcome is known."""
        data = None if body is None else json.dumps(body).encode()
        replies: list[Call] = []

        def answered() -> bool:
            replies.append(call(random.choice(self.running()), path, 30, data, "application/json", method))
            return replies[-1].status not in SEND_AGAIN

        wait_until(answered)
        return replies[-1]

    def status(self) -> dict[str, Any]:
        reply = self.ask("/v1/status")
        (self.out / "status.json").write_text(reply.body)
        return json.loads(reply.body) if reply.status else {}

    def command(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        return self._spawn(name, [self._launcher, name, f"--url={','.join(self.urls)}", *arguments])

    def allow_receiver(self, name: str, url: str) -> None:
        receivers = self._data / "receivers.yaml"
        receivers.touch(0o600)
        receivers.write_text(json.dumps({name: {"url": url}}))

    def pause(self, slot: int) -> None:
        self._paused.add(slot)
        os.kill(self._pids[slot], Signals.SIGSTOP)

    def kill(self, slot: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._pids.pop(slot), Signals.SIGKILL)
        wait_until(lambda: not call(self.urls[slot], "/health", 1).status)

    def empty(self, slot: int) -> None:
        shutil.rmtree(self._nodes[slot]["dir"])

    def heal(self) -> bool:
        """Starts or wakes each node that is out, and returns whether all then catch up."""
        for slot, node in enumerate(self._nodes):
            if slot in self._pids:
                os.kill(self._pids[slot], Signals.SIGCONT)
            else:
                self._pids[slot] = self._spawn(node["id"], node["command"]).pid
        self._paused.clear()
        return wait_until(lambda: all(call(url, "/v1/status", 5).status == 200 for url in self.urls))

    def close(self) -> None:
        for slot in list(self._pids):
            self.kill(slot)
        for child in self._children:
            child.terminate()
            child.wait()

    def _spawn(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.out / f"{name}.log").open("a") as log:
            self._children.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self._children[-1]
