"""That a paused node is not waited for."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from audit.checks.evidence import Evidence
from audit.job import LATENESS_S
from audit.record import Straggler
from audit.waiting import CALM_SLIDES

# Each is due 1 s after its close, so a wait for a pause of 2 s shows in a label.
EXACT_TASKS = ["ledger", "outliers", "outliers_lenient", "median_long"]

Labels = Callable[[str], Mapping[int, Mapping[str, Any]]]
"""Given a task, the `quality` and `decided_at` of each slide."""


def went_unnoticed(pause: Straggler, labels: Labels) -> bool:
    """Whether every slide that closed in the pause was exact and on time."""
    slides = range(math.ceil(pause.start) - LATENESS_S, math.ceil(pause.end) - LATENESS_S)
    return _as_declared(slides, labels)


def keeps_up(labels: Labels) -> bool:
    """Whether the latest results were exact and on time."""
    newest = min(max(labels(task), default=0) for task in EXACT_TASKS)
    return _as_declared(range(newest - CALM_SLIDES + 1, newest + 1), labels)


def _as_declared(slides: range, labels: Labels) -> bool:
    given = [by_slide.get(slide) for by_slide in map(labels, EXACT_TASKS) for slide in slides]
    return all(label and label["level"] == "exact" and not label["delayed"] for label in given)


def labels_in(evidence: Evidence) -> Labels:
    labels: dict[str, dict[int, dict[str, Any]]] = defaultdict(dict)
    for result in evidence.results:
        labels[result.task.name][result.slide] = result.quality | {"decided_at": result.header["decided_at"]}
    return labels.__getitem__


def outcomes(evidence: Evidence) -> list[tuple[Straggler, bool]]:
    labels = labels_in(evidence)
    return [(pause, went_unnoticed(pause, labels)) for pause in evidence.all(Straggler)]


def no_straggler_is_waited_for(evidence: Evidence) -> Iterator[str]:
    """A busy machine can make any result late, so a node is paused again. One that is waited for fails every time."""
    pauses = outcomes(evidence)
    for node in sorted({pause.node for pause, _ in pauses} - {pause.node for pause, unnoticed in pauses if unnoticed}):
        yield f"results were late or inexact in each of {[pause for pause, _ in pauses if pause.node == node]}"
