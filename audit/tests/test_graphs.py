"""The brute force of graphs gives hand-worked answers, and its check fails on doctored results."""

import unittest
from dataclasses import replace

from audit.graphs.check import Result, breaches
from audit.graphs.relations import Relation, Saved

TASK = Relation("", ["home"], ["home", "n"], 1, lambda end: [{"home": 1, "n": end}, {"home": 2, "n": None}])


def result(end: int, homes: int = 2, complete: bool = True) -> Result:
    quality = {"level": "exact" if complete else "approximate", "complete": complete}
    return {"window_end": end, "quality": quality, "columns": ["n", "home"], "rows": [[end, 1], [None, 2]][:homes]}


class GraphsTest(unittest.TestCase):
    def test_a_table_has_the_newest_row_until_it_is_deleted(self) -> None:
        saved = Saved()
        for time_ms, kind in [(30, None), (10, "lamp"), (20, "heater")]:
            saved.add("plugs", {"ts": time_ms, "plug": 1, "kind": kind})
        found = [saved.as_of("plugs", 1, time_ms) for time_ms in (9, 19, 20, 30)]
        self.assertEqual(found, [None, {"kind": "lamp"}, {"kind": "heater"}, None])

    def test_only_a_task_with_a_fallback_may_withhold(self) -> None:
        readings = [[result(1), result(2, homes=1, complete=False)]]
        self.assertFalse(list(breaches(replace(TASK, partial=True), readings)))
        self.assertTrue(list(breaches(TASK, readings)))

    def test_each_flaw_is_a_breach(self) -> None:
        flaws: dict[str, list[list[Result]]] = {
            "follows": [[result(1), result(3)]],
            "lacks [(2, None)]": [[result(1, homes=1)]],
            "has [(1, 7)]": [[result(1, complete=False) | {"rows": [[7, 1]]}]],
            "revised": [[result(1, homes=1, complete=False)], [result(1)]],
            "an error": [[{"error": "query_failed"}]],
        }
        for words, readings in flaws.items():
            self.assertIn(words, "".join(breaches(replace(TASK, partial=True), readings)))
