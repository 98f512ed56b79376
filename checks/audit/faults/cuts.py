"""Faults between nodes. Clients still reach every node, so one that should be silent is heard if it is not."""

import contextlib
from collections.abc import Iterator

from audit.faults.processes import names
from audit.faults.stage import Stage
from audit.rig.node import Node

Links = dict[Node, list[Node]]
"""For each node, those that it cannot hear."""


def between(these: list[Node], those: list[Node]) -> Links:
    return dict.fromkeys(these, those) | dict.fromkeys(those, these)


def drop(links: Links, percent: int = 100) -> None:
    for node, unheard in links.items():
        node.host.drop_from((other.host.address for other in unheard), percent)


@contextlib.contextmanager
def dropping(links: Links, percent: int = 100) -> Iterator[None]:
    drop(links, percent)
    yield
    for node in links:
        node.host.heal()


def _hold_cut(stage: Stage, links: Links, cut_off: list[Node], survivable: bool = True) -> None:
    with dropping(links):
        stage.hold(stage.random.uniform(3, 8), survivable, cut_off)


def cut(stage: Stage) -> str:
    node = stage.victim()
    _hold_cut(stage, between([node], stage.others(node)), [node])
    return node.id


def cut_one_way(stage: Stage) -> str:
    node = stage.victim()
    deaf = stage.random.random() < 0.5
    _hold_cut(stage, {node: stage.others(node)} if deaf else {other: [node] for other in stage.others(node)}, [node])
    return f"{node.id} cannot {'hear' if deaf else 'be heard'}"


def cut_bridged(stage: Stage) -> str:
    """Two nodes lose each other, and both still reach the rest."""
    node = stage.victim()
    other = stage.others(node)[0]
    _hold_cut(stage, between([node], [other]), [])
    return f"{node.id} from {other.id}"


def cut_all(stage: Stage) -> str:
    _hold_cut(stage, {node: stage.others(node) for node in stage.nodes}, stage.nodes, survivable=False)
    return "every node alone"


def cut_two(stage: Stage) -> str:
    """Of five nodes. Partitions with two copies on the small side stop, so tasks degrade or wait."""
    pair = stage.others()[:2]
    _hold_cut(stage, between(pair, stage.others(*pair)), pair, survivable=False)
    return names(pair)


def cut_flapping(stage: Stage) -> str:
    for _ in range(6):
        node = stage.victim()
        with dropping(between([node], stage.others(node))):
            stage.sleep(0.1, 1.2)
        stage.sleep(0, 0.5)
    return "six short cuts"


def packet_loss(stage: Stage) -> str:
    percent = stage.random.choice([1, 5, 15, 30])
    node = stage.victim()
    everywhere = stage.random.random() < 0.5
    links = {each: stage.others(each) for each in stage.nodes} if everywhere else between([node], stage.others(node))
    with dropping(links, percent):
        stage.hold(6, survivable=not everywhere or percent <= 5)
    return f"{percent}% at {'every node' if everywhere else node.id}"
