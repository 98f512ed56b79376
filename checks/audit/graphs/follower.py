"""Follows a task's changes as they are decided, from node to node, and builds its rows from them."""

import contextlib
import json
import random
import threading
from typing import Any

from audit.graphs.check import Result
from audit.graphs.relations import Relation
from audit.load.calls import NO_REPLY, connect

SILENCE_S = 4


class View:
    def __init__(self, task: Relation) -> None:
        self._task = task
        self._rows: dict[tuple[Any, ...], list[Any]] = {}

    def after(self, changes: Result) -> Result:
        """The same result, with every row."""
        places = [changes["columns"].index(key) for key in self._task.keys]
        for key in changes.get("removed", []):
            self._rows.pop(tuple(key), None)
        self._rows |= {tuple(row[place] for place in places): row for row in changes["rows"]}
        return changes | {"rows": list(self._rows.values())}


class Follower:
    def __init__(self, urls: list[str], task: Relation) -> None:
        self._urls = urls
        self._task = task
        self._results: list[Result] = []
        self._stopped = threading.Event()
        threading.Thread(target=self._follow, daemon=True).start()

    def stop(self) -> list[Result]:
        self._stopped.set()
        return list(self._results)

    def _follow(self) -> None:
        while not self._stopped.wait(0.3):
            first = self._results[-1]["window_end"] + 1 if self._results else "first"
            view = View(self._task)
            connection = connect(random.choice(self._urls), SILENCE_S)
            with contextlib.suppress(*NO_REPLY), contextlib.closing(connection):
                connection.request("GET", f"/v1/tasks/{self._task.task}/results?from={first}&rows=changes")
                reply = connection.getresponse()
                while not self._stopped.is_set() and (line := reply.readline()).endswith(b"\n"):
                    if line.startswith(b'{"task"'):
                        self._results.append(view.after(json.loads(line)))
