"""Waiting for a condition, with a limit that a slow machine still meets."""

import time
from collections.abc import Callable

PATIENCE_S = 90
SCRIPT_PATIENCE_S = 300
# So many exact and timely results in a row show that a cluster keeps up.
CALM_SLIDES = 5


def wait_until(condition: Callable[[], object], limit_s: float = PATIENCE_S) -> bool:
    deadline = time.monotonic() + limit_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
