"""Small requests to every node, many times a second, which show what each takes the catalog to be."""

import contextlib
import itertools
import threading
import time
from collections.abc import Iterator

from audit.job import AHEAD_S
from audit.load.calls import call
from audit.load.text import as_csv
from audit.record import Probe, Reading, Recorder

ROWS = 8
PAUSE_S = 0.15
TIMEOUT_S = 1.5
# New terms begin past `ahead`, so within a short cut only readings from the future can reach their first slide.
AHEADS_S = (0, AHEAD_S - 1)

_homes = itertools.count()


def _send(url: str, stream: str, ahead_s: float) -> Probe:
    """All of one home, so that no other partition's trouble hides the verdicts."""
    time_ms, home = int((time.time() + ahead_s) * 1000), next(_homes)
    readings = [Reading(time_ms, home, plug, 1000) for plug in range(ROWS)]
    reply = call(url, f"/v1/streams/{stream}/readings", TIMEOUT_S, as_csv(stream, readings))
    return Probe(**vars(reply), name=stream, slide=readings[0].slide, rows=ROWS)


def _ask(url: str, task: str) -> Probe:
    reply = call(url, f"/v1/tasks/{task}/results?from=0&limit=1&rows=none", TIMEOUT_S)
    return Probe(**vars(reply), name=task, slide=0, rows=0)


@contextlib.contextmanager
def probing(urls: list[str], recorder: Recorder, streams: list[str], tasks: list[str]) -> Iterator[None]:
    over = threading.Event()

    def repeat(url: str, name: str) -> None:
        aheads_s = itertools.cycle(AHEADS_S)
        while not over.wait(PAUSE_S):
            recorder.add(_send(url, name, next(aheads_s)) if name in streams else _ask(url, name))

    pairs = itertools.product(urls, streams + tasks)
    threads = [threading.Thread(target=repeat, args=pair, daemon=True) for pair in pairs]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        over.set()
        for thread in threads:
            thread.join()
