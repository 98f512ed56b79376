"""Reads a task as a table with psql, and compares that with its results over HTTP."""

import csv
import json
import random
import subprocess
from collections import Counter
from collections.abc import Iterator
from urllib.parse import urlsplit

from audit.graphs.check import Result
from audit.waiting import wait_until


def differences(url: str, task: str, results: list[Result]) -> Iterator[str]:
    """Asks for a random range of them, and often for one value of the first column, since a node reads only those."""
    results = results[random.randrange(len(results)) :]
    columns = [column for column in results[0]["columns"] if column != "window_end"]
    ends = [f"to_timestamp({results[place]['window_end']})" for place in (0, -1)]
    sql = (
        f"SELECT {', '.join(columns)}, extract(epoch FROM window_end)::bigint, quality_level, quality_gap,"
        f" quality_doubts FROM {task} WHERE window_end BETWEEN {' AND '.join(ends)}"
    )
    wanted = [_as_text(result, row, columns) for result in results for row in result["rows"]]
    if wanted and random.random() < 0.5 and (value := random.choice(wanted)[0]):
        sql += f" AND {columns[0]} = " + (value if value.isdigit() else f"'{value}'")
        wanted = [row for row in wanted if row[0] == value]
    reply = _ask(url, sql)
    got, true = Counter(map(tuple, csv.reader(reply.stdout.splitlines()))), Counter(wanted)
    if reply.returncode or got != true:
        yield f"{sql} has {list(got - true)[:4]} and lacks {list(true - got)[:4]} {reply.stderr}"


def _as_text(result: Result, row: list[object], columns: list[str]) -> tuple[str, ...]:
    label = result["quality"]
    lacks = [json.dumps(label[name], separators=(",", ":")) if name in label else None for name in ("gap", "doubts")]
    cells = [row[result["columns"].index(column)] for column in columns]
    values = [*cells, result["window_end"], label["level"], *lacks]
    return tuple("" if value is None else str(value) for value in values)


def _ask(url: str, sql: str) -> subprocess.CompletedProcess[str]:
    node = urlsplit(url)
    place = f"host={node.hostname} port={(node.port or 0) + 4}"
    replies = []

    def answered() -> bool:
        command = ["psql", "-Xt", "--csv", "-vVERBOSITY=verbose", "-c", sql, place]
        replies.append(subprocess.run(command, capture_output=True, text=True))
        return "57P03" not in replies[-1].stderr

    wait_until(answered)
    return replies[-1]
