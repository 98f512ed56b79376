"""What every reading of a task's results must show."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from audit.graphs.relations import Relation

Result = dict[str, Any]


def breaches(task: Relation, readings: list[list[Result]]) -> Iterator[str]:
    seen: dict[int, object] = {}
    for results in readings:
        if errors := [result for result in results if "error" in result]:
            yield f"an error: {errors[0]}"
            continue
        for before, after in pairwise(result["window_end"] for result in results):
            if after != before + task.slide:
                yield f"{after} follows {before}"
        for result in results:
            end, label = result["window_end"], result["quality"]
            places = [result["columns"].index(column) for column in task.columns]
            got = Counter(tuple(row[place] for place in places) for row in result["rows"])
            true = Counter(tuple(row[column] for column in task.columns) for row in task.rows(end))
            if got - true or (label["complete"] and true - got):
                yield f"{end} has {list(got - true)[:4]} and lacks {list(true - got)[:4]}, under {label}"
            if (label["level"] == "exact") != label["complete"] or not (label["complete"] or task.partial):
                yield f"{end} is labelled {label}"
            if seen.setdefault(end, (got, label)) != (got, label):
                yield f"{end} was revised"
