import tempfile
import unittest
from pathlib import Path

from audit.injected import as_events, read_faults
from audit.record import Event, Status
from audit.tests.sample import URL, T, record
from audit.tests.test_checks import breaches

REFUSED = "ConnectionRefusedError(111, 'Connection refused')"
STOPS: list[Event] = [Status(URL, T + at, T + at, 0, REFUSED) for at in (20, 40)]


def breaches_with(lines: str, more: list[Event]) -> set[str]:
    events = [*record(), Status(URL, T, T, 200, ""), *more]
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "faults"
        path.write_text(lines)
        return breaches([*events, *as_events(read_faults(path), events)])


class InjectedFaultsTest(unittest.TestCase):
    def test_a_node_that_serves_in_a_cut_fails(self) -> None:
        self.assertEqual(breaches_with(f"{T - 3} {T + 1} cut {URL}", []), {"cut_off_node_stops"})
        self.assertEqual(breaches_with(f"# A pause.\n{T - 3} {T + 1} other {URL}\n", []), set())

    def test_only_a_listed_fault_may_end_a_node(self) -> None:
        self.assertEqual(breaches_with("", STOPS), {"no_node_halts"})
        self.assertEqual(breaches_with(f"{T + 19} {T + 21} down {URL}", STOPS), set())
        again = [*STOPS, Status(URL, T + 30, T + 30, 503, "")]
        self.assertEqual(breaches_with(f"{T + 19} {T + 21} down {URL}", again), {"no_node_halts"})

    def test_results_must_go_on_through_a_lone_fault(self) -> None:
        pause = f"{T + 20} {T + 30} other {URL}\n"
        self.assertEqual(breaches_with(pause, []), {"majority_carries_on"})
        self.assertEqual(breaches_with(pause * 2, []), set())

    def test_a_line_that_would_check_nothing_is_refused(self) -> None:
        for line in [f"1 2 split {URL}", "1 2 cut", f"2 1 cut {URL}", "soon", "1 2 cut http://typo"]:
            with self.subTest(line=line), self.assertRaises(SystemExit):
                breaches_with(line, [])
