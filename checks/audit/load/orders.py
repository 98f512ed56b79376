"""An operator's requests, each repeated until it is answered for certain."""

import json
import random

from audit.load.calls import SEND_AGAIN, call
from audit.record import Order, Recorder
from audit.waiting import wait_until

LIMIT_S = 180


def order(
    urls: list[str], recorder: Recorder, method: str, path: str, body: bytes | None, right: list[int]
) -> list[Order]:
    """Asks random nodes, and returns every attempt."""
    attempts: list[Order] = []
    content_type = "text/csv" if path.endswith("/readings") else "application/json"

    def answered() -> bool:
        reply = call(random.choice(urls), path, 10, body, content_type, method)
        attempts.append(Order(**vars(reply), request=f"{method} {path} {(body or b'').decode()}", right=right))
        recorder.add(attempts[-1])
        return reply.status not in SEND_AGAIN

    wait_until(answered, LIMIT_S)
    return attempts


def named_slide(applied: Order, part: str) -> int | None:
    """Of the first of the reply's streams or tasks."""
    slide: int | None = json.loads(applied.body)[part][0]["from_slide"] if applied.status == 200 else None
    return slide


def changed_from(applied: Order, part: str) -> int:
    """A change of terms or contract names its slide, however often it was sent. With none, it is held to all slides."""
    return named_slide(applied, part) or 0
