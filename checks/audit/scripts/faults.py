"""Injects faults until the time is up."""

import time

from audit.faults.schedule import schedule
from audit.faults.stage import Stage
from audit.plan import Plan


def play(stage: Stage, plan: Plan) -> None:
    until(stage, plan, time.time() + plan.seconds)


def until(stage: Stage, plan: Plan, end: float) -> None:
    for injection in schedule(plan.seed, plan.size, plan.kinds):
        if time.time() > end:
            return
        stage.inject(injection)
