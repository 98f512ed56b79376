"""A node joins and another leaves, with faults while their replicas move."""

from audit.faults.cuts import between, dropping
from audit.faults.processes import crash
from audit.faults.stage import Stage
from audit.rig.node import Node


def node_added_and_one_drained(stage: Stage) -> str:
    operator = stage.clients.operator
    if not operator:
        raise SystemExit("adding and draining nodes needs --wide")

    def is_removed(node: Node) -> bool:
        """It is refused until the others notice that the node has stopped."""
        return operator.order("DELETE", f"/v1/nodes/{node.id}", None, [200, 404, 409])[-1].status in (200, 404)

    with operator.draining:
        old, new = stage.victim(), stage.new_node()
        stage.start(new)
        if not stage.await_move(f"{new.id} joins", lambda: operator.node_state(new.id) == "up"):
            return f"{new.id} never joined"
        stage.sleep(0, 10)
        operator.order("POST", f"/v1/nodes/{old.id}/drain", b"", [200])
        stage.sleep(1, 8)
        strike = _strike(stage, stage.random.choice([old, new, stage.others(old)[0]]), [*stage.nodes, new])
        stage.await_replicas(new)
        stage.await_move(f"{old.id} is drained", lambda: operator.node_state(old.id) == "drained")
        old.kill()
        old.disk.empty()
        stage.swap(old, new)
        stage.await_move(f"{old.id} is removed", lambda: is_removed(old))
    return f"{new.id} for {old.id}, with {strike}"


def _strike(stage: Stage, node: Node, cluster: list[Node]) -> str:
    how = stage.random.choice(["kill", "power loss", "cut"])
    if how == "cut":
        with dropping(between([node], [other for other in cluster if other is not node])):
            stage.sleep(2, 6)
    else:
        crash([node], lose_power=how == "power loss")
        stage.start(node)
    return f"{how} of {node.id}"
