"""How tasks give way when CPU is short, and come back."""

import itertools
import math
from collections.abc import Iterator

from audit.checks.evidence import Evidence, Result
from audit.job import BACKGROUND, SWARM_TASKS, TOLERANT
from audit.record import Decision, Eased
from audit.waiting import CALM_SLIDES

# Four surveys, which a step waits for before it is undone or taken again. The wait doubles each time.
FIRST_WAIT_S = 8


def one_replica(task: str) -> str:
    return f"left {task} to one replica"


def fallback(task: str) -> str:
    return f"moved {task} to its fallback"


def held(evidence: Evidence) -> list[Result]:
    return [result for result in _by_slide(evidence, TOLERANT.name).values() if result.quality["degraded"]]


def only_a_declared_overload_degrades(evidence: Evidence) -> Iterator[str]:
    """The swarm has no `max_rate`, so nothing else can prove a bound. A held median is the one given just before."""
    first = min(_times(evidence, fallback(TOLERANT.name)), default=math.inf)
    results = _by_slide(evidence, TOLERANT.name)
    for result in held(evidence):
        if result.header["decided_at"] < first - evidence.clock_error_s:
            yield f"{result} is degraded before the controller decided so: {result.quality}"
        if not result.quality.get("cause", "").startswith("overload"):
            yield f"{result} gives another cause: {result.quality}"
        if (before := results.get(result.slide - 1)) and before.median != result.median:
            yield f"{result} is degraded, and spares no work: its median went from {before.median} to {result.median}"


def lowest_priority_gives_way_first(evidence: Evidence) -> Iterator[str]:
    """No result is degraded or late by overload unless every lower priority's is too, or was at the slide before."""
    steps = [one_replica(BACKGROUND.name), one_replica(TOLERANT.name), fallback(TOLERANT.name)]
    firsts = [min(_times(evidence, step), default=math.inf) for step in steps]
    if firsts != sorted(firsts):
        yield f"the steps came out of order: {dict(zip(steps, firsts, strict=True))}"
    for higher, lower in itertools.permutations(SWARM_TASKS.values(), 2):
        if lower.priority < higher.priority and higher.shape == lower.shape:
            lowers = _by_slide(evidence, lower.name)
            for slide, result in _by_slide(evidence, higher.name).items():
                gave_way = not result.as_declared and result.quality.get("cause", "").startswith("overload")
                if gave_way and all(each in lowers and lowers[each].as_declared for each in (slide - 1, slide)):
                    yield f"{result} gave way, though {lower.name} had not: {result.quality}"


def nothing_flaps(evidence: Evidence) -> Iterator[str]:
    """A step may be taken again, but no more often than waits that double allow."""
    for step in [*map(one_replica, SWARM_TASKS), fallback(TOLERANT.name)]:
        times = _times(evidence, step)
        for repeats, at in enumerate(times):
            if at - times[0] < FIRST_WAIT_S * (2**repeats - 1) - evidence.clock_error_s:
                yield f"{step} {repeats + 1} times in {at - times[0]:.0f} s, from {times[0]:.3f}"


def all_return_to_exact(evidence: Evidence) -> Iterator[str]:
    eased = min((each.at for each in evidence.all(Eased)), default=math.inf)
    if not any(at > eased for at in _times(evidence, "ended the overload")):
        yield "the overload was never ended"
    tasks = [_by_slide(evidence, name) for name in SWARM_TASKS]
    last_held = max((result.slide for result in held(evidence)), default=0)
    calm = {slide for slide in tasks[0] if all(slide in task and task[slide].as_declared for task in tasks)}
    if not any(calm.issuperset(range(slide, slide + CALM_SLIDES)) for slide in calm if slide > max(eased, last_held)):
        yield f"the tasks were never again exact and on time for {CALM_SLIDES} slides"


def _by_slide(evidence: Evidence, task: str) -> dict[int, Result]:
    return {result.slide: result for result in evidence.results if result.task.name == task}


def _times(evidence: Evidence, action: str) -> list[float]:
    return sorted(each.at_ms / 1000 for each in evidence.all(Decision) if each.action.startswith(action))
