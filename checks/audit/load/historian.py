"""Reads the checked stream's past back all through a run, slowly enough for faults to strike within a reply."""

import json
import random
import threading
import time
from decimal import Decimal

from audit.job import CHECKED, HOMES, LATENESS_S
from audit.load.calls import NO_REPLY, connect
from audit.record import ReadBack, Reading, Recorder, tally
from audit.waiting import wait_until

LONGEST_S = 15
PIECE_BYTES = 1 << 16
SILENCE_S = 15


class Historian:
    def __init__(self, urls: list[str], recorder: Recorder, seed: int, first_slide: int) -> None:
        self._urls = urls
        self._recorder = recorder
        self._chance = random.Random(seed)
        self._first = first_slide - 1
        self._stopped = threading.Event()
        self._thread = threading.Thread(target=self._run, daemon=True)

    def start(self) -> None:
        self._thread.start()

    def finish(self, until: int, limit_s: float) -> None:
        """Reads everything once more."""
        self._stopped.set()
        if self._thread.is_alive():
            self._thread.join()
        wait_until(lambda: self._read(self._first, until, None, pause_s=0), limit_s)

    def _run(self) -> None:
        while not self._stopped.wait(1):
            until = self._chance.randint(self._first, max(self._first, int(time.time()) - LATENESS_S))
            if self._chance.random() < 0.5:
                self._read(self._first, until, self._chance.randrange(HOMES), pause_s=0)
            else:
                self._read(until - self._chance.randint(1, LONGEST_S), until, None, pause_s=0.1)

    def _read(self, first: int, until: int, home: int | None, pause_s: float) -> bool:
        url = self._chance.choice(self._urls)
        path = f"/v1/streams/{CHECKED}/readings?from={first}&until={until}" + ("" if home is None else f"&key={home}")
        connection = connect(url, SILENCE_S)
        sent, readings, error = time.time(), [], ""
        try:
            connection.request("GET", path)
            reply = connection.getresponse()
            status, rest = reply.status, b""
            while piece := reply.read(PIECE_BYTES):
                *lines, rest = (rest + piece).split(b"\n")
                error += "".join(line.decode() for line in lines if line.startswith(b'{"error"'))
                readings += [_parse(line) for line in lines if not line.startswith(b'{"error"')]
                time.sleep(pause_s)
            error += rest.decode()
        except NO_REPLY as failure:
            status, error = 0, repr(failure)
        finally:
            connection.close()
        self._recorder.add(ReadBack(url, sent, time.time(), status, error, first, until, home, tally(readings)))
        return status == 200 and not error


def _parse(line: bytes) -> Reading:
    row = json.loads(line, parse_float=Decimal)
    return Reading(int(row["ts"] * 1000), row["home"], row["plug"], int(row["load"] * 1000))
