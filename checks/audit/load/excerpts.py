"""Reads past results again, with the parameters that narrow them."""

import json
import random
from collections.abc import Iterator
from urllib.parse import quote

from audit.job import STANDING_TASKS, Task
from audit.load.calls import read_results
from audit.record import Excerpt

# Keyed by a number, by text and by two columns. The last two have keys that come and go.
KEYED = ["outliers", "site_quantiles", "quiet_plugs"]
EXCERPTS_A_TASK = 8
REACH_S = 40


def excerpts(urls: list[str], first: int, last: int, seed: int) -> Iterator[Excerpt]:
    """Of the slides from `first` to `last`, which have been decided."""
    chance = random.Random(seed)
    for task in (STANDING_TASKS[name] for name in KEYED * EXCERPTS_A_TASK):
        start, middle, until = sorted(chance.randint(max(first, last - REACH_S), last) for _ in range(3))
        key = _some_key(chance.choice(urls), task, middle, chance) if chance.random() < 0.7 else []
        rows, step, limit = chance.choice(["all", "changes"]), chance.choice([1, 1, 2, 7]), chance.choice([3, 100])
        skips_empty = rows == "all" and chance.random() < 0.5
        query = f"from={start}&until={until}&rows={rows}&step={step}&limit={limit}"
        query += f"&key={','.join(quote(str(part), safe='') for part in key)}" if key else ""
        reply = read_results(chance.choice(urls), task.name, query + ("&empty=skip" if skips_empty else ""))
        yield Excerpt(
            **vars(reply),
            task=task.name,
            first=start,
            until=until,
            rows=rows,
            step=step,
            limit=limit,
            key=key,
            skips_empty=skips_empty,
        )


def _some_key(url: str, task: Task, slide: int, chance: random.Random) -> list[int | str]:
    body = read_results(url, task.name, f"from={slide}&until={slide}").body.strip()
    rows = json.loads(body.partition("\n")[0])["rows"] if body.startswith('{"task"') else []
    return list(chance.choice(rows)[: task.key_length]) if rows else []
