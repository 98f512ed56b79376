"""What a fault has to work with: the nodes, the clients, and ways to hold a fault and wait for recovery."""

import random
import signal
import time
from collections.abc import Callable, Iterable

from audit.load.clients import Clients
from audit.load.watcher import newest_view
from audit.record import CutOff, Exit, Fault, Move, Recovery, Survivable
from audit.rig.node import Node
from audit.waiting import PATIENCE_S, SCRIPT_PATIENCE_S, wait_until


class StuckError(Exception):
    """The record says what is wrong, and further faults would only hide it."""


class Stage:
    def __init__(self, nodes: list[Node], clients: Clients, seed: int, java_options: str) -> None:
        self.nodes = nodes
        self.clients = clients
        self.recorder = clients.recorder
        self.random = random.Random(seed)
        # Damage may lie unread for long, so it is all done to one slot: there is always a good copy.
        self.damaged_slot = self.random.randrange(len(nodes))
        self.kinds_damaged: list[str] = []
        self.excused: set[Node] = set()
        self.spares: list[Node] = []  # They have joined, and no client uses them.
        self._java_options = java_options
        self._numbers_used = len(nodes)

    def inject(self, injection: Callable[["Stage"], str]) -> Fault:
        """Raises `StuckError` unless the cluster recovers afterwards."""
        self.sleep(0, 1)
        start = time.time()
        print(f"{time.strftime('%T', time.gmtime())} {injection.__name__}", end=" ", flush=True)
        detail = injection(self)
        print(detail, flush=True)
        fault = Fault(start, time.time(), injection.__name__, detail)
        self.recorder.add(fault)
        self.recover()
        return fault

    def expect(self, what: str, condition: Callable[[], bool]) -> bool:
        """Only logs the outcome. It is for the checks to miss a state that never came."""
        came = wait_until(condition, SCRIPT_PATIENCE_S)
        print(f"{time.strftime('%T', time.gmtime())} {what} {'came' if came else 'NEVER CAME'}", flush=True)
        return came

    def await_move(self, what: str, condition: Callable[[], bool]) -> bool:
        start = time.time()
        done = wait_until(condition, SCRIPT_PATIENCE_S)
        self.recorder.add(Move(start, time.time(), what, done))
        return done

    def await_replicas(self, node: Node) -> None:
        def holds_one() -> bool:
            streams = newest_view(self.clients.watchers).get("streams", [])
            return any(node.id in partition["replicas"] for stream in streams for partition in stream["partitions"])

        self.await_move(f"{node.id} is given replicas", holds_one)

    def victim(self) -> Node:
        """Any node, but the controller more often than its share."""
        anyone = self.random.choice(self.nodes)
        controller = self.clients.watchers[0].view.get("controller") if self.random.random() < 0.3 else None
        return next((node for node in self.nodes if node.id == controller), anyone)

    def others(self, *nodes: Node) -> list[Node]:
        others = [node for node in self.nodes if node not in nodes]
        return self.random.sample(others, len(others))

    def start(self, *nodes: Node) -> None:
        for node in nodes:
            node.start(self.nodes)

    def replace(self, lost: Node) -> Node:
        node = self.new_node()
        self.swap(lost, node)
        self.start(node)
        return node

    def new_node(self, zone: str = "") -> Node:
        self._numbers_used += 1
        return Node(self._numbers_used, self.clients.out, self._java_options, zone=zone)

    def swap(self, old: Node, new: Node) -> None:
        slot = self.nodes.index(old)
        self.nodes[slot] = new
        self.clients.urls[slot] = new.url

    def sleep(self, least_s: float, most_s: float) -> None:
        time.sleep(self.random.uniform(least_s, most_s))

    def await_answer(self, node: Node, serving: bool = False) -> None:
        watcher, since = self.clients.watchers[self.nodes.index(node)], time.time()
        wanted = (200,) if serving else (200, 503)
        wait_until(lambda: node.has_exited() or (watcher.latest.sent > since and watcher.latest.status in wanted))

    def hold(self, seconds: float, survivable: bool, cut_off: Iterable[Node] = ()) -> None:
        """Keeps a fault for this long. One that is survivable is kept until results show that it was survived."""
        start = time.time()
        time.sleep(seconds)
        if survivable:
            wait_until(lambda: not self.clients.tasks_before(start + 1), 45)
            if self.clients.swarm:  # Overloaded workers can give results, and yet take many seconds over a send.
                wait_until(lambda: self.clients.answered(start), 45)
            self.recorder.add(Survivable(start, time.time()))
        for node in cut_off:
            self.recorder.add(CutOff(start, time.time(), node.url))

    def recover(self) -> None:
        """Waits for health. Like a supervisor, it restarts a node that exits."""
        start = time.time()

        def healthy() -> bool:
            for node in self.nodes + self.spares:
                if node.has_exited():
                    self._revive(node)
                    return False
            return not self.clients.complaints(start)

        recovered = wait_until(healthy, SCRIPT_PATIENCE_S if self.clients.swarm else PATIENCE_S)
        self.recorder.add(Recovery(start, time.time(), "" if recovered else self.clients.complaints(start)))
        self.excused.clear()
        if not recovered:
            self._keep_evidence()
            raise StuckError

    def _revive(self, node: Node) -> None:
        log = node.log.read_text(errors="replace").rpartition("AUDIT start")[2]
        last_words = log[log.rfind(" ERROR ") :][:1000] if " ERROR " in log else log[-1000:]
        self.recorder.add(
            Exit(node.id, time.time(), node in self.excused, f"status {node.exit_status()}: {last_words}")
        )
        self.start(node)

    def _keep_evidence(self) -> None:
        for node, watcher in zip(self.nodes, self.clients.watchers, strict=True):
            node.log.with_suffix(".status").write_text(repr(watcher.view))
            node.signal(signal.SIGQUIT)  # The JVM prints its threads to the log.
