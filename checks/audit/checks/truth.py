"""The true answers, by sorting the acknowledged readings of each window."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Iterable
from decimal import Decimal
from itertools import chain

from audit.job import PLUG_WINDOW_S, Task
from audit.record import Reading
from audit.shapes import Row


def median(ordered: list[int]) -> int | None:
    return ordered[(len(ordered) - 1) // 2] if ordered else None


class Truth:
    def __init__(self, readings: Iterable[Reading]) -> None:
        self._slides: dict[int, list[Reading]] = defaultdict(list)
        for reading in readings:
            self._slides[reading.slide].append(reading)
        self._loads = {
            end: array("q", sorted(each.milliwatts or 0 for each in slide)) for end, slide in self._slides.items()
        }

    def window(self, slide: int, window_s: int) -> list[Reading]:
        return list(chain(*(self._slides.get(slide - age, ()) for age in range(window_s))))

    def counts(self) -> Counter[int]:
        return Counter({slide: len(readings) for slide, readings in self._slides.items()})

    def loads(self, slide: int, window_s: int) -> list[int]:
        return sorted(chain(*(self._loads.get(end, ()) for end in range(slide - window_s + 1, slide + 1))))

    def rows(self, task: Task, slide: int, fleet_median: int | None) -> frozenset[Row]:
        """What the task's query gives with this value for the global median."""
        if task.shape == "ledger":
            loads = self.loads(slide, task.window_s)
            return frozenset([(len(loads), Decimal(sum(loads)) / 1000)] if loads else [])
        if fleet_median is None:
            return frozenset()
        if task.shape == "median":
            return frozenset([(Decimal(fleet_median) / 1000,)])
        plugs = defaultdict(list)
        for _, home, plug, load in self.window(slide, PLUG_WINDOW_S):
            plugs[home, plug].append(load or 0)
        above = defaultdict(list)
        for (home, _), loads in plugs.items():
            above[home].append((median(sorted(loads)) or 0) > fleet_median)
        return frozenset((home, sum(flags), len(flags)) for home, flags in above.items())
