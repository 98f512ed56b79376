"""HTTP calls that report a failure to connect or answer as status 0."""

import time
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

from audit.record import Call
from audit.waiting import PATIENCE_S, wait_until

NO_REPLY = (OSError, HTTPException)
SEND_AGAIN = (0, 429, 503)


def connect(url: str, timeout_s: float) -> HTTPConnection:
    return HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)


def call(
    url: str, path: str, timeout_s: float, body: bytes | None = None, content_type: str = "text/csv", method: str = ""
) -> Call:
    connection = connect(url, timeout_s)
    sent = time.time()
    try:
        if body is None:
            connection.request(method or "GET", path)
        else:
            connection.request("POST", path, body, {"Content-Type": content_type})
        reply = connection.getresponse()
        status, text = reply.status, reply.read().decode()
    except NO_REPLY as failure:
        status, text = 0, repr(failure)
    finally:
        connection.close()
    return Call(url, sent, time.time(), status, text)


def read_results(url: str, task: str, query: str) -> Call:
    return read_whole(url, f"/v1/tasks/{task}/results?{query}")


def read_whole(url: str, path: str) -> Call:
    """Asks until the node gives a whole answer."""
    replies: list[Call] = []

    def answered() -> bool:
        replies.append(call(url, path, PATIENCE_S))
        return replies[-1].status not in SEND_AGAIN and '"error":"unavailable"' not in replies[-1].body

    wait_until(answered)
    return replies[-1]
