"""One node process."""

import contextlib
import os
import subprocess
import time
from pathlib import Path
from signal import Signals

from audit.load.bulk import SURETY
from audit.rig.disk import Disk
from audit.rig.network import Host
from audit.rig.sandbox import PRIVATE, faketime_library

PORT = 7400


class Node:
    def __init__(self, number: int, out: Path, java_options: str, launcher: str = SURETY, zone: str = "") -> None:
        self.id = f"node{number}"
        self.host = Host(number)
        self.disk = Disk(self.id)
        self.url = f"http://{self.host.address}:{PORT}"
        self.log = out / f"{self.id}.log"
        self.launcher = launcher
        self.zone = zone
        self.options = ["--insecure"]
        self.java_options = java_options
        self.started = 0.0
        self._clock = PRIVATE / f"{self.id}.clock"
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, cluster: list["Node"], movable_clock: bool = False) -> None:
        seeds = ",".join(f"{node.host.address}:{PORT + 2}" for node in cluster if node is not self)
        command = [self.launcher, "node", f"--id={self.id}", f"--dir={self.disk.data}", f"--listen={self.host.address}"]
        command += [*self.options, *([f"--zone={self.zone}"] if self.zone else [])]
        options = f"{self.java_options} {os.environ.get('SURETY_JAVA_OPTS', '')}"
        environment = {**os.environ, "SURETY_JAVA_OPTS": options}
        if movable_clock:
            environment |= {
                "LD_PRELOAD": str(faketime_library()),
                "FAKETIME_TIMESTAMP_FILE": str(self._clock),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",  # The "fix" makes the JVM's timed waits spin.
            }
        self._note("start")
        self.started = time.time()
        with self.log.open("a") as log:
            self._process = subprocess.Popen(
                [*self.host.enter, *command, f"--seeds={seeds}"],
                stdout=log,
                stderr=log,
                env=environment,
                # When a shell ends, the kernel hangs up on any of its process groups that has a paused member.
                start_new_session=True,
            )

    def signal(self, number: Signals) -> None:
        if self._process:
            self._note(number.name)
            self._process.send_signal(number)

    def stall(self, seconds: float) -> None:
        """As when a host gives the machine's cores to another. It is too frequent to note in the log."""
        if self._process:
            self._process.send_signal(Signals.SIGSTOP)
            time.sleep(seconds)
            self._process.send_signal(Signals.SIGCONT)

    def confine_workers(self, cores: set[int]) -> None:
        """Its other threads stay free, or a young JVM's compiler would starve the heartbeats."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            for thread in Path(f"/proc/{self._process.pid}/task").iterdir() if self._process else ():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    if "worker" in (thread / "comm").read_text():
                        os.sched_setaffinity(int(thread.name), cores)

    def kill(self, number: Signals = Signals.SIGKILL) -> None:
        self.signal(number)
        if self._process:
            self._process.wait()
        self._process = None

    def exit_status(self) -> int | None:
        """None unless it stopped by itself."""
        return self._process.poll() if self._process else None

    def has_exited(self) -> bool:
        return self.exit_status() is not None

    def offset_clock(self, seconds: int) -> None:
        staged = self._clock.with_suffix(".new")
        staged.write_text(f"{seconds:+}\n")
        staged.replace(self._clock)

    def _note(self, action: str) -> None:
        with self.log.open("a") as log:
            log.write(f"{time.strftime('%FT%TZ', time.gmtime())} AUDIT {action}\n")
