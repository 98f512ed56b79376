"""Crashes, power loss, pauses and wrong clocks."""

import signal
import time

from audit.faults.stage import Stage
from audit.rig.node import Node

HOUR_S = 3600


def names(nodes: list[Node]) -> str:
    return " ".join(node.id for node in nodes)


def crash(nodes: list[Node], lose_power: bool = False) -> None:
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for node in nodes:
        if lose_power:
            node.disk.cut_power()
        node.kill()
        if lose_power:
            node.disk.restore_power()


def _crash_one(stage: Stage, lose_power: bool) -> str:
    node = stage.victim()
    crash([node], lose_power)
    if stage.random.random() < 0.6:
        stage.hold(stage.random.uniform(0, 5), survivable=True)
    stage.start(node)
    return node.id


def _crash_all(stage: Stage, lose_power: bool) -> str:
    crash(stage.nodes, lose_power)
    for node in stage.others():
        stage.sleep(0, 1)
        stage.start(node)
    return names(stage.nodes)


def kill(stage: Stage) -> str:
    return _crash_one(stage, lose_power=False)


def kill_all(stage: Stage) -> str:
    return _crash_all(stage, lose_power=False)


def power_loss(stage: Stage) -> str:
    return _crash_one(stage, lose_power=True)


def power_loss_all(stage: Stage) -> str:
    return _crash_all(stage, lose_power=True)


def kill_majority(stage: Stage) -> str:
    majority = stage.others()[: len(stage.nodes) // 2 + 1]
    crash(majority)
    stage.hold(4, survivable=False, cut_off=stage.others(*majority))
    stage.start(*majority)
    return names(majority)


def _pause(stage: Stage, seconds: float) -> str:
    node = stage.victim()
    node.signal(signal.SIGSTOP)
    stage.hold(seconds, survivable=seconds > 3)
    node.signal(signal.SIGCONT)
    return f"{node.id} for {seconds:.1f} s"


def pause(stage: Stage) -> str:
    return _pause(stage, 0.1 * 100 ** stage.random.random())


def pause_briefly(stage: Stage) -> str:
    return _pause(stage, 2)


def pause_long(stage: Stage) -> str:
    return _pause(stage, stage.random.uniform(60, 75))


def pause_all(stage: Stage) -> str:
    seconds = stage.random.uniform(0.5, 6)
    for node in stage.nodes:
        node.signal(signal.SIGSTOP)
    time.sleep(seconds)
    for node in stage.others():
        node.signal(signal.SIGCONT)
    return f"for {seconds:.1f} s"


def _skew(stage: Stage, node: Node) -> str:
    """The clock is wrong from the node's start, or jumps once it serves."""
    offset_s = stage.random.choice([HOUR_S, -HOUR_S])
    jumps = stage.random.random() < 0.5
    node.kill()
    node.offset_clock(0 if jumps else offset_s)
    node.start(stage.nodes, movable_clock=True)
    stage.await_answer(node, serving=True)
    node.offset_clock(offset_s)
    stage.hold(4, survivable=True)
    return f"{node.id} {'jumps' if jumps else 'starts'} {offset_s:+} s"


def wrong_clock(stage: Stage) -> str:
    node = stage.victim()
    detail = _skew(stage, node)
    node.offset_clock(0)
    return detail


def wrong_clock_and_kill(stage: Stage) -> str:
    """Of three nodes, this leaves one right clock against one wrong one."""
    node = stage.victim()
    detail = _skew(stage, node)
    killed = stage.others(node)[: stage.random.choice([1, 2])]
    crash(killed)
    for other in killed:
        time.sleep(5)
        stage.start(other)
    stage.await_answer(killed[-1], serving=True)
    node.offset_clock(0)
    return f"{detail}, then kill of {names(killed)}"
