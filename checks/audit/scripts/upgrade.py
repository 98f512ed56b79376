"""Moves a cluster from an older build to this one, with faults before and after."""

import itertools
import time
from signal import Signals

from audit.faults.schedule import schedule
from audit.faults.stage import Stage
from audit.load.bulk import SURETY
from audit.plan import Plan
from audit.rig.sandbox import shell
from audit.scripts import faults

# None of these changes which nodes there are, or takes long.
KINDS = ["kill", "power_loss", "pause", "cut", "empty_disk"]


def one_at_a_time(stage: Stage, plan: Plan) -> None:
    """Forward, back, forward and finalize. A fault follows each step, so each build must refill the other."""
    end = _age(stage, plan)
    urls = f"--url={','.join(stage.clients.urls)}"

    def upgrade_one(stage: Stage) -> str:
        return _restart_one_on(stage, SURETY)

    def roll_back_one(stage: Stage) -> str:
        return _restart_one_on(stage, plan.old_launcher)

    injections = schedule(plan.seed + 1, plan.size, plan.kinds)
    for step in (upgrade_one, roll_back_one, upgrade_one):
        for injection in itertools.islice(injections, plan.size):
            shell(SURETY, "status", "--wait", urls)
            stage.inject(step)
            stage.inject(injection)
    shell(SURETY, "upgrade", "finalize", urls)
    for injection in itertools.islice(injections, plan.size):
        stage.inject(injection)
    faults.until(stage, plan, end)


def all_at_once(stage: Stage, plan: Plan) -> None:
    end = _age(stage, plan)
    stage.inject(upgrade_all)
    faults.until(stage, plan, end)


def _restart_one_on(stage: Stage, launcher: str) -> str:
    node = next(node for node in stage.others() if node.launcher != launcher)
    node.kill(Signals.SIGTERM)
    node.launcher = launcher
    stage.start(node)
    stage.hold(0, survivable=True)
    return node.id


def upgrade_all(stage: Stage) -> str:
    for node in stage.nodes:
        node.kill(Signals.SIGTERM)
        node.launcher = SURETY
    stage.start(*stage.nodes)
    return "after a full stop"


def _age(stage: Stage, plan: Plan) -> float:
    """Gives the old build two fifths of the run, to write files of every kind. Returns the run's end."""
    start = time.time()
    faults.until(stage, plan, start + plan.seconds * 0.4)
    return start + plan.seconds
