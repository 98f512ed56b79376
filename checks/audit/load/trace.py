"""True answers for some of the bulk stream's windows, from the generator's trace made again."""

import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from itertools import chain, groupby
from typing import NamedTuple

from audit.checks.truth import median
from audit.job import BULK_SAMPLED, PLUG_WINDOW_S
from audit.load.bulk import SURETY
from audit.load.calls import call
from audit.record import Sample
from audit.waiting import PATIENCE_S

SAMPLES = 6


class Trace(NamedTuple):
    plugs: int
    seed: int
    start: int

    def options(self) -> list[str]:
        return ["--profile=hot-range", f"--start={self.start}"]


def samples(trace: Trace, urls: list[str], last: int) -> Iterator[Sample]:
    """Which readings were refused is not known, so only windows that hold every plug's every reading will do."""
    path = f"/v1/tasks/{BULK_SAMPLED.name}/results"
    reply = call(urls[0], f"{path}?from=0&until={last}&rows=none", PATIENCE_S)
    results = [json.loads(line) for line in reply.body.splitlines() if line and reply.status == 200]
    full = {each["window_end"] for each in results if each.get("slide_readings") == trace.plugs}
    whole = [end for end in sorted(full) if full.issuperset(range(end - BULK_SAMPLED.window_s + 1, end))]
    ends = whole[:: -(len(whole) // SAMPLES + 1)]
    for number, (end, seconds) in enumerate(_windows(trace, ends)):
        given = call(urls[number % len(urls)], f"{path}?from={end}&until={end}", PATIENCE_S)
        yield Sample(end, given.body.strip(), *_answer(seconds))


Second = dict[bytes, int]
"""Milliwatts, by `home,plug`."""


def _windows(trace: Trace, ends: list[int]) -> Iterator[tuple[int, list[Second]]]:
    if not ends:
        return
    window_s = BULK_SAMPLED.window_s
    wanted = "|".join({str(end - 1 - age) for end in ends for age in range(window_s)})
    generate = [SURETY, "generate", "--accelerated", f"--plugs={trace.plugs}", f"--seed={trace.seed}"]
    generate += [*trace.options(), f"--seconds={max(ends) - trace.start}"]
    with (
        subprocess.Popen(generate, stdout=subprocess.PIPE) as whole,
        subprocess.Popen(["grep", "-E", f"^({wanted}),"], stdin=whole.stdout, stdout=subprocess.PIPE) as picked,
    ):
        seconds: list[Second] = []
        for second, lines in groupby(picked.stdout or (), key=lambda line: line[: line.index(b",")]):
            fields = (line[len(second) + 1 :].rpartition(b",") for line in lines)
            seconds = [*seconds[1 - window_s :], {plug: round(float(load) * 1000) for plug, _, load in fields}]
            if int(second) + 1 in ends:
                yield int(second) + 1, seconds


def _answer(seconds: list[Second]) -> tuple[str, list[list[int]]]:
    fleet_median = median(sorted(chain(*(second.values() for second in seconds)))) or 0
    above = defaultdict(list)
    for plug in seconds[-1]:
        plug_median = median(sorted(second[plug] for second in seconds[-PLUG_WINDOW_S:])) or 0
        above[int(plug.partition(b",")[0])].append(plug_median > fleet_median)
    return str(Decimal(fleet_median).scaleb(-3)), [[home, sum(flags), len(flags)] for home, flags in above.items()]
