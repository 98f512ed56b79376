"""The brute force of graphs gives hand-worked answers, and its check fails on doctored results."""

import unittest
from dataclasses import replace

from audit.graphs.check import Result, breaches, changed_verdicts, wrong_verdicts
from audit.graphs.follower import View
from audit.graphs.grid import HOMES, Batch
from audit.graphs.receiver import undelivered
from audit.graphs.relations import Relation, Saved

TASK = Relation("", ["home"], ["home", "n"], 1, lambda end: [{"home": 1, "n": end}, {"home": 2, "n": None}])
SAVED = Batch("readings", [{"ts": 99_500}], sent=100, received=101, refusals={}, newly_saved=1)
DUPLICATE = replace(SAVED, newly_saved=0)
LATE = replace(DUPLICATE, received=103, refusals={0: "late"})


def result(end: int, homes: int = 2, complete: bool = True) -> Result:
    quality: Result = {"level": "exact" if complete else "approximate", "complete": complete, "delayed": False}
    quality |= {"coverage": 1, "degraded": False} if complete else {"coverage": 0.5, "degraded": True, "cause": "held"}
    rows = [[end, 1], [None, 2]][:homes]
    return {"window_end": end, "decided_at": end + 3, "quality": quality, "columns": ["n", "home"], "rows": rows}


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
            "2 was revised": [[result(2)], [result(2) | {"decided_at": 6}]],
            "1 is labelled": [[result(1) | {"decided_at": 7.1}]],
            "2 is labelled": [[result(2) | {"quality": result(2)["quality"] | {"coverage": 0.9}}]],
            "an error": [[{"error": "query_failed"}]],
        }
        for words, readings in flaws.items():
            self.assertIn(words, "".join(breaches(replace(TASK, partial=True), readings)))

    def test_coverage_is_held_against_the_true_share_of_rows(self) -> None:
        task = Relation("", ["home"], ["home"], 1, lambda _: [{"home": home} for home in range(HOMES)], partial=True)
        for homes, overstated in [(HOMES // 2, False), (HOMES // 6, True)]:
            half = result(1, complete=False) | {"rows": [[1, home] for home in range(homes)]}
            self.assertEqual(bool(list(breaches(task, [[half]]))), overstated)

    def test_a_view_follows_changes(self) -> None:
        view = View(TASK)
        view.after(result(1))
        self.assertEqual(view.after(result(2, homes=1)), result(2))
        self.assertEqual(view.after(result(3, homes=0) | {"removed": [[1]]})["rows"], [[None, 2]])

    def test_a_webhook_leaves_out_only_what_changes_nothing(self) -> None:
        decided = [result(1), result(2), result(2) | {"window_end": 3}, result(4)]
        self.assertFalse(list(undelivered([result(2), result(4)], decided)))
        for delivered in [[], [result(1), result(4)], [result(2)]]:
            self.assertTrue(list(undelivered(delivered, decided)))

    def test_a_row_is_late_only_after_its_close_and_a_backlog_only_after_the_hold(self) -> None:
        for batch in [SAVED, LATE, replace(SAVED, sent=220), replace(LATE, backlog=True, received=220)]:
            self.assertFalse(list(wrong_verdicts(batch)), batch)
        for batch in [
            replace(LATE, received=102),
            replace(LATE, refusals={0: "conflict"}),
            replace(LATE, backlog=True, received=219),
            replace(SAVED, sent=221),
            replace(SAVED, source="meters", sent=104),
        ]:
            self.assertTrue(list(wrong_verdicts(batch)), batch)

    def test_a_verdict_stands_and_a_backup_may_lack_only_later_rows(self) -> None:
        for first, again, promised in [(SAVED, DUPLICATE, True), (LATE, LATE, True), (SAVED, LATE, False)]:
            self.assertFalse(list(changed_verdicts(first, again, promised)))
        for first, again, promised in [(SAVED, LATE, True), (SAVED, SAVED, True), (LATE, DUPLICATE, False)]:
            self.assertTrue(list(changed_verdicts(first, again, promised)))
