import json
import unittest
from dataclasses import replace

from audit.checks import SCRIPT_CHECKS
from audit.checks.evidence import Evidence
from audit.checks.stragglers import EXACT_TASKS
from audit.job import BRIEF_RETAIN_S
from audit.record import (
    Batch,
    Counters,
    Decision,
    Event,
    Exists,
    Kept,
    Ledger,
    Lowered,
    Metered,
    Probe,
    Publish,
    Pulses,
    Quotient,
    Restarted,
    Resumed,
    Send,
    Status,
    Steady,
    Stray,
    TaskState,
    TwoDown,
)
from audit.tests import test_wide_checks
from audit.tests.sample import READINGS, SLIDE, URL, T, send, subscription

LATE = send(1, T + 5, refused="late")
REFUSAL: list[Event] = [Batch(1, READINGS[:1]), LATE]
PUBLISHED = Publish(**vars(LATE), version=3, digest="a")
STRAY = Stray(URL, T, T + 1, 200, "tele/plug/LWT", "b")
KEPT_LATE = {"received_at": T + 5, "digest": "a", **json.loads(LATE.body)}
KEPT_STRAY = {"received_at": T + 6, "digest": "b", "error": "not_found"}
MOVE = Decision((T + 5) * 1000, "began to move partition 1 of checked from node1 to node4", "load")
FAILED = '{"error":"query_failed","detail":"division by zero"}'
GONE = '{"error":"gone"}'
TWO_DOWN = TwoDown(T - 1, T + 9, "node1 node2")
EXACT = [subscription(task) for task in EXACT_TASKS]
RESTARTED = Restarted(T, T + 9, URL, "node2")


def probe(status: int = 200, refused: str = "", at: float = T) -> Probe:
    body = json.dumps({"refused": 8 if refused else 0, "rejections": [{"reason": refused}] if refused else []})
    return Probe(URL, at, at + 0.1, status, body, "s", SLIDE, 8)


def results(*counts: int) -> str:
    lines = ({"task": "t", "window_end": SLIDE + at, "rows": [[n]] if n else []} for at, n in enumerate(counts))
    return "".join(json.dumps(line) + "\n" for line in lines)


def ledger(count: int) -> Ledger:
    return Ledger(URL, T + 5, T + 6, 200, results(count), "s", since=T - 1, until=SLIDE)


def metered(*counts: int) -> Metered:
    return Metered(URL, T, T, 200, "".join(json.dumps({"task": "t", "rows": [[7, n]]}) + "\n" for n in counts))


def counters(late: int, since: float = T) -> Counters:
    line = f'surety_refused_readings_total{{reason="late",stream="checked"}} {late}.0'
    return Counters(URL, T + 9, T + 9, 200, line, since)


def kept(*messages: object) -> Kept:
    return Kept(URL, T + 9, T + 9, 200, json.dumps(messages))


def quotient(body: str, fails: bool) -> Quotient:
    return Quotient(URL, T, T, 200, body, "rows=none", fails)


def resumed(body: str, after_s: float = 5) -> Resumed:
    return Resumed(URL, T + after_s, T + after_s, 200, body, SLIDE, SLIDE + 1, restarted=T)


DOCTORED: dict[str, dict[str, list[Event]]] = {
    "steady_load_moves_nothing": {"a move": [Steady(T, T + 9), MOVE]},
    "pulses_count_once": {
        "lost": [Pulses(7, 3, 3), metered(1, 1)],
        "doubled": [Pulses(7, 3, 3), metered(2, 2)],
        "never answered": [Pulses(7, 3, 2), metered(1, 1)],
        "a session forgotten": [Pulses(7, 3, 3, sessions_lost=1), metered(1, 2)],
    },
    "answered_changes_hold_everywhere": {
        "served though deleted": [Exists(T - 1, T + 1, "s", there=False), probe()],
        "missing though created": [Exists(T - 1, T + 1, "s", there=True), probe(404)],
    },
    "probed_readings_count_once": {
        "lost": [probe(), ledger(0)],
        "doubled": [probe(), ledger(16)],
        "refused": [probe(refused="late"), ledger(8)],
        "from the deleted stream": [probe(at=T - 2), ledger(8)],
        "no results": [replace(ledger(0), body=GONE)],
    },
    "max_rate_changes_at_the_named_slide": {
        "passed": [Lowered(T - 9, T - 8, "s", 5, SLIDE), probe(), ledger(8)],
        "passed just after an unnamed change": [Lowered(T - 2, T - 1, "s", 5, 0), probe(), ledger(8)],
        "too soon": [Lowered(T - 9, T - 8, "s", 5, SLIDE + 1), probe(refused="over_rate")],
    },
    "refusals_are_counted": {
        "no metric": [*REFUSAL, replace(counters(1), body="")],
        "twice": [*REFUSAL, counters(2)],
    },
    "refused_messages_are_kept": {
        "dropped": [PUBLISHED, kept()],
        "with no reason": [STRAY, kept(KEPT_STRAY | {"error": None})],
        "with another reason": [PUBLISHED, kept(KEPT_STRAY | {"digest": "a"})],
        "out of order": [kept(KEPT_STRAY, KEPT_LATE)],
        "blocks its device": [replace(STRAY, status=0)],
        "no list": [replace(kept(), status=404)],
    },
    "failing_query_fails_for_everyone": {
        "given": [quotient(results(1), fails=True)],
        "at a good slide": [quotient(FAILED, fails=False)],
        "said to run": [TaskState(URL, "failing", "running", "")],
        "with no cause": [TaskState(URL, "failing", "failing", "")],
    },
    "results_outlast_an_outage": {"gone": [resumed(GONE)], "skipped": [resumed(results(0))]},
    "exact_results_outlast_two_faults": {
        "one task stopped": [TWO_DOWN, *EXACT[1:]],
        "only its fallback": [TWO_DOWN, *EXACT[1:], subscription(EXACT_TASKS[0], {"level": "approximate"})],
        "only afterwards": [replace(TWO_DOWN, end=T + 2), *EXACT],
        "only an earlier slide": [replace(TWO_DOWN, start=T + 1), *EXACT],
    },
    "restart_needs_no_dead_node": {
        "only once it is back": [RESTARTED, Status(URL, T + 8, T + 8, 503, ""), Status(URL, T + 10, T + 10, 200, "")]
    },
}
CLEAN: dict[str, list[Event]] = {
    "two down": [TWO_DOWN, *EXACT, RESTARTED, Status(URL, T + 8, T + 8, 200, "")],
    "pulses": [Pulses(7, 3, 3, resends=5), metered(1, 2)],
    "a move afterwards": [Steady(T, T + 4), MOVE],
    "told to send again": [Exists(T - 1, T + 1, "s", there=True), probe(503), ledger(8), ledger(0)],
    "overlapping a deletion": [Exists(T + 0.05, T + 1, "s", there=False), probe(), ledger(8)],
    "before the named slide": [Lowered(T - 9, T - 8, "s", 5, SLIDE + 1), probe(), ledger(8)],
    "counted": [*REFUSAL, counters(1), counters(0, since=T + 6)],
    "counted but unheard": [*REFUSAL, Send(URL, T + 6, T + 7, 0, "timed out", 1), counters(2)],
    "kept": [PUBLISHED, STRAY, replace(PUBLISHED, version=5, digest="c"), kept(KEPT_LATE, KEPT_STRAY)],
    "failing": [quotient(FAILED, True), quotient(results(1), False), TaskState(URL, "failing", "failing", FAILED)],
    "resumed": [resumed(results(0, 0)), resumed(GONE, BRIEF_RETAIN_S)],
}


def breaches(events: list[Event]) -> set[str]:
    return {check.__name__ for check in SCRIPT_CHECKS if any(check(Evidence(events)))}


class ScriptChecksTest(unittest.TestCase):
    def test_each_check_fails_on_its_doctored_records(self) -> None:
        doctored = DOCTORED.keys() | test_wide_checks.DOCTORED.keys()
        self.assertLessEqual({check.__name__ for check in SCRIPT_CHECKS}, doctored)
        for check, cases in DOCTORED.items():
            for case, events in cases.items():
                with self.subTest(check=check, case=case):
                    self.assertEqual(breaches(events), {check})

    def test_what_is_allowed_passes(self) -> None:
        for case, events in CLEAN.items():
            with self.subTest(case=case):
                self.assertEqual(breaches(events), set())
