"""The checked stream's readings: a small fleet whose median moves, and rows that earn every kind of verdict."""

import math
import random

from audit.job import AHEAD_S, HOMES, LATENESS_S, MAX_RATE
from audit.record import Reading

TICKS_A_SECOND = 10
PLUGS = 2000
HOUR_MS = 3_600_000


class Fleet:
    def __init__(self, seed: int) -> None:
        self._random = random.Random(seed)
        homes = [self._random.getrandbits(64) - 2**63 for _ in range(HOMES)]
        self._plugs = [(self._random.choice(homes), plug, self._random.lognormvariate(9, 1.5)) for plug in range(PLUGS)]
        self._ticks = 0

    def tick(self, now_ms: int) -> list[list[Reading]]:
        """The batches to send now, all at once, so that those which share identities race."""
        self._ticks += 1
        chance = self._random.random
        plugs = self._plugs[self._ticks % TICKS_A_SECOND :: TICKS_A_SECOND]
        regular = [self._reading(plug, now_ms - self._random.randrange(300)) for plug in plugs if chance() < 0.85]
        batches = [regular]
        if chance() < 0.1:
            batches.append(list(regular))
        if chance() < 0.1:
            batches.append([self._altered(reading) for reading in regular[:20]])
        if chance() < 0.1:
            regular += [regular[0], self._altered(regular[1]), regular[2]._replace(plug=-1, milliwatts=None)]
        if chance() < 0.3:
            # These straddle the close of their seconds.
            batches.append(self._some(30, now_ms - (LATENESS_S + 2) * 1000, 2500))
        if chance() < 0.05:
            batches.append(self._some(3, now_ms + (AHEAD_S - 1) * 1000, 3000) + self._some(3, now_ms + HOUR_MS, 1))
        if chance() < 0.05:
            batches.append(self._some(3, now_ms - HOUR_MS // 2, 1000))
        if chance() < 0.01:
            batches.append(self._burst(now_ms // 1000 * 1000))
        return batches

    def _reading(self, plug: tuple[int, int, float], time_ms: int) -> Reading:
        home, number, rating = plug
        if self._random.random() < 0.3:
            return Reading(time_ms, home, number, self._random.choice([0, 0, 0, -1500]))
        demand = 1.2 + math.sin(self._ticks / TICKS_A_SECOND / 7)
        return Reading(time_ms, home, number, min(int(rating * demand * self._random.uniform(0.5, 1.5)), 10**8))

    def _altered(self, reading: Reading) -> Reading:
        return reading._replace(milliwatts=self._random.randrange(10**6))

    def _some(self, count: int, from_ms: int, spread_ms: int) -> list[Reading]:
        plugs = self._random.sample(self._plugs, count)
        return [self._reading(plug, from_ms + self._random.randrange(spread_ms)) for plug in plugs]

    def _burst(self, second_ms: int) -> list[Reading]:
        """Takes a second past max_rate, all on one side of the median, where an early answer is hurt most."""
        plugs = self._random.sample(self._plugs, self._random.choice([3, 500]))
        milliwatts = self._random.choice([-2000, 10**8])
        return [
            Reading(second_ms + row // len(plugs), *plugs[row % len(plugs)][:2], milliwatts) for row in range(MAX_RATE)
        ]
