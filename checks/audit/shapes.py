"""The query shapes of a wide run: each one's SQL, and the rows that it must give, worked out plainly."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from decimal import Decimal
from fractions import Fraction
from typing import NamedTuple, TypeVar

from audit.record import Reading

Row = tuple[int | Decimal | float | str | None, ...]
"""Only a true row holds a float, which stands for a DOUBLE."""
Key = TypeVar("Key")

METERS = 4
# They share prefixes, need quoting, differ only in case or in Unicode's normal form, and come near the length limit.
SITE_PREFIXES = ["site", "SITE", 'a,"b" ', "caf\u00e9", "cafe\u0301", "\uff21", "\U0001f50c", "x" * 240, "0"]


def site(home: int) -> str:
    """The named stream's readings are recorded like the others: `home` gives the site, and `plug` is the sequence."""
    number, prefix = divmod(home, len(SITE_PREFIXES))
    return f"{SITE_PREFIXES[prefix]}{number}"


def meter(plug: int) -> int:
    return plug % METERS


class Shape(NamedTuple):
    sql: str
    key_length: int
    rows: Callable[[list[Reading], int], Iterable[Row]]


def _loads(window: Iterable[Reading], key: Callable[[Reading], Key]) -> dict[Key, list[Decimal]]:
    """Each group's loads in watts, sorted."""
    groups = defaultdict(list)
    for reading in window:
        groups[key(reading)].append(reading.milliwatts or 0)
    return {group: [Decimal(load).scaleb(-3) for load in sorted(loads)] for group, loads in groups.items()}


def _percentile(ordered: list[Decimal], share: str) -> Decimal:
    return ordered[max(1, math.ceil(Fraction(share) * len(ordered))) - 1]


def _mean(loads: list[Decimal]) -> float:
    return float(sum(loads) / len(loads))


def _home_stats(window: list[Reading], _: int) -> Iterable[Row]:
    for home, loads in _loads(window, lambda each: each.home).items():
        yield home, len(loads), loads[0], loads[-1], _mean(loads), sum(load for load in loads if load < 0) or None


def _top_homes(window: list[Reading], _: int) -> Iterable[Row]:
    totals = [(home, sum(loads)) for home, loads in _loads(window, lambda each: each.home).items()]
    return sorted(totals, key=lambda row: (-row[1], row[0]))[:10]


def _quiet_plugs(window: list[Reading], end: int) -> Iterable[Row]:
    last_ms = {(each.home, each.plug): each.time_ms for each in sorted(window)}
    return [(*plug, Decimal(ms).scaleb(-3)) for plug, ms in last_ms.items() if ms < (end - 2) * 1000]


def _typical_plug(window: list[Reading], _: int) -> Iterable[Row]:
    plugs = _loads(window, lambda each: (each.home, each.plug))
    medians = sorted(_percentile(loads, "0.5") for loads in plugs.values())
    return [(_percentile(medians, "0.5"), medians[-1], len(medians))] if medians else []


def _home_sizes(window: list[Reading], _: int) -> Iterable[Row]:
    return Counter(Counter(each.home for each in window).values()).items()


def _spread_while_on(window: list[Reading], _: int) -> Iterable[Row]:
    for loads in _loads((each for each in window if (each.milliwatts or 0) > 0), lambda _: 0).values():
        yield len(loads), loads[0], loads[-1], _mean(loads), _percentile(loads, "0.1"), _percentile(loads, "0.99")


def _site_quantiles(window: list[Reading], _: int) -> Iterable[Row]:
    for name, loads in _loads(window, lambda each: site(each.home)).items():
        yield name, _percentile(loads, "0.5"), _percentile(loads, "0.99"), _percentile(loads[::-1], "0.25")


def _site_totals(window: list[Reading], _: int) -> Iterable[Row]:
    for name, loads in _loads(window, lambda each: site(each.home)).items():
        yield name, len(loads), sum(loads), _mean(loads)


def _meter_medians(window: list[Reading], _: int) -> Iterable[Row]:
    for number, loads in _loads(window, lambda each: meter(each.plug)).items():
        yield number, _percentile(loads, "0.5"), len(loads), loads[-1]


def _busy_sites(window: list[Reading], _: int) -> Iterable[Row]:
    counts = Counter(site(each.home) for each in window)
    return sorted(counts.items(), key=lambda row: (-row[1], row[0].encode("utf-16-be")))[2:14]


def _quantile(share: str, order: str = "") -> str:
    return f"PERCENTILE_DISC({share}) WITHIN GROUP (ORDER BY load {order})"


SHAPES = {
    "home_stats": Shape(
        "SELECT home, COUNT(*) AS n, MIN(load) AS low, MAX(load) AS high, AVG(load) AS mean,"
        " SUM(load) FILTER (WHERE load < 0) AS fed_in FROM {window} GROUP BY window_end, home",
        1,
        _home_stats,
    ),
    "top_homes": Shape(
        "SELECT home, SUM(load) AS total FROM {window} GROUP BY window_end, home ORDER BY total DESC LIMIT 10",
        1,
        _top_homes,
    ),
    "quiet_plugs": Shape(
        "SELECT home, plug, MAX(ts) AS last_seen FROM {window} GROUP BY window_end, home, plug"
        " HAVING MAX(ts) < window_end - INTERVAL '2' SECOND",
        2,
        _quiet_plugs,
    ),
    "typical_plug": Shape(
        "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS m FROM {window} GROUP BY window_end, home, plug)"
        " SELECT MEDIAN(m) AS typical, MAX(m) AS high, COUNT(*) AS plugs FROM plugs GROUP BY window_end",
        0,
        _typical_plug,
    ),
    "home_sizes": Shape(
        "WITH homes AS (SELECT window_end, home, COUNT(*) AS n FROM {window} GROUP BY window_end, home)"
        " SELECT n, COUNT(*) AS homes FROM homes GROUP BY window_end, n",
        1,
        _home_sizes,
    ),
    "spread_while_on": Shape(
        "SELECT COUNT(*) AS n, MIN(load) AS low, MAX(load) AS high, AVG(load) AS mean,"
        f" {_quantile('0.1')} AS p10, {_quantile('0.99')} AS p99 FROM {{window}} WHERE load > 0 GROUP BY window_end",
        0,
        _spread_while_on,
    ),
    "site_quantiles": Shape(
        f"SELECT site, MEDIAN(load) AS p50, {_quantile('0.99')} AS p99, {_quantile('0.25', 'DESC')} AS top_quarter"
        " FROM {window} GROUP BY window_end, site",
        1,
        _site_quantiles,
    ),
    "site_totals": Shape(
        "SELECT site, COUNT(*) AS n, SUM(load) AS total, AVG(load) AS mean FROM {window} GROUP BY window_end, site",
        1,
        _site_totals,
    ),
    "meter_medians": Shape(
        "SELECT meter, MEDIAN(load) AS p50, COUNT(*) AS n, MAX(load) AS high FROM {window} GROUP BY window_end, meter",
        1,
        _meter_medians,
    ),
    "busy_sites": Shape(
        "SELECT site, COUNT(*) AS n FROM {window} GROUP BY window_end, site ORDER BY n DESC LIMIT 12 OFFSET 2",
        1,
        _busy_sites,
    ),
}
