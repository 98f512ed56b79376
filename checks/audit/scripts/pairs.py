"""Has two nodes fail at once: every pair of a settled cluster, or some while it changes."""

import itertools
import signal
import time

from audit.faults import pairs
from audit.faults.processes import crash, names
from audit.faults.stage import Stage
from audit.job import CHECKED, STREAMS, manifest_of
from audit.load.bulk import SURETY
from audit.load.calls import call
from audit.plan import Plan
from audit.record import Promised, Restarted
from audit.rig.node import Node
from audit.rig.sandbox import shell

PATHS = ["nodes joined", "replica moves", "splits"]


def every_pair(stage: Stage, plan: Plan) -> None:
    """Each pair meets one kind of outage, and in four seeds in a row, every kind."""
    end = time.time() + plan.seconds
    turns = list(enumerate(itertools.combinations(stage.nodes, 2), start=plan.seed))
    for turn, pair in stage.random.sample(turns, len(turns)):
        pairs.await_margin(stage, 2)
        pairs.strike(stage, pairs.OUTAGES[turn % len(pairs.OUTAGES)], list(pair))
    _any_pairs_until(stage, end)


def amid_changes(stage: Stage, plan: Plan) -> None:
    end = time.time() + plan.seconds
    stage.recorder.add(Promised(PATHS))
    _survive(stage, 1)
    stage.inject(stop_beside_a_dead_node)
    _survive(stage, 2)
    pairs.strike(stage, pairs.emptied, _any_pair(stage))

    for change in (_split, _add_node):
        pairs.await_margin(stage, 2)
        change(stage, plan)
        stage.sleep(1, 5)
        pairs.strike(stage, pairs.emptied, _any_pair(stage))

    for injection in (crash_beside_a_dead_node, two_lost_for_good):
        pairs.await_margin(stage, 2)
        stage.inject(injection)
    pairs.await_margin(stage, 2)
    _any_pairs_until(stage, end)


def stop_beside_a_dead_node(stage: Stage) -> str:
    """Neighbours share partitions, and of three replicas only one is left meanwhile."""
    dead, node = stage.random.sample(stage.nodes[:3], 2)
    crash([dead])
    stage.hold(1, survivable=True)
    node.kill(signal.SIGTERM)
    return _restart(stage, node, dead)


def crash_beside_a_dead_node(stage: Stage) -> str:
    dead, node = pair = _any_pair(stage)
    crash(pair, lose_power=True)
    pairs.hold(stage, pair)
    return _restart(stage, node, dead)


def two_lost_for_good(stage: Stage) -> str:
    pair = _any_pair(stage)
    crash(pair)
    pairs.hold(stage, pair)
    shell(SURETY, "remove", _url_option(stage.others(*pair)), *(node.id for node in pair))
    return f"{names([stage.replace(node) for node in pair])} replace {names(pair)}"


def _any_pairs_until(stage: Stage, end: float) -> None:
    """The bulk load lasts this long, and gives its count only then."""
    while time.time() < end:
        pairs.await_margin(stage, 2)
        pairs.strike(stage, stage.random.choice(pairs.OUTAGES), _any_pair(stage))


def _restart(stage: Stage, node: Node, dead: Node) -> str:
    start = time.time()
    stage.start(node)
    stage.await_answer(node, serving=True)
    stage.recorder.add(Restarted(start, time.time(), node.url, dead.id))
    stage.hold(1, survivable=True)
    stage.start(dead)
    return f"{node.id} without {dead.id}"


def _survive(stage: Stage, nodes: int) -> None:
    def has_its_replicas() -> bool:
        streams = stage.clients.watchers[0].view.get("streams", [])
        return {len(part["replicas"]) for each in streams for part in each["partitions"]} == {2 * nodes + 1}

    shell(SURETY, "survive", _url_option(stage.nodes), str(nodes))
    stage.await_move(f"partitions have {2 * nodes + 1} replicas", has_its_replicas)
    pairs.await_margin(stage, nodes)


def _split(stage: Stage, plan: Plan) -> None:
    body = manifest_of({CHECKED: STREAMS[CHECKED] | {"partitions": 2 * plan.size + 4}}, [])
    url = stage.nodes[0].url
    stage.await_move("a split is asked for", lambda: call(url, "/v1/apply", 30, body, "application/json").status == 200)


def _add_node(stage: Stage, _: Plan) -> None:
    stage.spares.append(stage.new_node())
    stage.start(*stage.spares)
    stage.await_replicas(stage.spares[0])


def _any_pair(stage: Stage) -> list[Node]:
    first = stage.victim()
    return [first, stage.others(first)[0]]


def _url_option(nodes: list[Node]) -> str:
    return f"--url={','.join(node.url for node in nodes)}"
