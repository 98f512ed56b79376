"""Random queries, each as SQL and as a brute force over the saved rows."""

import random
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache
from typing import Any, TypeVar

from audit.graphs.energy import ORDERED, Series

Row = dict[str, Any]
Rows = Callable[[int], list[Row]]
Answer = TypeVar("Answer")

CEILING_S = 6
STREAMS = {"readings": ["home", "plug", "load"], "meters": ["feeder", "load"]}
# The first column is the key.
TABLES = {"homes": ["home", "feeder", "weight"], "feeders": ["feeder", "region", "cap"], "plugs": ["plug", "kind"]}
TEXTS = ("feeder", "region", "kind")
GROUPS = ("home", "plug", *TEXTS)
AGGREGATES: dict[str, Callable[[list[int]], int | None]] = {
    "COUNT({})": len,
    "COUNT(DISTINCT {})": lambda values: len(set(values)),
    "SUM({})": lambda values: sum(values) if values else None,
    "MIN({})": lambda values: min(values, default=None),
    "MAX({})": lambda values: max(values, default=None),
    "MEDIAN({})": lambda values: _percentile(values, 50),
    "PERCENTILE_DISC(0.95) WITHIN GROUP (ORDER BY {})": lambda values: _percentile(values, 95),
}
_CACHES: list[Callable[[], None]] = []


def _cached(answer: Callable[[int], Answer]) -> Callable[[int], Answer]:
    cached = cache(answer)
    _CACHES.append(cached.cache_clear)
    return cached


def _percentile(values: list[int], percent: int) -> int | None:
    return sorted(values)[(percent * len(values) - 1) // 100] if values else None


class Saved:
    """The rows that were acknowledged, with their times in milliseconds. Ask it only once all have verdicts."""

    def __init__(self) -> None:
        self.slides: dict[tuple[str, int], list[Row]] = defaultdict(list)
        # The columns that each stream has gained.
        self.appended: dict[str, list[str]] = defaultdict(list)
        self._versions: dict[tuple[str, Any], list[Row]] = defaultdict(list)

    def clear(self) -> None:
        self.slides.clear()
        self._versions.clear()
        for forget in _CACHES:
            forget()

    def add(self, source: str, row: Row) -> None:
        if source in STREAMS:
            self.slides[source, row["ts"] // 1000 + 1].append(row)
        else:
            versions = self._versions[source, row[TABLES[source][0]]]
            versions.append(row)
            versions.sort(key=lambda version: version["ts"])

    def as_of(self, table: str, key: Any, time_ms: int) -> Row | None:
        versions = self._versions[table, key]
        count = bisect_right(versions, time_ms, key=lambda version: version["ts"])
        values = {column: versions[count - 1][column] for column in TABLES[table][1:]} if count else {}
        return values if any(value is not None for value in values.values()) else None


@dataclass(frozen=True)
class Relation:
    sql: str
    keys: list[str]
    columns: list[str]
    slide: int
    rows: Rows
    task: str = ""
    # Whether it reads a task that may withhold rows, or is one.
    partial: bool = False

    @property
    def source(self) -> str:
        return self.task or f"({self.sql})"


class Graph:
    def __init__(self, seed: int, saved: Saved) -> None:
        self.tasks: dict[str, Relation] = {}
        self._random = random.Random(seed)
        self._saved = saved
        self._names = 0

    def invent(self) -> tuple[Relation, dict[str, Any]]:
        """A new task, with its part of a manifest. Some repeat an earlier query, and so share its vertices."""
        fallback: dict[str, Any] = {}
        draw = self._random.random()
        if draw < 0.15 or not self.tasks:
            relation, fallback = self._of_stream(by_home=True), {"min_coverage": 0.01}
        elif draw < 0.25:
            relation = self._random.choice(list(self.tasks.values()))
        else:
            relation = self._relation(depth=2)
        fallback |= {"inherit": True} if relation.partial else {}
        contract = {"ceiling": f"{CEILING_S}s", **({"fallback": fallback} if fallback else {})}
        return replace(relation, task=self._name("t"), partial=bool(fallback)), {
            "sql": relation.sql,
            "contract": contract,
        }

    def _name(self, prefix: str) -> str:
        self._names += 1
        return f"{prefix}{self._names}"

    def _relation(self, depth: int) -> Relation:
        if not depth or self._random.random() < 0.35:
            return self._over_task() if self._random.random() < 0.4 else self._of_stream()
        step = self._random.choice(
            [self._to_table, self._to_table, self._by_key, self._by_key, self._regrouped, self._top]
        )
        return step(self._input(depth - 1))

    def _input(self, depth: int) -> Relation:
        return self._random.choice(list(self.tasks.values())) if self._random.random() < 0.6 else self._relation(depth)

    def _of_stream(self, by_home: bool = False) -> Relation:
        stream = "readings" if by_home or self._random.random() < 0.75 else "meters"
        columns = {column: f"r.{column}" for column in STREAMS[stream] + self._saved.appended[stream]}
        joins = ""

        @_cached
        def readings(end: int) -> list[Row]:
            return [dict.fromkeys(self._saved.appended[stream]) | row for row in self._saved.slides[stream, end]]

        rows: Rows = readings
        for table, (key, *values) in TABLES.items():
            if key in columns and not by_home and self._random.random() < (0.3 if table == "plugs" else 0.6):
                join = self._random.choice(["JOIN", "LEFT JOIN"])
                joins += (
                    f" {join} {table} FOR SYSTEM_TIME AS OF r.ts AS {table[0]} ON {columns[key]} = {table[0]}.{key}"
                )
                columns |= {value: f"{table[0]}.{value}" for value in values}
                rows = self._looked_up(rows, join, table, lambda row, _: row["ts"])
        slide, size = self._random.choice([1, 1, 1, 1, 2]), self._random.choice([2, 4, 10, 40])
        source = f"{_hop(stream, 'ts', slide, size)} AS r{joins}"
        if self._random.random() < 0.4:
            return self._in_order(source, columns, STREAMS[stream][:-1], "r.ts", slide, size, rows)
        return self._grouped(source, columns, slide, _window(rows, size), ["home"] if by_home else None)

    def _over_task(self) -> Relation:
        task = self._random.choice(list(self.tasks.values()))
        slide, size = self._random.choice([1, 1, 1, 2]), self._random.choice([2, 6, 20])
        source = f"{_hop(task.task, 'window_time', slide, size)} AS r"
        columns = {column: f"r.{column}" for column in task.columns}

        def rows(end: int) -> list[Row]:
            return [] if end % task.slide else [row | {"ts": 1000 * end - 1} for row in task.rows(end)]

        if task.keys and self._random.random() < 0.4:
            relation = self._in_order(source, columns, task.keys, "r.window_time", slide, size, rows)
        else:
            relation = self._grouped(source, columns, slide, _window(rows, size))
        return replace(relation, partial=task.partial)

    def _in_order(
        self, source: str, columns: dict[str, str], keys: list[str], time: str, slide: int, size: int, seconds: Rows
    ) -> Relation:
        column = self._random.choice([column for column in columns if column not in GROUPS])
        gap, filtered = self._random.choice([1, 2, 7, 15]), self._random.random() < 0.5
        forms = {self._name("v"): form for form in self._random.sample(list(ORDERED), 3)}

        @_cached
        def rows(end: int) -> list[Row]:
            grouped = defaultdict(list)
            for row in _window(seconds, size + gap)(end):
                if not filtered or _passes(row[column]):
                    grouped[tuple(row[key] for key in keys)].append(row)
            found = []
            for key, group in grouped.items():
                points = sorted((row["ts"], abs(row[column]) % 10_000) for row in group if row[column] is not None)
                series = Series(points, 1000 * (end - size), 1000 * end, 1000 * gap)
                values = {name: ORDERED[form](series) for name, form in forms.items()}
                if any(row["ts"] >= series.start for row in group) or set(values.values()) != {None}:
                    found.append(dict(zip(keys, key, strict=True)) | values)
            return found

        # Small enough that integrals of integrals cannot overflow.
        value = f"MOD(ABS({columns[column]}), 10000)"
        selected = {name: form.format(value=value, time=time, gap=gap) for name, form in forms.items()}
        sql = _select(source, columns, keys, selected, column if filtered else "")
        return Relation(sql, keys, [*keys, *forms], slide, rows)

    def _regrouped(self, left: Relation) -> Relation:
        columns = {column: f"r.{column}" for column in left.columns}
        return replace(self._grouped(f"{left.source} AS r", columns, left.slide, left.rows), partial=left.partial)

    def _grouped(
        self, source: str, columns: dict[str, str], slide: int, window: Rows, by: list[str] | None = None
    ) -> Relation:
        groups = [column for column in columns if column in GROUPS]
        numbers = [column for column in columns if column not in GROUPS]
        keys = by or self._random.sample(groups, min(len(groups), self._random.choice([0, 1, 1, 1, 1, 2, 2])))
        measures = {
            self._name("v"): (form, self._random.choice(numbers)) for form in self._random.sample(list(AGGREGATES), 2)
        }
        tested = self._random.choice([*numbers, "", "", ""])

        @_cached
        def rows(end: int) -> list[Row]:
            grouped = defaultdict(list)
            for row in window(end):
                if not tested or _passes(row[tested]):
                    grouped[tuple(row[key] for key in keys)].append(row)
            return [
                dict(zip(keys, key, strict=True))
                | {
                    name: AGGREGATES[form]([row[column] for row in group if row[column] is not None])
                    for name, (form, column) in measures.items()
                }
                for key, group in grouped.items()
            ]

        selected = {name: form.format(columns[column]) for name, (form, column) in measures.items()}
        return Relation(_select(source, columns, keys, selected, tested), keys, [*keys, *measures], slide, rows)

    def _looked_up(self, left: Rows, join: str, table: str, time_ms: Callable[[Row, int], int]) -> Rows:
        key, *values = TABLES[table]
        return _joined(left, join, values, lambda row, end: self._saved.as_of(table, row[key], time_ms(row, end)))

    def _to_table(self, left: Relation) -> Relation:
        fitting = [name for name, (key, *rest) in TABLES.items() if {key, *rest} & {*left.columns} == {key}]
        if not fitting:
            return self._by_key(left)
        table, join = self._random.choice(fitting), self._random.choice(["JOIN", "LEFT JOIN"])
        key, *values = TABLES[table]
        clause = f"{join} {table} FOR SYSTEM_TIME AS OF l.window_end AS r ON l.{key} = r.{key}"
        rows = self._looked_up(left.rows, join, table, lambda _, end: 1000 * end - 1)
        return _widened(left, clause, {value: value for value in values}, rows)

    def _by_key(self, left: Relation) -> Relation:
        right = self._input(0)
        while right.slide != left.slide or not {*right.keys} <= {*left.columns}:
            right = self._input(0)
        join = self._random.choice(["JOIN", "LEFT JOIN"])
        name, taken = self._name("v"), [column for column in right.columns if column not in GROUPS][-1]

        @_cached
        def index(end: int) -> dict[tuple[Any, ...], Row]:
            return {tuple(row[key] for key in right.keys): {name: row[taken]} for row in right.rows(end)}

        def match(row: Row, end: int) -> Row | None:
            key = tuple(row[key] for key in right.keys)
            return None if None in key else index(end).get(key)

        equal = " AND ".join(f"l.{key} = r.{key}" for key in ["window_end", *right.keys])
        rows = _joined(left.rows, join, [name], match)
        joined = _widened(left, f"{join} {right.source} AS r ON {equal}", {name: taken}, rows)
        return replace(joined, partial=left.partial or right.partial)

    def _top(self, left: Relation) -> Relation:
        order = [next(column for column in left.columns if column not in GROUPS), *left.keys]
        columns = ", ".join(["window_end", *left.columns])
        sql = f"SELECT {columns} FROM {left.source} AS l ORDER BY {', '.join(order)} LIMIT 3"

        def rows(end: int) -> list[Row]:
            return sorted(left.rows(end), key=lambda row: [(row[each] is None, row[each]) for each in order])[:3]

        return replace(left, sql=sql, rows=rows, task="")


def _hop(source: str, time: str, slide: int, size: int) -> str:
    return f"HOP(TABLE {source}, DESCRIPTOR({time}), INTERVAL '{slide}' SECOND, INTERVAL '{size}' SECOND)"


def _select(source: str, columns: dict[str, str], keys: list[str], measures: dict[str, str], tested: str) -> str:
    grouping = ", ".join(["r.window_end", *(columns[key] for key in keys)])
    selected = ", ".join(f"{measure} AS {name}" for name, measure in measures.items())
    where = f" WHERE MOD({columns[tested]}, 3) <> 0" if tested else ""
    return f"SELECT {grouping}, {selected} FROM {source}{where} GROUP BY {grouping}"


def _passes(value: int | None) -> bool:
    return value is not None and value % 3 != 0


def _window(rows: Rows, size: int) -> Rows:
    return lambda end: [row for each in range(end - size + 1, end + 1) for row in rows(each)]


def _joined(left: Rows, join: str, added: list[str], match: Callable[[Row, int], Row | None]) -> Rows:
    absent = dict.fromkeys(added) if join == "LEFT JOIN" else None
    return _cached(lambda end: [row | found for row in left(end) if (found := match(row, end) or absent)])


def _widened(left: Relation, clause: str, added: dict[str, str], rows: Rows) -> Relation:
    selected = [f"l.{column}" for column in ["window_end", *left.columns]]
    selected += [f"r.{column} AS {name}" for name, column in added.items()]
    sql = f"SELECT {', '.join(selected)} FROM {left.source} AS l {clause}"
    return replace(left, sql=sql, columns=[*left.columns, *added], rows=rows, task="")
