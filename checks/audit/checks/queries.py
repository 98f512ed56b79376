"""The results of a wide run's further query shapes, and of shares and excerpts."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from decimal import Decimal

from audit.checks.evidence import Evidence, Result, results_in
from audit.checks.truth import Truth
from audit.job import BULK_SAMPLED, LATENESS_S, NAMED, NAMED_MEMORY_S
from audit.record import Excerpt, Owed, Sample, Subscription
from audit.shapes import SHAPES, Row


def every_shape_is_true(evidence: Evidence) -> Iterator[str]:
    for result in evidence.results:
        if result.task.shape in SHAPES:
            yield from untruths(result, (evidence.named if result.task.stream == NAMED else evidence).truth)


def untruths(result: Result, truth: Truth) -> Iterator[str]:
    task = result.task
    if (saw := result.header["slide_readings"]) != (count := len(truth.window(result.slide, task.slide_s))):
        yield f"{result} saw {saw} readings in a slide of {count}"
    rows = SHAPES[task.shape].rows(truth.window(result.slide, task.window_s), result.slide)
    true = {row[: task.key_length]: row for row in rows}
    given = [(row, true.pop(row[: task.key_length], ())) for row in result.rows or ()]
    wrong = [pair for pair in given if not _same(*pair)] + [((), row) for row in true.values()]
    if wrong:
        yield f"{result} ({task.shape}) differs in {len(wrong)} rows, such as (given, true) {wrong[:3]}"


def sampled_bulk_results_are_true(evidence: Evidence) -> Iterator[str]:
    for sample in evidence.all(Sample):
        where = f"{BULK_SAMPLED.name} {sample.slide}"
        given = json.loads(sample.given, parse_float=Decimal) if sample.given.startswith('{"task"') else {}
        if given.get("globals") != {"fleet_median": Decimal(sample.median)}:
            yield f"{where} should have the median {sample.median}: {sample.given[:400]}"
        elif sorted(given["rows"]) != sorted(sample.rows):
            wrong = set(map(tuple, given["rows"])) ^ set(map(tuple, sample.rows))
            yield f"{where} has {len(given['rows'])} rows for {len(sample.rows)}, and differs in {sorted(wrong)[:4]}"


def _same(given: Row, true: Row) -> bool:
    return len(given) == len(true) and all(
        math.isclose(a, b, rel_tol=1e-14) if isinstance(b, float) and isinstance(a, int | Decimal) else a == b
        for a, b in zip(given, true, strict=True)
    )


def shares_give_each_row_once(evidence: Evidence) -> Iterator[str]:
    """Each key stays in one share, which has that key's rows of the whole result, under the whole result's label."""
    wholes = {(result.task.name, result.slide): result for result in evidence.results}
    shares: list[tuple[str, Result]] = [
        (each.share, result) for each, results in evidence.deliveries if each.share for result in results
    ]
    owners: dict[tuple[str, object], str] = {}
    for share, result in shares:
        for row in result.rows or ():
            if (owner := owners.setdefault((result.task.name, row[0]), share)) != share:
                yield f"{result} has {row} in share {share}, and its key is also in share {owner}"
    given = defaultdict(set)
    for share, result in shares:
        name = result.task.name
        if not (whole := wholes.get((name, result.slide))):
            continue
        given[name, result.slide].add(share)
        if result.header != whole.header:
            yield f"share {share} of {result} is {result.header}, but {whole} is {whole.header}"
        elif wrong := {row for row in whole.rows or () if owners.get((name, row[0])) == share} ^ set(result.rows or ()):
            yield f"share {share} of {result} differs from {whole} in {sorted(wrong, key=str)[:4]}"
    for (name, slide), present in given.items():
        unowned = [row for row in wholes[name, slide].rows or () if (name, row[0]) not in owners]
        if unowned and len(present) == int(min(present).partition("/")[2]):
            yield f"no share of {name} {slide} has {unowned[:4]}"


def excerpts_match_the_whole(evidence: Evidence) -> Iterator[str]:
    """`until`, `step`, `key`, `empty` and `limit` leave out just what they say, and change no label."""
    wholes = {(result.task.name, result.slide): result for result in evidence.results}
    for each in evidence.all(Excerpt):
        if (results := results_in(each, evidence.task(each.task), each.rows)) is None:
            yield f"no answer: {each}"
            continue
        given = [(result.header, result.rows) for result in results]
        slides = range(each.first, each.until + 1, each.step)
        true = [
            (whole.header, frozenset(row for row in whole.rows or () if list(row[: len(each.key)]) == each.key))
            for slide in slides
            if (whole := wholes.get((each.task, slide)))
        ]
        if each.skips_empty:
            true = [(header, rows) for header, rows in true if rows or not header["quality"]["complete"]]
        true = true[: each.limit]
        if given != true:
            counts = [[(header["window_end"], len(rows or ())) for header, rows in side] for side in (given, true)]
            yield f"(slide, rows) given {counts[0]}, and true {counts[1]}: {replace(each, body='')}"


def every_owed_result_comes(evidence: Evidence) -> Iterator[str]:
    for owed in evidence.all(Owed):
        missing = set(range(evidence.first_slides[owed.task], owed.last + 1, evidence.task(owed.task).slide_s))
        for each, results in evidence.deliveries:
            if (each.task, each.share) == (owed.task, owed.share) and each.opened >= owed.since:
                missing = {slide for slide in missing if slide >= each.oldest} - {result.slide for result in results}
        if missing:
            yield f"{len(missing)} results never came, from {min(missing)} on: {owed}"


def results_stay_for_their_retain(evidence: Evidence) -> Iterator[str]:
    """Counted back from the newest result, and on from each one's decision."""
    for each in evidence.all(Subscription):
        kept_after = each.ended + 2 * evidence.clock_error_s - NAMED_MEMORY_S
        for result in evidence.results if each.oldest else ():
            if (
                result.task.name == each.task
                and result.slide < each.oldest
                and result.header["decided_at"] > kept_after
            ):
                yield f"{result} was decided at {result.header['decided_at']}, and gone at {each.ended:.3f}"
                break
        newest = each.ended + evidence.clock_error_s - LATENESS_S
        if each.oldest > newest - NAMED_MEMORY_S + evidence.task(each.task).slide_s:
            yield f"{each.task} from {each.first} at {each.url}, {each.ended:.3f}: {each.error}"
