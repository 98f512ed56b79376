"""Takes webhooks' deliveries as the manual tells a receiver to, and fails now and then."""

import json
import random
import threading
from collections import defaultdict
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from audit.graphs.check import Result
from audit.graphs.follower import View
from audit.graphs.relations import Relation
from audit.rig.network import AUDITOR


class Receiver:
    def __init__(self) -> None:
        self._deliveries: dict[str, list[Result]] = defaultdict(list)
        deliveries = self._deliveries

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                length = int(self.headers["Content-Length"])
                body = self.rfile.read(length)
                if taken := len(body) == length and random.random() > 0.03:
                    delivery = json.loads(body)
                    deliveries[delivery["webhook"]].append(delivery)
                self.send_response_only(204 if taken else 500)
                self.send_header("Connection", "close")
                self.end_headers()

        self._server = ThreadingHTTPServer((AUDITOR, 0), Handler)
        self._server.socket.listen(128)
        self.url = f"http://{AUDITOR}:{self._server.server_port}/"
        threading.Thread(target=self._server.serve_forever, daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()

    def results(self, task: Relation) -> list[Result]:
        """Those of the webhook that has the task's name, each with every row."""
        results: list[Result] = []
        view = View(task)
        for delivery in list(self._deliveries[task.task]):
            if not results or delivery["window_end"] > results[-1]["window_end"]:
                view = View(task) if delivery["whole"] else view
                results.append(view.after(delivery))
        return results


def undelivered(delivered: list[Result], decided: list[Result]) -> Iterator[str]:
    """From its first delivery on, a webhook may leave out only a result that changes nothing."""
    by_end = {result["window_end"]: result for result in delivered}
    held = None
    for result in decided:
        held = by_end.get(result["window_end"], held)
        if held and _content(held) != _content(result):
            yield f"{result['window_end']} differs from the delivery of {held['window_end']}"
    if not delivered:
        yield "nothing was delivered"


def _content(result: Result) -> object:
    return set(map(tuple, result["rows"])), result["quality"]["level"], result["quality"]["complete"]
