"""Changes the catalog just as links are cut. Then it takes the whole cluster through a long outage."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from audit.faults.cuts import between, dropping
from audit.faults.processes import names
from audit.faults.stage import Stage
from audit.job import PROBED_STREAM, Task, manifest_of
from audit.load.calls import read_results
from audit.load.orders import changed_from, order
from audit.load.probes import probing
from audit.load.watcher import newest_view
from audit.plan import Plan
from audit.record import Exists, Ledger, Lowered, Order, Promised
from audit.rig.node import Node
from audit.scripts import outage

PATHS = ["probes of what was deleted", "probes over a lowered rate", "messages kept"]
CONTROL_NODES = 3
CUT_S = 7
# The probes send about 250 readings a second.
LOOSE_RATE, TIGHT_RATE = 50_000, 20

_numbers = itertools.count(1)


def play(stage: Stage, _: Plan) -> None:
    stage.recorder.add(Promised(PATHS))
    for injection in stage.random.sample([changes_in_a_split, changes_over_a_bridge, changes_in_a_partial_cut], 3):
        stage.inject(injection)
    outage.play(stage)


def changes_in_a_split(stage: Stage) -> str:
    """Two control nodes can still commit for a moment, while the other three nodes go on saving."""
    controller, second, *rest = _by_role(stage)
    return _Changes(stage).during_cut([controller, second], rest)


def changes_over_a_bridge(stage: Stage) -> str:
    """Both sides have a majority, through the third control node."""
    controller, second, _, *outer = _by_role(stage)
    return _Changes(stage).during_cut([controller, second], outer)


def changes_in_a_partial_cut(stage: Stage) -> str:
    controller, *_, last = _by_role(stage)
    return _Changes(stage).during_cut([controller], [last])


def _by_role(stage: Stage) -> list[Node]:
    """The controller, the rest of the control group, which is on the first nodes, and then the others."""
    controller = newest_view(stage.clients.watchers).get("controller")
    control = stage.random.sample(stage.nodes[:CONTROL_NODES], CONTROL_NODES)
    return sorted(control, key=lambda node: node.id != controller) + stage.nodes[CONTROL_NODES:]


class _Changes:
    """One stream is deleted and created again, another gets a lower `max_rate`, and a third and a task are deleted."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._urls = stage.clients.urls
        attempts: list[Order] = []
        while len(attempts) != 1:  # An unanswered apply may take effect later, so its names are given up.
            number = next(_numbers)
            self._again, self._limited = f"again{number}", f"limited{number}"
            self._dropped, self._doomed = f"dropped{number}", f"doomed{number}"
            streams = dict.fromkeys([self._again, self._dropped], PROBED_STREAM)
            streams[self._limited] = PROBED_STREAM | {"max_rate": LOOSE_RATE}
            tasks = [_ledger(self._limited), Task(self._doomed, self._limited, "ledger", 1)]
            attempts = self._apply(manifest_of(streams, tasks))
        self._created = attempts[0].received
        read_results(self._urls[0], self._doomed, "from=0&limit=1")

    def during_cut(self, inner: list[Node], outer: list[Node]) -> str:
        stage = self._stage
        with probing(self._urls, stage.recorder, [self._again, self._limited, self._dropped], [self._doomed]):
            stage.sleep(1, 2)
            self._urls = [node.url for node in inner]
            with ThreadPoolExecutor(4) as pool, dropping(between(inner, outer)):
                stage.sleep(0, 0.2)
                recreating, lowering = pool.submit(self._recreate), pool.submit(self._lower)
                doomed = {self._dropped: "streams", self._doomed: "tasks"}
                deleting = {name: pool.submit(self._delete, kind, name) for name, kind in doomed.items()}
                time.sleep(CUT_S)
            deleted, again = recreating.result()
            lowered = lowering.result()
            time.sleep(max(0, lowered.from_slide - time.time()) + 3)
        stage.recorder.add(Exists(again, time.time(), self._again, there=True))
        for name, answered in deleting.items():
            stage.recorder.add(Exists(answered.result(), time.time(), name, there=False))
        self._close(self._again, deleted)
        self._close(self._limited, self._created)
        return f"{names(inner)} from {names(outer)}"

    def _recreate(self) -> tuple[float, float]:
        """Returns when the deletion was answered, and when the creation was."""
        deleted = self._delete("streams", self._again)
        attempts = self._apply(manifest_of({self._again: PROBED_STREAM}, [_ledger(self._again)]))
        return deleted, attempts[-1].received

    def _lower(self) -> Lowered:
        attempts = self._apply(manifest_of({self._limited: PROBED_STREAM | {"max_rate": TIGHT_RATE}}, []))
        last = attempts[-1]
        lowered = Lowered(attempts[0].sent, last.received, self._limited, TIGHT_RATE, changed_from(last, "streams"))
        self._stage.recorder.add(lowered)
        return lowered

    def _close(self, stream: str, since: float) -> None:
        task, until = _ledger(stream).name, int(time.time()) + 1
        reply = read_results(self._stage.random.choice(self._stage.nodes).url, task, f"from=0&until={until}")
        self._stage.recorder.add(Ledger(**vars(reply), name=stream, since=since, until=until))
        self._delete("tasks", task)
        self._delete("streams", stream)

    def _apply(self, manifest: bytes) -> list[Order]:
        return order(self._urls, self._stage.recorder, "POST", "/v1/apply", manifest, [200])

    def _delete(self, kind: str, name: str) -> float:
        return order(self._urls, self._stage.recorder, "DELETE", f"/v1/{kind}/{name}", None, [200, 404])[-1].received


def _ledger(stream: str) -> Task:
    return Task(f"{stream}_ledger", stream, "ledger", 1)
