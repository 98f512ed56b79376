"""The streams and tasks under audit. Windows are short, so that slides expire all through a run."""

import json
from collections.abc import Iterable
from dataclasses import dataclass

from audit.record import CHECKED as CHECKED
from audit.shapes import SHAPES

NAMED = "named"  # Keyed by text, with a sequence column.
BULK = "readings"  # The stream that `surety generate` sends to.
FLOOD = "flood"
REPLAY = "replay"  # Under a manual clock.
SWARM = "swarm"  # Its plugs multiply until its tasks no longer fit.
BRIEF = "brief"  # Its task's `retain` is shorter than an outage.

LATENESS_S = 2
AHEAD_S = 10
MAX_RATE = 3000
HOMES = 300
PLUG_WINDOW_S = 6
# The named stream's `remember` and its tasks' `retain`. Within a run, keys are freed and split partitions deleted.
NAMED_MEMORY_S = 120
BRIEF_RETAIN_S = 25
# With fewer, one partition's slide would keep a worker from ingest for most of the lateness.
SWARM_PARTITIONS = 24


@dataclass(frozen=True)
class Task:
    name: str
    stream: str
    shape: str  # "ledger", "median", "outliers", or one of SHAPES.
    window_s: int
    ceiling_s: float = LATENESS_S + 1
    rank_error: float = 0
    fallback_error: float | None = None
    min_coverage: float = 1
    slide_s: int = 1
    priority: int = 0
    terms: int = 0  # Needless arithmetic on each plug, which makes the task costly.

    @property
    def key_length(self) -> int:
        return SHAPES[self.shape].key_length if self.shape in SHAPES else int(self.shape == "outliers")

    def slide_from(self, second: int) -> int:
        return second + -second % self.slide_s

    def sql(self) -> str:
        if self.shape in SHAPES:
            tumble = f"TUMBLE(TABLE {self.stream}, DESCRIPTOR(ts), INTERVAL '{self.window_s}' SECOND)"
            window = tumble if self.window_s == self.slide_s else self._hop(self.window_s)
            return SHAPES[self.shape].sql.format(window=window)
        if self.shape == "ledger":
            return f"SELECT COUNT(*) AS n, SUM(load) AS total FROM {self._hop(self.window_s)} GROUP BY window_end"
        fleet = f"MEDIAN(load) AS fleet_median FROM {self._hop(self.window_s)} GROUP BY window_end"
        if self.shape == "median":
            return f"SELECT {fleet}"
        plugs_and_fleet = (
            "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS plug_median"
            f" FROM {self._hop(PLUG_WINDOW_S)} GROUP BY window_end, home, plug),"
            f" fleet AS (SELECT window_end, {fleet})"
        )
        if self.terms:
            return (
                f"{plugs_and_fleet}, gaps AS (SELECT window_end, home, plug_median - fleet_median AS gap"
                " FROM plugs JOIN fleet USING (window_end))"
                f" SELECT home, COUNT(*) FILTER (WHERE {_same_sign(1, self.terms)} > 0) AS above,"
                f" COUNT(*) FILTER (WHERE ABS({_same_sign(1 + self.terms, self.terms)}) >= 0) AS plugs"
                " FROM gaps GROUP BY window_end, home"
            )
        return (
            f"{plugs_and_fleet}"
            " SELECT home, COUNT(*) FILTER (WHERE plug_median > fleet_median) AS above, COUNT(*) AS plugs"
            " FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home"
        )

    def contract(self) -> dict[str, object]:
        quality = {"rank_error": self.rank_error} if self.rank_error else "exact"
        contract: dict[str, object] = {"quality": quality, "ceiling": f"{self.ceiling_s}s", "priority": self.priority}
        if self.fallback_error is not None:
            coverage = {"min_coverage": self.min_coverage} if self.min_coverage < 1 else {}
            contract["fallback"] = {"rank_error": self.fallback_error, **coverage}
        return contract

    def retain(self) -> str:
        return {NAMED: f"{NAMED_MEMORY_S}s", BRIEF: f"{BRIEF_RETAIN_S}s"}.get(self.stream, "24h")

    def _hop(self, seconds: int) -> str:
        slide = f"INTERVAL '{self.slide_s}' SECOND"
        return f"HOP(TABLE {self.stream}, DESCRIPTOR(ts), {slide}, INTERVAL '{seconds}' SECOND)"


def _same_sign(first: int, terms: int) -> str:
    """A long sum with the sign of `gap`, so that a costly task has the rows of a plain one."""
    if terms == 1:
        return f"gap / {first}.5"
    return f"({_same_sign(first, terms // 2)} + {_same_sign(first + terms // 2, terms - terms // 2)})"


TASKS = {
    task.name: task
    for task in [
        Task("ledger", CHECKED, "ledger", 1),
        Task("outliers", CHECKED, "outliers", PLUG_WINDOW_S),
        Task("outliers_lenient", CHECKED, "outliers", 20, fallback_error=0.2, min_coverage=0.4),
        Task("median_long", CHECKED, "median", 75),
        Task("median_early", CHECKED, "median", 20, ceiling_s=1, rank_error=0.05, fallback_error=0.2),
        Task("bulk_outliers", BULK, "outliers", 60),
        Task("flood_median", FLOOD, "median", 5),
    ]
}
SHAPED_TASKS = {
    shape: Task(shape, stream, shape, window_s, slide_s=slide_s)
    for shape, stream, window_s, slide_s in [
        ("home_stats", CHECKED, 7, 2),
        ("top_homes", CHECKED, 10, 1),
        ("quiet_plugs", CHECKED, 6, 1),
        ("typical_plug", CHECKED, 5, 1),
        ("home_sizes", CHECKED, 2, 2),
        ("spread_while_on", CHECKED, 9, 1),
        ("site_quantiles", NAMED, 25, 1),
        ("site_totals", NAMED, 3, 3),
        ("meter_medians", NAMED, 8, 1),
        ("busy_sites", NAMED, 2, 1),
    ]
}
BULK_SAMPLED = Task("bulk_sampled", BULK, "outliers", 10)
WIDE_TASKS = SHAPED_TASKS | {BULK_SAMPLED.name: BULK_SAMPLED}
STANDING_TASKS = TASKS | WIDE_TASKS
TOLERANT = Task("tolerant", SWARM, "outliers", 20, fallback_error=0.05, priority=-1, terms=700)
BACKGROUND = Task("background", SWARM, "outliers", 20, priority=-2, terms=140)
SWARM_TASKS = {
    task.name: task
    for task in [Task("swarm_ledger", SWARM, "ledger", 1), Task("strict", SWARM, "outliers", 20), TOLERANT, BACKGROUND]
}
REPLAY_TASKS = {
    f"replayed_{shape}": Task(f"replayed_{shape}", REPLAY, shape, 4) for shape in ("home_stats", "spread_while_on")
}
# Nothing leaves these windows in a run, so a new replica needs all that was ever saved.
HISTORY_TASKS = {
    task.name: task
    for task in [
        Task("median_hour", CHECKED, "median", 3600),
        Task("home_stats_hour", CHECKED, "home_stats", 3600, slide_s=10),
        Task("typical_plug_hour", CHECKED, "typical_plug", 3600, slide_s=10),
    ]
}
KNOWN_TASKS = STANDING_TASKS | SWARM_TASKS | HISTORY_TASKS
SHARES = {"outliers": 2, "outliers_lenient": 5, "site_quantiles": 3}

_PLUGS: dict[str, object] = {
    "columns": {"ts": "TIMESTAMP", "home": "BIGINT", "plug": "BIGINT", "load": "DECIMAL(9,3)"},
    "time": "ts",
    "key": ["home", "plug"],
    "lateness": f"{LATENESS_S}s",
    "ahead": f"{AHEAD_S}s",
    "clock": "wall",
}
_CHECKED = _PLUGS | {"max_rate": MAX_RATE, "remember": "1h"}
_SITES: dict[str, object] = {
    "columns": {"ts": "TIMESTAMP", "site": "VARCHAR", "meter": "BIGINT", "seq": "BIGINT", "load": "DECIMAL(9,3)"},
    "key": ["site", "meter"],
    "sequence": "seq",
    "remember": f"{NAMED_MEMORY_S}s",
}
# With no `max_rate`, only a held median can be approximate.
_SWARM = _PLUGS | {"remember": "1h", "partitions": SWARM_PARTITIONS}
STREAMS = {CHECKED: _CHECKED, BULK: _PLUGS, FLOOD: _PLUGS, NAMED: _CHECKED | _SITES, SWARM: _SWARM}
PROBED_STREAM = _PLUGS | {"partitions": 5}
REPLAY_STREAMS = {REPLAY: _PLUGS | {"clock": "manual", "partitions": 3}}


def manifest(wide: bool, swarm: bool, history: bool) -> bytes:
    further = (SWARM_TASKS if swarm else {}) | (HISTORY_TASKS if history else {})
    tasks = ((STANDING_TASKS if wide else TASKS) | further).values()
    return manifest_of({task.stream: STREAMS[task.stream] for task in tasks}, tasks)


def manifest_of(streams: dict[str, dict[str, object]], tasks: Iterable[Task]) -> bytes:
    declared = {task.name: {"sql": task.sql(), "contract": task.contract(), "retain": task.retain()} for task in tasks}
    return json.dumps({part: each for part, each in [("streams", streams), ("tasks", declared)] if each}).encode()
