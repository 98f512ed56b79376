"""The streams and tasks under audit. Windows are short, so that slides expire all through a run."""

import json
from dataclasses import dataclass
from typing import Literal

CHECKED = "checked"
BULK = "readings"  # The stream that `surety generate` sends to.
FLOOD = "flood"

LATENESS_S = 2
AHEAD_S = 10
MAX_RATE = 3000
HOMES = 300
PLUG_WINDOW_S = 6


@dataclass(frozen=True)
class Task:
    name: str
    stream: str
    shape: Literal["ledger", "median", "outliers"]
    window_s: int
    ceiling_s: int = LATENESS_S + 1
    rank_error: float = 0
    fallback_error: float | None = None
    min_coverage: float = 1

    def sql(self) -> str:
        if self.shape == "ledger":
            return f"SELECT COUNT(*) AS n, SUM(load) AS total FROM {self._hop(self.window_s)} GROUP BY window_end"
        fleet = f"MEDIAN(load) AS fleet_median FROM {self._hop(self.window_s)} GROUP BY window_end"
        if self.shape == "median":
            return f"SELECT {fleet}"
        return (
            "WITH plugs AS (SELECT window_end, home, plug, MEDIAN(load) AS plug_median"
            f" FROM {self._hop(PLUG_WINDOW_S)} GROUP BY window_end, home, plug),"
            f" fleet AS (SELECT window_end, {fleet})"
            " SELECT home, COUNT(*) FILTER (WHERE plug_median > fleet_median) AS above, COUNT(*) AS plugs"
            " FROM plugs JOIN fleet USING (window_end) GROUP BY window_end, home"
        )

    def contract(self) -> dict[str, object]:
        quality = {"rank_error": self.rank_error} if self.rank_error else "exact"
        contract: dict[str, object] = {"quality": quality, "ceiling": f"{self.ceiling_s}s"}
        if self.fallback_error is not None:
            coverage = {"min_coverage": self.min_coverage} if self.min_coverage < 1 else {}
            contract["fallback"] = {"rank_error": self.fallback_error, **coverage}
        return contract

    def _hop(self, seconds: int) -> str:
        return f"HOP(TABLE {self.stream}, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '{seconds}' SECOND)"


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


def manifest() -> bytes:
    stream = {
        "columns": {"ts": "TIMESTAMP", "home": "BIGINT", "plug": "BIGINT", "load": "DECIMAL(9,3)"},
        "time": "ts",
        "key": ["home", "plug"],
        "lateness": f"{LATENESS_S}s",
        "ahead": f"{AHEAD_S}s",
        "clock": "wall",
    }
    streams = {CHECKED: {**stream, "max_rate": MAX_RATE, "remember": "1h"}, BULK: stream, FLOOD: stream}
    tasks = {task.name: {"sql": task.sql(), "contract": task.contract(), "retain": "24h"} for task in TASKS.values()}
    return json.dumps({"streams": streams, "tasks": tasks}).encode()
