"""A cluster in the sandbox, whose nodes fail and are brought back."""

import json
import random
import subprocess
from collections.abc import Iterable
from pathlib import Path
from signal import Signals
from typing import Any

from audit.faults.cuts import between, drop
from audit.faults.processes import crash
from audit.load.calls import SEND_AGAIN, call
from audit.record import Call
from audit.rig.node import Node
from audit.rig.sandbox import shell
from audit.waiting import wait_until


class Cluster:
    def __init__(self, launcher: str, numbers: range, out: Path, *forming: str, java_options: str = "-Xmx1g") -> None:
        """`forming` is the command that makes a cluster of the empty nodes."""
        out.mkdir(parents=True)
        self.out = out
        self._launcher = launcher
        self._receivers = out / "receivers.yaml"
        self._nodes = [Node(number, out, java_options, launcher) for number in numbers]
        self._dead = set(range(len(numbers)))
        self._silent: set[int] = set()
        self.urls = [node.url for node in self._nodes]
        for node in self._nodes:
            node.options.append(f"--receivers={self._receivers}")
        self.start_dead()
        wait_until(lambda: all(call(url, "/v1/status", 5).status for url in self.urls))
        shell(launcher, *forming, *self.urls)

    def running(self) -> list[str]:
        return [url for slot, url in enumerate(self.urls) if slot not in self._dead | self._silent]

    def ask(self, path: str, body: object = None, method: str = "") -> Call:
        """Asks until the outcome is known. A text is sent as CSV, and any other body as JSON."""
        text, content_type = (body, "text/csv") if isinstance(body, str) else (json.dumps(body), "application/json")
        data = None if body is None else text.encode()
        replies: list[Call] = []

        def answered() -> bool:
            replies.append(call(random.choice(self.running()), path, 30, data, content_type, method))
            return replies[-1].status not in SEND_AGAIN

        wait_until(answered)
        return replies[-1]

    def status(self) -> dict[str, Any]:
        reply = self.ask("/v1/status")
        (self.out / "status.json").write_text(reply.body)
        return json.loads(reply.body) if reply.status else {}

    def command(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        with (self.out / f"{name}.log").open("a") as log:
            command = [self._launcher, name, f"--url={','.join(self.urls)}", *arguments]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def allow_receiver(self, name: str, url: str) -> None:
        self._receivers.touch(0o600)
        self._receivers.write_text(json.dumps({name: {"url": url, "plain_http": True}}))

    def pause(self, slot: int) -> None:
        self._silent.add(slot)
        self._nodes[slot].signal(Signals.SIGSTOP)

    def cut(self, slots: list[int]) -> None:
        self._silent.update(slots)
        victims = [self._nodes[slot] for slot in slots]
        drop(between(victims, [node for node in self._nodes if node not in victims]))

    def kill(self, slots: list[int], lose_power: bool = False) -> None:
        self._dead.update(slots)
        crash([self._nodes[slot] for slot in slots], lose_power)

    def empty(self, slot: int) -> None:
        self._nodes[slot].disk.empty()

    def restart(self, slots: Iterable[int], launcher: str = "") -> bool:
        """Stops some nodes cleanly and heals the cluster. They may come back as another build."""
        for slot in slots:
            node = self._nodes[slot]
            node.kill(Signals.SIGTERM)
            node.launcher = launcher or node.launcher
            self._dead.add(slot)
        return self.heal()

    def halted(self) -> int:
        return sum(node.has_exited() for node in self._nodes)

    def files(self, pattern: str) -> list[list[Path]]:
        return [sorted(node.disk.data.glob(pattern)) for node in self._nodes]

    def heal(self) -> bool:
        """Brings back each node that is out, and returns whether all then catch up."""
        self.start_dead()
        for node in self._nodes:
            node.host.heal()
            node.signal(Signals.SIGCONT)
        self._silent.clear()
        return wait_until(lambda: all(call(url, "/v1/status", 5).status == 200 for url in self.urls))

    def close(self) -> None:
        crash(self._nodes)

    def start_dead(self) -> None:
        while self._dead:
            self._nodes[self._dead.pop()].start(self._nodes)
