"""What subscribers were given."""

import itertools
import re
from collections import defaultdict
from collections.abc import Iterator

from audit.checks.evidence import Evidence, Result
from audit.checks.truth import median
from audit.job import BULK, SWARM_TASKS, TASKS
from audit.record import Fault, Generated, Span


def acknowledged_readings_count_once(evidence: Evidence) -> Iterator[str]:
    """Each second's count and sum are those of its acknowledged readings: none lost, doubled or refused."""
    for result in evidence.checked_results:
        if result.task.shape == "ledger" and result.rows != (true := evidence.truth.rows(result.task, result.slide, 0)):
            yield f"{result} has count and sum {set(result.rows or ())}, not {set(true)}"
    for span in evidence.all(Span):
        for slide, count in evidence.truth.counts().items():
            if slide < span.first:
                yield f"{count} readings were acknowledged for slide {slide}, before the first result"


def bulk_readings_count_once(evidence: Evidence) -> Iterator[str]:
    """The generator sends a reading again only if its reply was lost, so each duplicate is one more saved."""
    lines = [generated.verdicts for generated in evidence.all(Generated)]
    if "" in lines:
        yield "a generator never learnt all its verdicts"
        return
    acknowledged = sum(int(count) for count in re.findall(r"(?:saved|duplicate)=(\d+)", " ".join(lines)))
    slides = {each.slide: each.header["slide_readings"] for each in evidence.results if each.task.stream == BULK}
    if sum(slides.values()) != acknowledged:
        yield f"results count {sum(slides.values())} readings, and the generators were told {lines}"


def in_order_without_gaps(evidence: Evidence) -> Iterator[str]:
    spans = evidence.all(Span)
    if not spans:
        yield "the run did not finish"
        return
    span = spans[0]
    seen = defaultdict(set)
    for subscription, results in evidence.deliveries:
        slides = [result.slide for result in results]
        if not subscription.share:
            seen[subscription.url, subscription.task].update(slides)
        task = evidence.task(subscription.task)
        first = max(task.slide_from(subscription.first), evidence.first_slides[task.name])
        for expected, slide in zip(itertools.count(first, task.slide_s), slides):
            if slide != expected:
                yield f"{subscription.task} from {subscription.url} gave {slide} in place of {expected}"
                break
    for url in span.urls:
        for name in TASKS | SWARM_TASKS if span.swarm else TASKS:
            if missing := set(range(span.first, span.last + 1)) - seen[url, name]:
                yield f"{url} never gave {len(missing)} results of {name}, from {min(missing)} on"


def exact_results_are_true(evidence: Evidence) -> Iterator[str]:
    counts = evidence.truth.counts()
    for result in evidence.checked_results:
        task, saw = result.task, result.header["slide_readings"]
        may_be_early = task.fallback_error is not None
        if task.shape == "outliers" and result.quality["complete"]:
            may_be_early = False  # Rows are made from whole slides.
        if saw > counts[result.slide] or (saw < counts[result.slide] and not may_be_early):
            yield f"{result} saw {saw} readings in a slide of {counts[result.slide]}"
        elif task.shape == "outliers" and saw < counts[result.slide] and result.rows is not None:
            shown = {row[0] for row in result.rows}
            if saw != (seen := sum(reading.home in shown for reading in evidence.truth.window(result.slide, 1))):
                yield f"{result} claims {saw} readings, and its rows' homes have {seen}"
        if result.quality["level"] != "exact" or task.shape == "ledger":
            continue
        true_median = median(evidence.truth.loads(result.slide, task.window_s))
        if result.median != true_median:
            yield f"{result} has median {result.median}, not {true_median}"
        elif wrong := (result.rows or frozenset()) ^ evidence.truth.rows(task, result.slide, true_median):
            yield f"{result} differs from the truth in {len(wrong)} rows, such as {sorted(wrong, key=str)[:4]}"


def same_result_everywhere(evidence: Evidence) -> Iterator[str]:
    """On every node, for `rows=all` and `rows=changes`, and when read again after faults."""
    first: dict[tuple[str, int], Result] = {}
    # Earlier releases have only the first revision, and do not name it.
    implied = {"revision": 1} if any(fault.kind.startswith("upgrade") for fault in evidence.all(Fault)) else {}
    for result in evidence.results:
        earlier = first.setdefault((result.task.name, result.slide), result)
        if implied | earlier.header != implied | result.header:
            yield f"{earlier} was {earlier.header}, but {result} is {result.header}"
        elif wrong := (earlier.rows or frozenset()) ^ (result.rows or frozenset()):
            yield f"{earlier} and {result} differ in {len(wrong)} rows, such as {sorted(wrong, key=str)[:4]}"
