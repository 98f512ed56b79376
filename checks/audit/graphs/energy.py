"""The aggregates that follow one key's readings in order of time, worked out plainly. Times are in milliseconds."""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple


class Series(NamedTuple):
    """Times and values in order, from `gap` before the window until its end."""

    points: list[tuple[int, int]]
    start: int
    end: int
    gap: int

    def first(self) -> int | None:
        return next((value for time, value in self.points if time >= self.start), None)

    def last(self) -> int | None:
        return None if self.first() is None else self.points[-1][1]

    def increase(self) -> int | None:
        rises = (
            value - earlier if value >= earlier else value
            for (before, earlier), (time, value) in pairwise(self.points)
            if time >= self.start and time - before <= self.gap
        )
        return None if self.first() is None else sum(rises)

    def integral(self) -> int | None:
        areas = [
            value * held
            for (time, value), (following, _) in pairwise([*self.points, (self.end, 0)])
            if (held := min(following, time + self.gap) - max(time, self.start)) > 0
        ]
        return sum(areas) if areas else None


ORDERED: dict[str, Callable[[Series], int | None]] = {
    "ARG_MIN({value}, {time})": Series.first,
    "ARG_MAX({value}, {time})": Series.last,
    "INCREASE({value}, INTERVAL '{gap}' SECOND)": Series.increase,
    "CAST(1000 * INTEGRAL({value}, INTERVAL '{gap}' SECOND) AS BIGINT)": Series.integral,
}
