"""Verdicts and results under a manual clock, which leave no room for timing."""

from bisect import bisect_right
from collections.abc import Iterator

from audit.checks import verdicts
from audit.checks.evidence import ACKNOWLEDGED, Evidence, results_in
from audit.checks.queries import untruths
from audit.job import LATENESS_S, REPLAY, REPLAY_TASKS
from audit.record import Advanced, Replayed
from audit.shapes import SHAPES


def manual_clock_decides_every_verdict(evidence: Evidence) -> Iterator[str]:
    """Once an advance is confirmed, every partition judges by it. The clock stands still during a send."""
    replay = Evidence(evidence.events, stream=REPLAY)
    advances = evidence.all(Advanced)
    yield from verdicts.every_reading_gets_a_certain_verdict(replay)
    yield from verdicts.duplicates_and_conflicts_have_a_cause(replay)
    for answer in replay.answers:
        now = advances[bisect_right(advances, answer.send.sent, key=lambda advance: advance.at) - 1].now
        if answer.verdict not in (("late",) if answer.reading.slide + LATENESS_S <= now else ACKNOWLEDGED):
            yield f"with the clock at {now}: {answer}"


def replayed_results_are_exact(evidence: Evidence) -> Iterator[str]:
    """Every window that has rows, however long ago the clock passed it, and none is delayed."""
    truth = Evidence(evidence.events, stream=REPLAY).truth
    for each in evidence.all(Replayed):
        task = REPLAY_TASKS[each.task]
        if (results := results_in(each, task, "all")) is None:
            yield f"{each.task} at {each.url} gave {each.status} {each.body[-300:]}"
            continue
        ends = sorted({slide + age for slide in truth.counts() for age in range(task.window_s)})
        owed = [end for end in ends if any(SHAPES[task.shape].rows(truth.window(end, task.window_s), end))]
        given, owed = [result.slide for result in results], [end for end in owed if end <= each.until]
        if given != owed:
            yield f"{each.task} at {each.url} gave {len(given)} of {len(owed)}: {sorted({*given} ^ {*owed})[:4]} differ"
        for result in results:
            yield from untruths(result, truth)
            if result.quality["level"] != "exact" or not result.as_declared:
                yield f"{result} has the label {result.quality}"
