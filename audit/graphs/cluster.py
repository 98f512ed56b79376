"""The nodes of `surety cluster up`, to be killed and started again."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path
from signal import Signals
from typing import Any

from audit.load.calls import call
from audit.waiting import SCRIPT_PATIENCE_S, wait_until


class Cluster:
    def __init__(self, launcher: str, size: int, port: int, out: Path) -> None:
        self._out = out
        self._data = out / "cluster"
        self._children: list[subprocess.Popen[bytes]] = []
        self._spawn("up", [launcher, "cluster", "up", f"--nodes={size}", f"--port={port}", f"--dir={self._data}"])
        listing = self._data / "cluster.json"
        wait_until(lambda: listing.exists() or self._children[0].poll() is not None, SCRIPT_PATIENCE_S)
        if not listing.exists():
            self._children[0].terminate()
            raise RuntimeError(f"the cluster did not start: see {out}")
        self._nodes: list[dict[str, Any]] = json.loads(listing.read_text())["nodes"]
        self._pids: dict[int, int] = {slot: node["pid"] for slot, node in enumerate(self._nodes)}
        self.urls: list[str] = [node["url"] for node in self._nodes]

    def signal(self, slot: int, number: Signals) -> None:
        os.kill(self._pids[slot], number)

    def kill(self, slot: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.kill(self._pids.pop(slot), Signals.SIGKILL)
        wait_until(lambda: not call(self.urls[slot], "/health", 1).status)

    def empty(self, slot: int) -> None:
        shutil.rmtree(self._nodes[slot]["dir"])

    def restore(self) -> bool:
        """Starts or wakes each node that is out, and returns whether all then catch up."""
        for slot, node in enumerate(self._nodes):
            if slot in self._pids:
                self.signal(slot, Signals.SIGCONT)
            else:
                self._pids[slot] = self._spawn(node["id"], node["command"])
        return wait_until(lambda: all(call(url, "/v1/status", 5).status == 200 for url in self.urls))

    def close(self) -> None:
        for slot in list(self._pids):
            self.kill(slot)
        for child in self._children:
            child.terminate()
            child.wait()

    def _spawn(self, name: str, command: list[str]) -> int:
        with (self._out / f"{name}.log").open("a") as log:
            self._children.append(subprocess.Popen(command, stdout=log, stderr=log))
        return self._children[-1].pid
