"""A node joins and another leaves, with faults while their replicas move."""

import time
from collections.abc import Callable

from audit.faults.cuts import between, dropping
from audit.faults.processes import crash
from audit.faults.stage import Stage
from audit.record import Move
from audit.rig.node import Node
from audit.waiting import wait_until

MOVES_S = 300


def node_added_and_one_drained(stage: Stage) -> str:
    operator = stage.clients.operator
    if not operator:
        raise SystemExit("adding and draining nodes needs --wide")

    def holds_replicas(node: Node) -> bool:
        streams = operator.view().get("streams", [])
        return any(node.id in partition["replicas"] for stream in streams for partition in stream["partitions"])

    def is_removed(node: Node) -> bool:
        """It is refused until the others notice that the node has stopped."""
        return operator.order("DELETE", f"/v1/nodes/{node.id}", None, [200, 404, 409])[-1].status in (200, 404)

    with operator.draining:
        old, new = stage.victim(), stage.new_node()
        stage.start(new)
        if not _await(stage, f"{new.id} joins", lambda: operator.node_state(new.id) == "up"):
            return f"{new.id} never joined"
        stage.sleep(0, 10)
        operator.order("POST", f"/v1/nodes/{old.id}/drain", b"", [200])
        stage.sleep(1, 8)
        strike = _strike(stage, stage.random.choice([old, new, stage.others(old)[0]]), [*stage.nodes, new])
        _await(stage, f"{new.id} is given replicas", lambda: holds_replicas(new))
        _await(stage, f"{old.id} is drained", lambda: operator.node_state(old.id) == "drained")
        old.kill()
        old.disk.empty()
        stage.swap(old, new)
        _await(stage, f"{old.id} is removed", lambda: is_removed(old))
    return f"{new.id} for {old.id}, with {strike}"


def _await(stage: Stage, what: str, condition: Callable[[], bool]) -> bool:
    start = time.time()
    done = wait_until(condition, MOVES_S)
    stage.recorder.add(Move(start, time.time(), what, done))
    return done


def _strike(stage: Stage, node: Node, cluster: list[Node]) -> str:
    how = stage.random.choice(["kill", "power loss", "cut"])
    if how == "cut":
        with dropping(between([node], [other for other in cluster if other is not node])):
            stage.sleep(2, 6)
    else:
        crash([node], lose_power=how == "power loss")
        stage.start(node)
    return f"{how} of {node.id}"
