import json
import unittest
from dataclasses import asdict, replace
from decimal import Decimal
from typing import Any

from audit.checks import CHECKS, SCRIPT_CHECKS, WIDE_CHECKS
from audit.checks.evidence import Evidence
from audit.job import CHECKED, NAMED, REPLAY, SHAPED_TASKS, TASKS
from audit.record import (
    Advanced,
    Applied,
    Batch,
    CutOff,
    Deleted,
    Event,
    Excerpt,
    Limited,
    Move,
    NewLeader,
    Order,
    Owed,
    Publish,
    Reading,
    Replayed,
    Sample,
    Span,
    Split,
    Subscription,
)
from audit.shapes import SHAPES, Row
from audit.tests.sample import READINGS, SLIDE, URL, T, record, send, subscription

NEW = Reading(T * 1000, 3, 1, 7000)
GUEST = replace(TASKS["outliers"], name="guest")
TIGHTENED = asdict(replace(GUEST, ceiling_s=2.001))
NOT_FOUND = '{"error":"not_found"}'
# The sample's readings and one more, worked by hand for a window that ends at T + 3. Homes 1 and 2 are two sites.
WINDOW = [*READINGS, Reading(T * 1000 + 2500, 1, 2, 1500)]
W = Decimal
SITE_1, SITE_2 = "SITE0", 'a,"b" 0'
TRUE_ROWS: dict[str, list[Row]] = {
    "home_stats": [(1, 3, 0, W("10.5"), 4.0, None), (2, 2, -4, 3, -0.5, -4)],
    "top_homes": [(1, 12), (2, -1)],
    "quiet_plugs": [(1, 1, T), (2, 1, T), (2, 2, T)],
    "typical_plug": [(0, 3, 4)],
    "home_sizes": [(3, 1), (2, 1)],
    "spread_while_on": [(3, W("1.5"), W("10.5"), 5.0, W("1.5"), W("10.5"))],
    "site_quantiles": [(SITE_1, W("1.5"), W("10.5"), W("10.5")), (SITE_2, -4, 3, 3)],
    "site_totals": [(SITE_1, 3, 12, 4.0), (SITE_2, 2, -1, -0.5)],
    "meter_medians": [(1, 0, 2, 3), (2, W("1.5"), 3, W("10.5"))],
    "busy_sites": [],
}
SPREAD = [2, 3, 10.5, 6.75, 3, 10.5]


def publish(batch: int, at: float, version: int = 5, code: int = 0, refused: str = "") -> Publish:
    reply = send(batch, at, refused=refused)
    return Publish(**vars(reply) | {"body": reply.body if refused else ""}, version=version, code=code)


def following(task: str, share: str = "", **changes: Any) -> Subscription:
    return replace(subscription("outliers", **changes), task=task, share=share)


def gone(oldest: int) -> Subscription:
    return replace(following("busy_sites"), lines=[], error=json.dumps({"error": "gone", "oldest": oldest}))


def sample(median: float, rows: list[list[int]]) -> Sample:
    given = json.dumps({"task": "bulk_sampled", "globals": {"fleet_median": median}, "rows": rows})
    return Sample(SLIDE, given, "0.100", [[1, 1, 2], [2, 1, 2]])


def excerpt(key: list[int | str], given: list[list[int]] | None, skips_empty: bool = False, **changes: Any) -> Excerpt:
    line = json.loads(subscription("outliers", rows=given, **changes).lines[0][1])
    body = "" if given is None else json.dumps(line)
    return Excerpt(URL, T, T, 200, body, "outliers", SLIDE, SLIDE, "all", 1, 9, key, skips_empty)


def replayed(until: int = SLIDE, **changes: Any) -> Replayed:
    body = following("spread_while_on", **{"rows": [SPREAD]} | changes).lines[0][1]
    return Replayed(URL, T, T, 200, body, "replayed_spread_while_on", until)


def replaying(batch: int, at: float, saved: int = 0, refused: str = "") -> list[Event]:
    readings = READINGS if batch == 1 else [NEW]
    return [Batch(batch, readings, REPLAY), replace(send(batch, at, saved, refused=refused), stream=REPLAY)]


def wide_record(shares: tuple[list[list[int]], ...] = ([[1, 1, 2]], [[2, 1, 2]])) -> list[Event]:
    return [
        Span(SLIDE, SLIDE, [URL], wide=True),
        *record(),
        publish(1, T + 1),
        publish(1, T + 1, version=3),
        Batch(1, READINGS, NAMED),
        replace(send(1, T, saved=4), stream=NAMED),
        following("spread_while_on", rows=[SPREAD]),
        following("site_quantiles", rows=[[SITE_1, 0, 10.5, 10.5], [SITE_2, -4, 3, 3]]),
        *(following("outliers", f"{i}/2", rows=rows) for i, rows in enumerate(shares)),
        sample(0.1, [[2, 1, 2], [1, 1, 2]]),
        Applied(T - 9, T - 8, asdict(GUEST), SLIDE, at_first_try=True),
        following("guest"),
        Owed("guest", "", SLIDE, since=0),
        Order(URL, T, T, 503, "", "DELETE", [200]),
        Order(URL, T, T, 200, "", "DELETE", [200]),
        Split(NAMED, 7, 8),
        gone(SLIDE - 120),
        Advanced(T - 1, SLIDE + 1),
        *replaying(1, T, saved=4),
        Advanced(T + 1, SLIDE + 2),
        *replaying(2, T + 2, refused="late"),
        replayed(),
        excerpt([2], [[2, 1, 2]]),
        excerpt([3], []),
        excerpt([3], None, skips_empty=True),
    ]


DOCTORED: dict[str, dict[str, list[Event]]] = {
    "verdicts_hold_for_text_keys": {"saved twice": [replace(send(1, T, saved=4), stream=NAMED)]},
    "mqtt_refusals_are_explicit": {
        "a code of success": [Batch(2, [NEW]), publish(2, T + 5, refused="late")],
        "the wrong code": [Batch(2, [NEW]), publish(2, T + 5, code=0x99, refused="late")],
        "no rejection": [publish(1, T + 1, code=0x83)],
        "silently late": [Batch(2, [NEW]), publish(2, T + 5, version=3)],
    },
    "pubacks_come_in_order": {"overtaken": [replace(publish(1, T + 1), out_of_order=True)]},
    "every_shape_is_true": {
        "a wrong average": [following("spread_while_on", rows=[[2, 3, 10.5, 6.750001, 3, 10.5]])],
        "a missing row": [following("top_homes", rows=[[1, 10.5]])],
        "two rows for a key": [following("top_homes", rows=[[1, 10.5], [2, -1], [2, 0]])],
        "a row that HAVING drops": [following("quiet_plugs", rows=[[1, 1, T]])],
        "a wrong count": [following("spread_while_on", rows=[SPREAD], slide_readings=3)],
    },
    "sampled_bulk_results_are_true": {
        "the median": [sample(0.101, [[1, 1, 2], [2, 1, 2]])],
        "a row": [sample(0.1, [[1, 1, 2], [2, 2, 2]])],
        "no answer": [Sample(SLIDE, "timed out", "0.100", [])],
    },
    "shares_give_each_row_once": {
        "in two shares": [following("outliers", "1/2")],
        "a wrong row": [following("outliers", "0/2", rows=[[1, 0, 2]])],
        "a missing row": [following("outliers", "0/2", rows=[])],
        "another label": [following("outliers", "0/2", rows=[[1, 1, 2]], slide_readings=2)],
    },
    "excerpts_match_the_whole": {
        "another key's row": [excerpt([2], [[1, 1, 2]])],
        "a missing result": [excerpt([3], None)],
        "an empty result": [excerpt([3], [], skips_empty=True)],
        "another label": [excerpt([2], [[2, 1, 2]], slide_readings=2)],
        "an error": [replace(excerpt([], None), body=NOT_FOUND)],
    },
    "every_owed_result_comes": {
        "a task": [Owed("guest", "", SLIDE + 1, since=0)],
        "a share": [Owed("outliers", "2/3", SLIDE, since=0)],
        "not when read again": [Owed("guest", "", SLIDE, since=T + 1)],
    },
    "results_stay_for_their_retain": {
        "gone too soon": [gone(SLIDE - 60)],
        "soon after it was made": [following("busy_sites", window_end=SLIDE - 121), gone(SLIDE - 120)],
    },
    "manual_clock_decides_every_verdict": {
        "saved after its close": replaying(3, T + 2, saved=1),
        "late before it": replaying(3, T, refused="late"),
    },
    "replayed_results_are_exact": {
        "a wrong row": [replayed(rows=[[3, *SPREAD[1:]]])],
        "a missing result": [replayed(until=SLIDE + 1)],
        "delayed": [replayed(label={"delayed": True})],
        "gone": [replace(replayed(), status=410)],
    },
    "operator_gets_true_answers": {
        "a forbidden change": [Order(URL, T, T, 200, "", "POST", [409])],
        "never answered": [Order(URL, T, T, 503, "", "POST", [200])],
    },
    "added_tasks_start_soon": {"late": [Applied(T, T, asdict(replace(GUEST, name="late")), T + 60, True)]},
    "tasks_exist_until_deleted": {
        "lost": [replace(following("guest"), error=NOT_FOUND)],
        "goes on": [Deleted(T - 2, T - 2, "guest", for_good=True)],
        "still readable": [Deleted(T, T, "guest", for_good=True), replace(following("guest"), opened=T + 3)],
    },
    "rebalancing_completes": {
        "a drain": [Move(T, T + 300, "node1 is drained", False)],
        "a split": [Split(NAMED, 7, 6)],
    },
    # The usual checks, on what a wide run adds to the record.
    "acknowledged_readings_count_once": {"acknowledged over MQTT, and lost": [Batch(2, [NEW]), publish(2, T)]},
    "over_rate_only_near_the_limit": {"past a lowered rate": [Limited(T - 9, T - 8, 3, SLIDE)]},
    "cut_off_node_stops": {"a PUBACK": [CutOff(T + 10, T + 20, URL), publish(1, T + 15)]},
    "delay_is_labelled": {"by the old ceiling": [Applied(T, T, TIGHTENED, SLIDE, at_first_try=True)]},
    "in_order_without_gaps": {
        "off its slide": [following("site_totals")],
        "a guest's first result": [following("guest", window_end=SLIDE + 1)],
    },
}


def breaches(events: list[Event]) -> set[str]:
    evidence = Evidence(events)
    return {check.__name__ for check in CHECKS + SCRIPT_CHECKS + WIDE_CHECKS if any(check(evidence))}


class WideChecksTest(unittest.TestCase):
    def test_each_check_fails_on_its_doctored_records(self) -> None:
        self.assertEqual({check.__name__ for check in WIDE_CHECKS} - DOCTORED.keys(), {"both_mqtt_versions_are_served"})
        for check, cases in DOCTORED.items():
            for case, additions in cases.items():
                with self.subTest(check=check, case=case):
                    self.assertIn(check, breaches(wide_record() + additions))

    def test_a_clean_record_passes(self) -> None:
        self.assertEqual(breaches(wide_record()), set())

    def test_a_version_that_is_never_acknowledged_fails(self) -> None:
        events = [event for event in wide_record() if event != publish(1, T + 1, version=3)]
        self.assertEqual(breaches(events), {"both_mqtt_versions_are_served"})

    def test_a_row_in_no_share_fails(self) -> None:
        self.assertEqual(breaches(wide_record(shares=([[1, 1, 2]], []))), {"shares_give_each_row_once"})

    def test_a_contract_holds_only_from_its_slide(self) -> None:
        self.assertEqual(breaches([*wide_record(), Applied(T, T, TIGHTENED, SLIDE + 1, at_first_try=True)]), set())

    def test_a_rate_holds_only_from_its_slide(self) -> None:
        self.assertEqual(breaches([*wide_record(), Limited(T - 9, T - 8, 3, SLIDE + 1)]), set())

    def test_a_rate_whose_slide_was_never_named_gets_no_grace(self) -> None:
        self.assertEqual(breaches([*wide_record(), Limited(T - 9, T - 8, 3, 0)]), {"over_rate_only_near_the_limit"})

    def test_only_a_new_leader_explains_a_duplicate_at_first_publish(self) -> None:
        events = [*wide_record(), Batch(2, [NEW]), Publish(**vars(send(2, T, duplicate=1)))]
        for election, explains in [
            (NewLeader(T + 1, T + 2, CHECKED), True),
            (NewLeader(T + 1, T + 2, NAMED), False),
            (NewLeader(T - 2, T - 1, CHECKED), False),
            (NewLeader(T + 4, T + 5, CHECKED), False),
        ]:
            with self.subTest(election=election):
                self.assertNotEqual("duplicates_and_conflicts_have_a_cause" in breaches([*events, election]), explains)

    def test_nothing_explains_a_duplicate_at_first_send_over_http(self) -> None:
        events = [*wide_record(), Batch(2, [NEW]), send(2, T, duplicate=1), NewLeader(T + 1, T + 2, CHECKED)]
        self.assertIn("duplicates_and_conflicts_have_a_cause", breaches(events))

    def test_a_deleted_task_is_not_found(self) -> None:
        ended = replace(following("guest"), error=NOT_FOUND)
        self.assertEqual(breaches([*wide_record(), Deleted(T + 8, T + 9, "guest", for_good=True), ended]), set())

    def test_each_shape_gives_the_rows_worked_by_hand(self) -> None:
        for name in SHAPED_TASKS:
            with self.subTest(shape=name):
                self.assertCountEqual(SHAPES[name].rows(WINDOW, T + 3), TRUE_ROWS[name])
                self.assertEqual(list(SHAPES[name].rows([], T + 3)), [])

    def test_keys_break_ties_by_utf16_code_unit(self) -> None:
        tied = [NEW._replace(home=home) for home in (0, 1, 5, 6)]
        self.assertEqual(SHAPES["busy_sites"].rows(tied, SLIDE), [("\U0001f50c0", 1), ("\uff210", 1)])
