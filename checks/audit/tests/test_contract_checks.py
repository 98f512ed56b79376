import json
import unittest
from dataclasses import replace

from audit.checks import OVERLOAD_CHECKS, checks_for
from audit.checks.evidence import Evidence
from audit.checks.paths import reached
from audit.job import SWARM, SWARM_TASKS
from audit.record import Batch, Decision, Eased, Event, Fault, Promised, Reading, Span, Subscription
from audit.tests.sample import EXACT, READINGS, ROWS, SLIDE, URL, T, record, send, subscription

HELD: dict[str, object] = {"level": "approximate", "rank_error": 0.01, "degraded": True, "cause": "overload: busy"}
LATE: dict[str, object] = {"delayed": True, "cause": "overload: busy"}
# The sample's readings stay in a plug's window for six slides. The overload covers the second and third.
SLIDES = range(SLIDE, SLIDE + 8)
SHORT = (SLIDE + 1, SLIDE + 2)
STEPS = ["left background to one replica", "left tolerant to one replica", "moved tolerant to its fallback"]


def decision(at: float, action: str) -> Decision:
    return Decision(int(at * 1000), action, "overload")


def line(task: str, slide: int, label: dict[str, object], median: int = 0) -> tuple[float, str]:
    ledger = task == "swarm_ledger"
    result = {
        "window_end": slide,
        "quality": EXACT | label,
        "decided_at": slide + (3.2 if label.get("delayed") else 2.5),
        "slide_readings": 4 if slide == SLIDE else 0,
        "globals": {} if ledger else {"fleet_median": median},
        "rows": ROWS[SWARM_TASKS[task].shape] if slide < SLIDE + (1 if ledger else 6) else [],
    }
    return slide + 3.5, json.dumps(result)


def following(task: str, label: dict[str, object] | None = None, slides: tuple[int, ...] = SHORT) -> Subscription:
    lines = [line(task, slide, label if label and slide in slides else {}) for slide in SLIDES]
    return replace(subscription(task), lines=lines)


def overload_record(**changes: list[Event]) -> list[Event]:
    parts: dict[str, list[Event]] = {
        "steps": [decision(T + number, step) for number, step in enumerate(STEPS)],
        "tolerant": [following("tolerant", HELD)],
        "background": [following("background", LATE)],
        "end": [Eased(SLIDE + 2), decision(SLIDE + 9, "ended the overload")],
        "more": [],
    }
    return [
        Span(SLIDE, SLIDE, [URL], swarm=True),
        *record(),
        Batch(1, READINGS, SWARM),
        replace(send(1, T, saved=4), stream=SWARM),
        following("swarm_ledger"),
        following("strict"),
        Promised(["held", "delayed by overload"]),
        *(event for part in (parts | changes).values() for event in part),
    ]


def held_at(median: int) -> list[Event]:
    tolerant = following("tolerant", HELD)
    tolerant.lines[2] = line("tolerant", SLIDE + 2, HELD, median)
    return [tolerant]


DOCTORED: dict[str, dict[str, dict[str, list[Event]]]] = {
    "overloaded_stream_is_true": {
        "a dropped reading": {
            "more": [
                Batch(2, [READINGS[0]._replace(time_ms=T * 1000 + 1)], SWARM),
                replace(send(2, T, saved=1), stream=SWARM),
            ]
        },
        "held past its label": {"tolerant": held_at(3)},
        "over a rate that there is not": {
            "more": [
                Batch(2, [READINGS[0]._replace(plug=9)], SWARM),
                replace(send(2, T, refused="over_rate"), stream=SWARM),
            ]
        },
    },
    "only_a_declared_overload_degrades": {
        "never decided": {"steps": [decision(T, step) for step in STEPS[:2]]},
        "another cause": {"tolerant": [following("tolerant", HELD | {"cause": "waited"})]},
        "not held": {"tolerant": held_at(3)},
    },
    "lowest_priority_gives_way_first": {
        "steps": {"steps": [decision(T - number, step) for number, step in enumerate(STEPS)]},
        "results": {"background": [following("background")]},
        "one result": {"tolerant": [following("tolerant", HELD, SHORT[:1])], "background": [following("background")]},
        "the lower one follows": {"background": [following("background", LATE, SHORT[1:])]},
        "late, not degraded": {"tolerant": [following("tolerant", LATE)], "background": [following("background")]},
    },
    "nothing_flaps": {
        "at once": {"more": [decision(T + 6, STEPS[2])]},
        "with no doubling": {"more": [decision(T + 10, STEPS[0]), decision(T + 20, STEPS[0])]},
    },
    "all_return_to_exact": {
        "never ended": {"end": [Eased(SLIDE + 2)]},
        "still degraded": {"tolerant": [following("tolerant", HELD, (SLIDE + 5,))]},
        "still late": {"background": [following("background", LATE, (*SHORT, SLIDES[-1]))]},
    },
    "promised_paths_occur": {"nothing was held": {"tolerant": [following("tolerant")]}},
    "in_order_without_gaps": {"a task that never yields": {"background": []}},
}


def breaches(events: list[Event]) -> set[str]:
    evidence = Evidence(events)
    return {check.__name__ for check in checks_for(evidence) if any(check(evidence))}


class OverloadChecksTest(unittest.TestCase):
    def test_each_check_fails_on_its_doctored_records(self) -> None:
        self.assertLessEqual({check.__name__ for check in OVERLOAD_CHECKS}, DOCTORED.keys())
        for check, cases in DOCTORED.items():
            for case, changes in cases.items():
                with self.subTest(check=check, case=case):
                    self.assertIn(check, breaches(overload_record(**changes)))

    def test_a_clean_record_passes(self) -> None:
        self.assertEqual(breaches(overload_record()), set())

    def test_a_lower_task_that_has_waited_first_may_catch_up_first(self) -> None:
        self.assertEqual(breaches(overload_record(background=[following("background", LATE, SHORT[:1])])), set())

    def test_a_step_may_be_taken_again_after_waits_that_double(self) -> None:
        again: list[Event] = [decision(T + 8, STEPS[0]), decision(T + 24, STEPS[0])]
        self.assertEqual(breaches(overload_record(more=again)), set())


class PathsTest(unittest.TestCase):
    def test_a_result_before_the_close_is_early_or_a_tie(self) -> None:
        early = subscription("median_early", {"level": "approximate"})
        self.assertEqual(+reached(Evidence([early])), {"early": 1})
        self.assertEqual(+reached(Evidence([subscription("median_early")])), {"exact by tie": 1})
        self.assertEqual(+reached(Evidence([subscription("median_early", decided_at=SLIDE + 2)])), {})

    def test_a_median_is_held_in_a_fault_if_its_slide_closed_then(self) -> None:
        paths = reached(Evidence([following("tolerant", HELD), Fault(SLIDE + 3.5, SLIDE + 9, "kill", "")]))
        self.assertEqual((paths["held"], paths["held in a fault"]), (2, 1))

    def test_a_boundary_move_counts_for_the_skew_of_the_readings_before_it(self) -> None:
        def paths(loads: list[int], homes: list[int]) -> set[str]:
            readings = [
                Reading(T * 1000, home, plug, load) for plug, (home, load) in enumerate(zip(homes, loads, strict=True))
            ]
            moved = decision(SLIDE + 2, "moved the value-range boundaries of checked")
            return set(+reached(Evidence([Batch(1, readings), send(1, T, saved=10), moved]))) - {"boundary moves"}

        spread, apart = [5**power for power in range(10)], list(range(10))
        self.assertEqual(paths(spread, apart), set())
        self.assertEqual(paths([7] * 7 + [1, 90, 900], apart), {"boundary moves at one value"})
        self.assertEqual(paths([*range(70, 77), 1, 900, 9000], apart), {"boundary moves in a hot range"})
        self.assertEqual(paths(spread, [0, *range(9)]), {"boundary moves with a huge home"})
