"""Sends batches over MQTT 5 and 3.1.1 at QoS 1, with the Paho client."""

import hashlib
import itertools
import json
import random
import threading
import time
from typing import Any, NamedTuple
from urllib.parse import urlsplit

from audit.load.calls import read_whole
from audit.load.text import as_csv, as_ndjson
from audit.record import Kept, Publish, Reading, Stray
from audit.waiting import wait_until

try:
    import paho.mqtt.client as paho  # type: ignore[import, unused-ignore]
    from paho.mqtt.enums import CallbackAPIVersion  # type: ignore[import, unused-ignore]

    WHY_UNAVAILABLE = ""
except ImportError:
    WHY_UNAVAILABLE = "a wide run needs the Python package paho-mqtt, version 2"

PORT_OFFSET = 3
KEEP_ALIVE_S = 10
MESSAGES_A_CONNECTION = 60_000  # So that no packet id is used twice.
RUNS_LISTED = 100
MOST_NDJSON_ROWS = 500


class Puback(NamedTuple):
    received: float
    code: int
    rejection: str
    overtook: bool


class Connection:
    """It never reconnects, so that Paho sends nothing that the record does not show."""

    _numbers = itertools.count()

    def __init__(self, url: str, version: int, subscribes: bool) -> None:
        self.closed = ""
        self.id = f"audit-{next(self._numbers)}"
        self._ready = False
        self._pubacks: dict[int, Puback] = {}
        self._rejections: dict[int, str] = {}
        self._last_acknowledged = int(subscribes)  # A subscription takes the first packet id.
        self._changed = threading.Condition()
        self._publishing = threading.Lock()
        protocol = paho.MQTTv5 if version == 5 else paho.MQTTv311
        client = paho.Client(CallbackAPIVersion.VERSION2, self.id, protocol=protocol, reconnect_on_failure=False)
        client.max_inflight_messages = 0
        client.on_connect = self._subscribe if subscribes else self._on_ready
        client.on_subscribe = lambda _client, _data, _packet, reasons, _properties: self._note_ready(reasons[0])
        client.on_message = self._on_rejection
        client.on_publish = self._on_puback
        client.on_disconnect = lambda _client, _data, _flags, reason, _properties: self._end(f"disconnected: {reason}")
        address = urlsplit(url)
        client.connect_async(address.hostname or "", (address.port or 0) + PORT_OFFSET, KEEP_ALIVE_S)
        self._client = client
        threading.Thread(target=self._run, daemon=True).start()

    def publish(self, topic: str, payload: bytes, timeout_s: float) -> Puback | None:
        with self._changed:
            self._changed.wait_for(lambda: self._ready or self.closed, timeout_s)
            if self.closed or not self._ready:
                return None
        with self._publishing:
            packet = self._client.publish(topic, payload, qos=1).mid
        with self._changed:
            self._changed.wait_for(lambda: packet in self._pubacks or self.closed, timeout_s)
            puback = self._pubacks.pop(packet, None)
        if packet > MESSAGES_A_CONNECTION:
            self.close()
        return puback

    def close(self) -> None:
        self._end("closed by the audit")
        self._client.disconnect()

    def _run(self) -> None:
        try:
            self._client.reconnect()
        except OSError as failure:
            self._end(repr(failure))
            return
        self._client.loop_start()

    def _end(self, why: str) -> None:
        with self._changed:
            self.closed = self.closed or why
            self._changed.notify_all()

    def _subscribe(self, *_: Any) -> None:
        self._client.subscribe(f"rejections/{self.id}")

    def _on_ready(self, _client: Any, _data: Any, _flags: Any, reason: Any, _properties: Any) -> None:
        self._note_ready(reason)

    def _note_ready(self, reason: Any) -> None:
        with self._changed:
            self._ready = not reason.is_failure
            self._changed.notify_all()

    def _on_rejection(self, _client: Any, _data: Any, message: Any) -> None:
        self._rejections[json.loads(message.payload)["packet_id"]] = message.payload.decode()

    def _on_puback(self, _client: Any, _data: Any, packet: int, reason: Any, _properties: Any) -> None:
        overtook = packet != self._last_acknowledged + 1
        self._last_acknowledged = packet
        with self._changed:
            self._pubacks[packet] = Puback(time.time(), reason.value, self._rejections.pop(packet, ""), overtook)
            self._changed.notify_all()


class Publisher:
    """Keeps a connection of each version to each node. All senders share them, so messages are pipelined."""

    def __init__(self, old_build: bool) -> None:
        """With no old build, half the connections in version 3.1.1 rely on being sent their rejections unasked."""
        self._old_build = old_build
        self._connections: dict[tuple[str, int], Connection] = {}
        self._lock = threading.Lock()

    def publish(self, url: str, stream: str, batch: int, readings: list[Reading], timeout_s: float) -> Publish:
        version = random.choice([3, 5])
        ndjson = len(readings) <= MOST_NDJSON_ROWS and random.random() < 0.3
        payload = (as_ndjson if ndjson else as_csv)(stream, readings)
        sent = time.time()
        connection = self._connection(url, version)
        topic = f"streams/{stream}/{'ndjson' if ndjson else 'csv'}"
        puback = connection.publish(topic, payload, timeout_s)
        if not puback:
            return Publish(url, sent, time.time(), 0, connection.closed or "timed out", batch, stream, version)
        received, code, rejection, overtook = puback
        publish = Publish(url, sent, received, _status(rejection), rejection, batch, stream, version, code, overtook)
        publish.digest = "" if self._old_build else _digest(connection.id, topic, payload.decode())
        return publish

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def _connection(self, url: str, version: int) -> Connection:
        with self._lock:
            connection = self._connections.get((url, version))
            if not connection or connection.closed:
                subscribes = self._old_build or version == 5 or random.random() < 0.5
                connection = self._connections[url, version] = Connection(url, version, subscribes)
            return connection


def publish_stray(url: str, topic: str, payload: str) -> Stray:
    """Like a device, it sends the message again on each new connection until that is acknowledged."""
    attempts: list[Stray] = []

    def acknowledged() -> bool:
        connection, sent = Connection(url, 3, subscribes=False), time.time()
        status = 200 if connection.publish(topic, payload.encode(), KEEP_ALIVE_S) else 0
        attempts.append(Stray(url, sent, time.time(), status, topic, _digest(connection.id, topic, payload)))
        connection.close()
        return status == 200

    wait_until(acknowledged)
    return attempts[-1]


def read_kept(url: str) -> Kept:
    kept = Kept(**vars(read_whole(url, "/v1/refused")))
    if kept.status == 200:
        messages = [json.loads(line) for line in kept.body.split("\n") if line]
        for each in messages:
            each["digest"] = _digest(each.get("client_id"), each.get("topic"), each.pop("payload", None))
        kept.body = json.dumps(messages)
    return kept


def _digest(client_id: str, topic: str, payload: str) -> str:
    return hashlib.sha256(repr((client_id, topic, payload)).encode()).hexdigest()[:16]


def _status(rejection: str) -> int:
    reply = json.loads(rejection or '{"rejections": []}')
    if "error" in reply:
        return 400
    # A list that may have been cut short leaves some rows' verdicts unknown.
    return 0 if len(reply["rejections"]) >= RUNS_LISTED else 200
