"""Overloads three nodes until a task holds its median, injects faults meanwhile, adds a node and eases off."""

import contextlib
import os
import threading
import time
from collections.abc import Iterator

from audit.faults import cuts, processes
from audit.faults.stage import Stage
from audit.job import LATENESS_S, SWARM_TASKS, TOLERANT
from audit.load.fleet import CALM_SWARM, LARGEST_SWARM, Swarm
from audit.plan import Plan
from audit.record import Eased, Fault, Promised
from audit.waiting import CALM_SLIDES

PATHS = ["held", "held in a fault", "delayed by overload", "left to one replica", "replica moves"]
INJECTIONS = [processes.pause_briefly, processes.kill, processes.power_loss, cuts.cut]
MOST_ROUNDS = 3
FIRST_SWARM = 3000
STEP_S = 2
GROWTH = 1.1
# How far past its close the tolerant task's newest result is kept.
LEAST_LAG_S, MOST_LAG_S = 2.5, 8


def play(stage: Stage, plan: Plan) -> None:
    assert stage.clients.swarm
    stage.recorder.add(Promised(PATHS))
    with _pressure(stage, stage.clients.swarm, plan.seed):
        _inject_while_held(stage)
        joined = time.time()
        stage.spares.append(stage.new_node())
        stage.start(*stage.spares)
        stage.expect("a move to the new node", lambda: stage.clients.decisions.made(joined, "began to move"))
    eased = time.time()
    stage.recorder.add(Eased(eased))
    stage.expect("calm", lambda: stage.clients.decisions.made(eased, "ended the overload") and _calm(stage))
    stage.recover()


@contextlib.contextmanager
def _pressure(stage: Stage, swarm: Swarm, seed: int) -> Iterator[None]:
    """Keeps the load at just too much for the tolerant task, however fast and busy the machine is.

    The two workers of each node that serves share a core meanwhile, so that they have a second one to catch up with.
    """
    cores = sorted(os.sched_getaffinity(0))
    over = threading.Event()

    def press() -> None:
        swarm.size = FIRST_SWARM
        while not over.wait(STEP_S):
            for slot, (node, watcher) in enumerate(zip(stage.nodes, stage.clients.watchers, strict=True)):
                if watcher.latest.status == 200:
                    node.confine_workers({cores[(seed * len(stage.nodes) + slot) % len(cores)]})
            lag_s = time.time() - LATENESS_S - max(stage.clients.labels(TOLERANT.name))
            growth = GROWTH if lag_s < LEAST_LAG_S else GROWTH**-0.5 if lag_s > MOST_LAG_S else 1
            swarm.size = max(CALM_SWARM, min(int(swarm.size * growth), LARGEST_SWARM))

    presser = threading.Thread(target=press, daemon=True)
    presser.start()
    try:
        yield
    finally:
        over.set()
        presser.join()
        swarm.size = CALM_SWARM
        for node in stage.nodes:
            node.confine_workers(set(cores))


def _inject_while_held(stage: Stage) -> None:
    """Each kind once, and then more until a slide that closed during one was held."""
    faults: list[Fault] = []
    for injection in stage.random.sample(INJECTIONS, len(INJECTIONS)) * MOST_ROUNDS:
        if not _await_held(stage):
            return
        closes = [slide + LATENESS_S for slide in _held(stage)]
        if len(faults) >= len(INJECTIONS) and any(each.start < at < each.end for each in faults for at in closes):
            return
        faults.append(stage.inject(injection))


def _await_held(stage: Stage) -> bool:
    before = _held(stage)
    return stage.expect("a held median", lambda: _held(stage) > before)


def _held(stage: Stage) -> set[int]:
    return {slide for slide, label in stage.clients.labels(TOLERANT.name).items() if label["degraded"]}


def _calm(stage: Stage) -> bool:
    tasks = [stage.clients.labels(name) for name in SWARM_TASKS]
    newest = min(max(labels) for labels in tasks)
    recent = [labels.get(newest - age) for labels in tasks for age in range(CALM_SLIDES)]
    return all(label and not label["degraded"] and not label["delayed"] for label in recent)
