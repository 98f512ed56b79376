"""How tasks give way when CPU is short, and come back."""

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
    """The swarm has no `max_rate`, so nothing else can prove a bound. A rounded median seldom moves."""
    first = min(_times(evidence, fallback(TOLERANT.name)), default=math.inf)
    results = _by_slide(evidence, TOLERANT.name)
    for result in held(evidence):
        if result.header["decided_at"] < first - evidence.clock_error_s:
            yield f"{result} is degraded before the controller decided so: {result.quality}"
        if not result.quality.get("cause", "").startswith("overload"):
            yield f"{result} gives another cause: {result.quality}"
        loads = evidence.swarm.truth.loads(result.slide, TOLERANT.window_s)
        if result.median and loads and _could_be_rounder(result.median, loads):
            yield f"{result} is degraded, and spares no work: a rounder median than {result.median} would do"
    pairs = [(results[each.slide - 1], each) for each in held(evidence) if each.slide - 1 in results]
    moves = sum(before.median != result.median for before, result in pairs)
    if 2 * moves > len(pairs):
        yield f"the fallback spares no work: the median moved in {moves} of {len(pairs)} degraded results"


def lowest_priority_gives_way_first(evidence: Evidence) -> Iterator[str]:
    """One slide may be out of order: that in which the lower task catches up."""
    steps = [one_replica(BACKGROUND.name), one_replica(TOLERANT.name), fallback(TOLERANT.name)]
    firsts = [min(_times(evidence, step), default=math.inf) for step in steps]
    if firsts != sorted(firsts):
        yield f"the steps came out of order: {dict(zip(steps, firsts, strict=True))}"
    lower = _by_slide(evidence, BACKGROUND.name)
    inverted = {each.slide for each in held(evidence) if each.slide in lower and lower[each.slide].as_declared}
    for slide in sorted(inverted):
        if slide - 1 in inverted:
            yield f"{TOLERANT.name} is still degraded at {slide}, with {BACKGROUND.name} exact and on time"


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


def _could_be_rounder(median: int, loads: list[int]) -> bool:
    """Whether an inexact median has fewer trailing zero bits than some value within half of the fallback's error."""
    middle, slack = (len(loads) - 1) // 2, int(len(loads) * (TOLERANT.fallback_error or 0) / 2)
    rounder = 2 * (median & -median)
    return median != loads[middle] and loads[middle + slack] // rounder * rounder >= loads[middle - slack]


def _by_slide(evidence: Evidence, task: str) -> dict[int, Result]:
    return {result.slide: result for result in evidence.results if result.task.name == task}


def _times(evidence: Evidence, action: str) -> list[float]:
    return sorted(each.at_ms / 1000 for each in evidence.all(Decision) if each.action.startswith(action))
