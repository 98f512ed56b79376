"""Load from `surety generate`, over the binary protocol. Only its count of verdicts is recorded."""

import os
import subprocess
from pathlib import Path

from audit.record import Generated
from audit.waiting import PATIENCE_S

SURETY = str(Path(__file__).resolve().parents[3] / "surety")


class Generator:
    def __init__(
        self, urls: list[str], plugs: int, seconds: int, seed: int, log: Path, *options: str, launcher: str = SURETY
    ) -> None:
        command = [launcher, "generate", f"--url={','.join(urls)}", f"--plugs={plugs}", f"--seconds={seconds}"]
        with log.open("a") as errors:
            self._process = subprocess.Popen(
                [*command, f"--seed={seed}", *options],
                stdout=subprocess.PIPE,
                stderr=errors,
                text=True,
                env={**os.environ, "SURETY_JAVA_OPTS": "-Xmx1g -XX:+UseSerialGC -XX:TieredStopAtLevel=1"},
            )

    def finish(self, limit_s: float = PATIENCE_S) -> Generated:
        try:
            output, _ = self._process.communicate(timeout=limit_s)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
            return Generated("")
        return Generated(output.strip().rpartition("\n")[2])
