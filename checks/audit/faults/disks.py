"""Disks that are emptied, old, lost, damaged, full or stuck."""

import re
import signal
import threading
import time
from collections import defaultdict
from pathlib import Path

from audit.faults.cuts import between, dropping
from audit.faults.processes import crash
from audit.faults.stage import Stage
from audit.load.bulk import SURETY
from audit.record import OldDisk
from audit.rig.node import Node
from audit.rig.sandbox import shell


def empty_disk(stage: Stage) -> str:
    node = stage.victim()
    node.kill()
    node.disk.empty()
    stage.start(node)
    return node.id


def _back_up(node: Node) -> None:
    node.signal(signal.SIGSTOP)
    time.sleep(0.1)
    node.disk.back_up()
    node.signal(signal.SIGCONT)


def old_disk(stage: Stage) -> str:
    node = stage.victim()
    _back_up(node)
    stage.sleep(3, 8)
    node.kill()
    node.disk.restore()
    stage.start(node)
    return node.id


def old_disk_peer_down(stage: Stage) -> str:
    """Of three nodes. Two save readings without the third; one forgets them and the other is down."""
    forgetful, absent, behind = stage.others()
    _back_up(forgetful)
    stage.await_answer(forgetful, serving=True)
    with dropping(between([behind], [forgetful, absent])):
        stage.hold(3, survivable=True, cut_off=[behind])
        crash([forgetful, absent])
    forgetful.disk.restore()
    stage.start(forgetful)
    stage.await_answer(forgetful)
    start = time.time()
    time.sleep(10)
    stage.recorder.add(OldDisk(start, time.time(), forgetful.url, absent.id))
    stage.start(absent)
    return f"{forgetful.id} is old, {absent.id} is down"


def machine_lost(stage: Stage) -> str:
    lost = stage.victim()
    lost.kill()
    lost.disk.empty()
    stage.hold(1, survivable=True)
    shell(SURETY, "remove", f"--url={','.join(node.url for node in stage.others(lost))}", lost.id)
    return f"{stage.replace(lost).id} replaces {lost.id}"


def corruption(stage: Stage) -> str:
    """Damages every file of one kind. Files whose paths differ only in their numbers are of a kind."""
    node = stage.nodes[stage.damaged_slot]
    node.kill()
    kinds: dict[str, list[Path]] = defaultdict(list)
    for file in sorted(node.disk.data.rglob("*")):
        if file.is_file() and file.stat().st_size and file.name != ".lock":
            kinds[re.sub(r"[-_]?\d+", "", str(file.relative_to(node.disk.data)))].append(file)
    kind = min(stage.random.sample(sorted(kinds), len(kinds)), key=stage.kinds_damaged.count)
    stage.kinds_damaged.append(kind)
    how = stage.random.choice(["flip", "flip", "zero", "truncate"])
    for file in kinds[kind]:
        content = bytearray(file.read_bytes())
        at = stage.random.randrange(len(content))
        if how == "flip":
            content[at] ^= 1 << stage.random.randrange(8)
        elif how == "zero":
            content[at : at + 4096] = bytes(len(content[at : at + 4096]))
        else:
            del content[at:]
        file.write_bytes(content)
    stage.start(node)
    return f"{node.id} {how} {kind}"


def full_disk(stage: Stage) -> str:
    node = stage.victim()
    stage.excused.add(node)
    done = threading.Event()

    def keep_full() -> None:
        while not done.wait(0.05):
            node.disk.fill()

    filler = threading.Thread(target=keep_full, daemon=True)
    filler.start()
    stage.hold(6, survivable=True)
    done.set()
    filler.join()
    node.disk.make_room()
    return node.id


def hung_disk(stage: Stage) -> str:
    node = stage.victim()
    with node.disk.frozen():
        stage.hold(stage.random.uniform(3, 15), survivable=True)
    return node.id


def slow_disk(stage: Stage) -> str:
    node = stage.victim()
    for _ in range(15):
        with node.disk.frozen():
            stage.sleep(0.1, 0.6)
        time.sleep(0.03)
    return node.id


def fault_in_recovery(stage: Stage) -> str:
    """Strikes again while a node is starting or being refilled. Only one disk is ever emptied."""
    node = stage.victim()
    emptied = stage.random.random() < 0.6
    node.kill()
    if emptied:
        node.disk.empty()
    stage.sleep(0, 3)
    stage.start(node)
    stage.await_answer(node)
    stage.sleep(0, 1.5)
    target = stage.random.choice([node, stage.others(node)[0]])
    second = stage.random.choice(["kill", "power loss", "cut"])
    if second == "cut":
        with dropping(between([target], stage.others(target))):
            stage.sleep(1, 4)
    else:
        crash([target], lose_power=second == "power loss")
        stage.start(target)
    return f"{node.id} {'emptied' if emptied else 'killed'}, then {second} of {target.id}"
