import json
import unittest
from dataclasses import replace

from audit.checks import CHECKS
from audit.checks.evidence import Evidence
from audit.job import MAX_RATE
from audit.record import (
    Batch,
    CutOff,
    Decision,
    Event,
    Exit,
    Fault,
    Generated,
    OldDisk,
    Placement,
    Promised,
    Reading,
    Recovery,
    Send,
    Span,
    Status,
    Straggler,
    Survivable,
)
from audit.tests.sample import READINGS, SLIDE, URL, T, read_back, record, send, subscription

NEW = Reading(T * 1000, 3, 1, 7000)
ALTERED = READINGS[0]._replace(milliwatts=1)
APPROXIMATE: dict[str, object] = {"level": "approximate", "rank_error": 0.01}
DEGRADED = APPROXIMATE | {"degraded": True, "cause": "waited"}
SPREAD = Placement(URL, T, 3, {"partition": ["east", "west", "north"]})
CROWDED = Placement(URL, T, 3, {"partition": ["east", "west", "east"]})
PAUSE = Straggler(SLIDE + 1.5, SLIDE + 2.5, "node1")
WITHHELD = DEGRADED | {"complete": False, "coverage": 0.5}


def one(reading: Reading, at: float, saved: int = 0, duplicate: int = 0, refused: str = "") -> list[Event]:
    return [Batch(2, [reading]), send(2, at, saved, duplicate, refused)]


# For each check, additions to the clean record that it must object to.
DOCTORED: dict[str, dict[str, list[Event]]] = {
    "every_reading_gets_a_certain_verdict": {
        "never settled": [Batch(2, [NEW]), Send(URL, T, T + 1, 503, "", 2)],
        "a row without a verdict": [send(1, T + 6, duplicate=3)],
    },
    "saved_once_and_remembered": {
        "saved by two racing sends": [send(1, T, saved=4)],
        "lost": one(READINGS[0], T + 5, refused="late"),
        "overwritten": one(ALTERED, T, saved=1),
        "a conflict not seen": one(ALTERED, T + 5, refused="late"),
    },
    "refused_never_counts": {"late, then there": [*one(NEW, T + 5, refused="late"), send(2, T + 6, duplicate=1)]},
    "duplicates_and_conflicts_have_a_cause": {
        "duplicate": one(NEW, T, duplicate=1),
        "conflict": one(NEW, T, refused="conflict"),
    },
    "late_exactly_after_the_close": {"too soon": one(NEW, T + 1, refused="late"), "saved": one(NEW, T + 4, saved=1)},
    "future_exactly_past_ahead": {"refused": one(NEW, T - 9, refused="future"), "saved": one(NEW, T - 11, saved=1)},
    "over_rate_only_near_the_limit": {
        "too soon": one(NEW, T, refused="over_rate"),
        "never": [Batch(2, [NEW._replace(plug=plug) for plug in range(MAX_RATE)]), send(2, T, saved=MAX_RATE)],
    },
    "invalid_only_for_bad_rows": {
        "a good row": one(NEW, T, refused="invalid"),
        "NaN": one(NEW._replace(milliwatts=None), T, saved=1),
    },
    "the_past_is_what_was_acknowledged": {
        "silently short": [read_back(READINGS[1:])],
        "doubled": [read_back([*READINGS, READINGS[0]], "unavailable")],
        "altered": [read_back([ALTERED, *READINGS[1:]])],
        "of another home": [read_back(READINGS[2:], home=1)],
        "gone too soon": [read_back([], "gone")],
    },
    "acknowledged_readings_count_once": {
        "lost": one(NEW, T, saved=1),
        "doubled": [subscription("ledger", rows=[[8, 19]])],
        "in no result": one(NEW._replace(time_ms=T * 1000 - 1), T, saved=1),
    },
    "bulk_readings_count_once": {"lost": [Generated("saved=1 late=7")], "unfinished": [Generated("")]},
    "in_order_without_gaps": {
        "a gap": [subscription("ledger", window_end=SLIDE + 1)],
        "a repeat": [replace(subscription("ledger"), lines=subscription("ledger").lines * 2)],
    },
    "exact_results_are_true": {
        "the upper median": [subscription("median_long", globals={"fleet_median": 3}, rows=[[3]])],
        "a wrong row": [subscription("outliers", rows=[[1, 2, 2], [2, 1, 2]])],
        "a missing row": [subscription("outliers", rows=[[1, 1, 2]])],
        "a repeated row": [subscription("outliers", rows=[[1, 1, 2], [1, 1, 2], [2, 1, 2]])],
        "a wrong count": [subscription("outliers", slide_readings=3)],
        "a guessed count": [subscription("outliers_lenient", slide_readings=0)],
        "not its homes' count": [subscription("outliers_lenient", WITHHELD, rows=[[1, 1, 2]], slide_readings=1)],
    },
    "same_result_everywhere": {
        "label": [subscription("outliers", decided_at=SLIDE + 2.1)],
        "rows": [subscription("outliers", rows=[])],
    },
    "rank_error_within_label": {
        "too high": [subscription("median_early", APPROXIMATE, globals={"fleet_median": 3})],
        "too low": [subscription("median_early", APPROXIMATE, globals={"fleet_median": -4})],
        "none": [subscription("median_early", APPROXIMATE, globals={"fleet_median": None})],
    },
    "label_within_contract": {
        "no fallback": [subscription("outliers", DEGRADED)],
        "past the fallback": [subscription("median_early", DEGRADED | {"rank_error": 0.3})],
        "too little coverage": [subscription("outliers_lenient", WITHHELD | {"coverage": 0.3})],
        "silently degraded": [subscription("outliers_lenient", APPROXIMATE)],
        "exact with an error": [subscription("median_early", {"rank_error": 0.01})],
        "no cause": [subscription("outliers_lenient", DEGRADED | {"cause": ""})],
    },
    "delay_is_labelled": {
        "silently delayed": [subscription("median_early", decided_at=SLIDE + 1.001)],
        "by a wrong clock": [subscription("outliers", decided_at=SLIDE - 3600)],
    },
    "doubts_tell_of_stops": {
        "a silent stop": [Fault(T - 5, T + 0.5, "kill_all", "")],
        "a needless doubt": [
            Fault(T - 5, T + 0.5, "kill", ""),
            subscription("outliers", {"doubts": [{"cause": "stop", "source": "readings", "from": T, "to": T + 9}]}),
        ],
    },
    "rows_withheld_never_guessed": {
        "guessed": [subscription("outliers_lenient", WITHHELD, rows=[[1, 0, 1]])],
        "silently withheld": [subscription("outliers_lenient", DEGRADED, rows=[[1, 1, 2]])],
        "wrong coverage": [subscription("outliers_lenient", WITHHELD | {"coverage": 0}, rows=[[1, 1, 2]])],
        "full coverage": [subscription("outliers_lenient", WITHHELD | {"coverage": 1}, rows=[[1, 1, 2]])],
        "coverage of absent keys": [subscription("outliers_lenient", WITHHELD | {"coverage": 0.99}, rows=[])],
    },
    "withheld_keys_are_named": {
        "as if deleted": [subscription("outliers_lenient", WITHHELD, rows=[[1, 1, 2]], removed=[[2]], withheld=[])],
        "when complete": [subscription("outliers_lenient", removed=[[3]], withheld=[[3]])],
    },
    "cut_off_node_stops": {
        "saves": [CutOff(T - 3, T + 1, URL)],
        "serves": [CutOff(T - 1, T + 4.5, URL)],
        "keeps a subscription": [CutOff(T + 6, T + 10, URL)],
        "gives no error": [CutOff(T + 8, T + 12, URL)],
    },
    "old_disk_waits_and_says_why": {
        "serves": [OldDisk(T, T + 9, URL, "node2"), Status(URL, T + 1, T + 2, 200, "node2")],
        "does not say": [OldDisk(T, T + 9, URL, "node2"), Status(URL, T + 1, T + 2, 503, "starting")],
    },
    "majority_carries_on": {"no results": [Survivable(T + 1, T + 9)], "no sends": [Survivable(T, T + 4)]},
    "recovers_after_healing": {"stuck": [Recovery(T, T + 90, "ledger is behind")]},
    "no_straggler_is_waited_for": {
        "delayed": [PAUSE, subscription("outliers", {"delayed": True})],
        "degraded": [PAUSE, subscription("outliers_lenient", DEGRADED)],
        "another node": [PAUSE, Straggler(T + 9, T + 11, "node2")],
    },
    "replicas_span_the_zones": {"never spread": [CROWDED], "for a while": [SPREAD, CROWDED, SPREAD]},
    "decisions_give_their_cause": {"none": [Decision(T * 1000, "moved", "")]},
    "promised_paths_occur": {"no result was withheld": [Promised(["withheld"])]},
    "no_node_halts": {"halted": [Exit("node1", T, excused=False, log="")]},
    "errors_say_send_again": {
        "a send": [Send(URL, T, T, 404, "", 1)],
        "a subscription": [replace(subscription("ledger"), error='{"error":"internal"}')],
    },
}


def breaches(events: list[Event]) -> set[str]:
    evidence = Evidence(events)
    return {check.__name__ for check in CHECKS if any(check(evidence))}


class ChecksTest(unittest.TestCase):
    def test_each_check_fails_on_its_doctored_records(self) -> None:
        for check in CHECKS:
            for case, additions in DOCTORED[check.__name__].items():
                with self.subTest(check=check.__name__, case=case):
                    self.assertIn(check.__name__, breaches(record() + additions))

    def test_a_clean_record_passes(self) -> None:
        self.assertEqual(breaches([*record(), Survivable(T - 1, T + 9)]), set())

    def test_one_unnoticed_pause_clears_a_node(self) -> None:
        self.assertEqual(breaches([*record(), Straggler(T + 9, T + 11, "node1"), PAUSE]), set())

    def test_two_zones_may_share_three_replicas(self) -> None:
        self.assertEqual(breaches([*record(), replace(CROWDED, zones=2)]), set())

    def test_a_new_part_may_spread_later(self) -> None:
        self.assertEqual(breaches([*record(), CROWDED, SPREAD]), set())

    def test_an_empty_record_fails(self) -> None:
        self.assertEqual(
            breaches([]),
            {"every_reading_gets_a_certain_verdict", "in_order_without_gaps", "the_past_is_what_was_acknowledged"},
        )

    def test_a_result_that_never_comes_is_a_gap(self) -> None:
        self.assertEqual(breaches([Span(SLIDE, SLIDE + 1, [URL]), *record()]), {"in_order_without_gaps"})

    def test_a_lost_reply_explains_a_duplicate(self) -> None:
        events = [event for event in record() if event != send(1, T, saved=4)]
        self.assertEqual(breaches([*events, Send(URL, T, T + 1, 0, "timed out", 1)]), set())

    def test_changes_are_applied_to_the_rows_before(self) -> None:
        changes = replace(subscription("outliers"), rows="changes")
        changes.lines.append((T + 5, json.dumps({"window_end": SLIDE + 1, "rows": [[2, 0, 2]], "removed": [[1]]})))
        self.assertEqual(Evidence([changes]).results[1].rows, {(2, 0, 2)})
