"""The checked stream's readings: a small fleet whose median moves, and rows that earn every kind of verdict."""

import math
import random

from audit.job import AHEAD_S, HOMES, LATENESS_S, MAX_RATE
from audit.record import Reading

TICKS_A_SECOND = 10
PLUGS = 2000
HOUR_MS = 3_600_000
BURST_MILLIWATTS = [-2000, 10**8]
HOT_TICKS = 250
ONE_VALUE = 7000
SITES = 45
CALM_SWARM = 100
LARGEST_SWARM = 50_000
SWARM_PERIOD_TICKS = 30
SWARM_LEAD_MS = (
    3000  # Its readings are sent early, so that they are saved even by workers that are slow to get to them.
)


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
        milliwatts = self._random.choice(BURST_MILLIWATTS)
        return [
            Reading(second_ms + row // len(plugs), *plugs[row % len(plugs)][:2], milliwatts) for row in range(MAX_RATE)
        ]


class HotFleet(Fleet):
    """70% of readings lie in a narrow range, which moves. Now and then the range is a single value.

    One home has a fifth of all plugs.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._plugs[: PLUGS // 5] = [(self._plugs[0][0], plug, rating) for _, plug, rating in self._plugs[: PLUGS // 5]]
        self.single_value: bool | None = None  # None leaves it to the spell.

    def _reading(self, plug: tuple[int, int, float], time_ms: int) -> Reading:
        reading = super()._reading(plug, time_ms)
        if self._random.random() < 0.3:
            return reading
        spell = self._ticks // HOT_TICKS
        low = [40, 900_000, 3000, 60_000, 200][spell % 5]
        if self.single_value:
            return reading._replace(milliwatts=ONE_VALUE)
        single = self.single_value is None and spell % 4 == 3
        return reading._replace(milliwatts=low + (0 if single else self._random.randrange(low)))


class SiteFleet(Fleet):
    """Few keys, and few times a second, so that many readings differ only in their sequence. Sites come and go."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._plugs = [(self._random.randrange(SITES), plug, rating) for _, plug, rating in self._plugs[:500]]

    def _reading(self, plug: tuple[int, int, float], time_ms: int) -> Reading:
        reading = super()._reading(plug, time_ms // 250 * 250)
        return reading._replace(home=reading.home + self._ticks // TICKS_A_SECOND // 3)

    def _burst(self, second_ms: int) -> list[Reading]:
        return [Reading(second_ms, 0, 2**62 + sequence, sequence) for sequence in range(300)]


class Swarm(Fleet):
    """Any number of plugs, which report seldom: they cost ingest little, and a task that judges each one much.

    The median drifts by up to a hundredth of the ranks in two seconds, so a held one lasts a while and is then let go.
    """

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.size = CALM_SWARM
        homes = [home for home, _, _ in self._plugs]
        self._plugs = [
            (homes[plug % PLUGS], plug, self._random.lognormvariate(9, 1.5)) for plug in range(LARGEST_SWARM)
        ]

    def tick(self, now_ms: int) -> list[list[Reading]]:
        self._ticks += 1
        demand = math.exp(math.sin(self._ticks / TICKS_A_SECOND / 20) / 2)
        plugs = self._plugs[self._ticks % SWARM_PERIOD_TICKS : self.size : SWARM_PERIOD_TICKS]
        return [
            [
                Reading(now_ms + SWARM_LEAD_MS, home, plug, min(int(rating * demand), 10**8))
                for home, plug, rating in plugs
            ]
        ]
