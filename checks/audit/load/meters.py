"""Meters that send equal pulses with no time, all with one packet id, at QoS 2 in persistent MQTT sessions.

Only its session can tell such a meter's resend from its next pulse. They write their own packets, since Paho cannot be
made to lose an answer, and may publish a message again after its release.
"""

import contextlib
import random
import socket
import threading
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

from audit.load.mqtt import PORT_OFFSET
from audit.record import Pulses, Recorder
from audit.waiting import PATIENCE_S

TOPIC = "meters/{meter}"
METERS = 8
PAUSE_S = 0.1
TIMEOUTS_S = (0.4, 3)  # The first leaves a node that will yet get to the message.
SHARE_OF_ANSWERS_LOST = 0.1

CONNECT, CONNACK, PUBLISH, PUBREC, PUBREL, PUBCOMP, DUP = 0x10, 0x20, 0x34, 0x50, 0x62, 0x70, 0x08
PACKET_ID = b"\0\1"
EXPIRY_OF_AN_HOUR = b"\5\x11" + (3600).to_bytes(4, "big")


def _text(text: str) -> bytes:
    return len(text).to_bytes(2, "big") + text.encode()


class Meter(threading.Thread):
    def __init__(self, number: int, urls: list[str], seed: int, over: threading.Event) -> None:
        super().__init__(daemon=True)
        self.pulses = Pulses(number)
        self._version = 4 + number % 2
        self._urls = urls
        self._random = random.Random(seed * METERS + number)
        self._over = over
        self._owed = PUBLISH

    def run(self) -> None:
        while self._goes_on():
            node = urlsplit(self._random.choice(self._urls))
            address = node.hostname, (node.port or 0) + PORT_OFFSET
            timeout_s = self._random.choice(TIMEOUTS_S)
            with contextlib.suppress(OSError), socket.create_connection(address, timeout_s) as link:
                self._connect(link)
                while self._goes_on():
                    self._pulse(link)
                    time.sleep(PAUSE_S)
            time.sleep(PAUSE_S)

    def _goes_on(self) -> bool:
        return self._owed != PUBLISH or not self._over.is_set()

    def _connect(self, link: socket.socket) -> None:
        header = _text("MQTT") + bytes([self._version, 0, 0, 0]) + (EXPIRY_OF_AN_HOUR if self._version == 5 else b"")
        present = self._exchange(link, CONNECT, header + _text(f"meter-{self.pulses.meter}"), CONNACK)[0]
        self.pulses.sessions_lost += self.pulses.completed > 0 and not present

    def _pulse(self, link: socket.socket) -> None:
        if self._owed != PUBREL:
            kind, self._owed = self._owed, PUBLISH | DUP
            self.pulses.begun += kind == PUBLISH
            self.pulses.resends += kind != PUBLISH
            header = _text(TOPIC.format(meter=self.pulses.meter)) + PACKET_ID + (b"\0" if self._version == 5 else b"")
            self._exchange(link, kind, header + b"1", PUBREC)
            self._owed = PUBREL
        self._exchange(link, PUBREL, PACKET_ID, PUBCOMP)
        self._owed = PUBLISH
        self.pulses.completed += 1

    def _exchange(self, link: socket.socket, kind: int, body: bytes, answer: int) -> bytes:
        """All these packets are short enough for a length of one byte."""
        link.sendall(bytes([kind, len(body)]) + body)
        if self._random.random() < SHARE_OF_ANSWERS_LOST:
            time.sleep(self._random.uniform(0, PAUSE_S))
            raise ConnectionAbortedError
        with link.makefile("rb") as replies:
            head = replies.read(2)
            if len(head) < 2 or head[0] != answer or len(rest := replies.read(head[1])) < head[1]:
                raise ConnectionResetError
        return rest


@contextlib.contextmanager
def pulsing(urls: list[str], recorder: Recorder, seed: int) -> Iterator[None]:
    over = threading.Event()
    meters = [Meter(number, urls, seed, over) for number in range(METERS)]
    for meter in meters:
        meter.start()
    try:
        yield
    finally:
        over.set()
        deadline = time.monotonic() + PATIENCE_S
        for meter in meters:
            meter.join(deadline - time.monotonic())
            recorder.add(meter.pulses)
