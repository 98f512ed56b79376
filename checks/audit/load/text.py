"""Readings as CSV and NDJSON."""

import json
from collections.abc import Iterator

from audit.job import NAMED
from audit.record import Reading
from audit.shapes import meter, site


def as_csv(stream: str, readings: list[Reading]) -> bytes:
    header = "ts,site,meter,seq,load" if stream == NAMED else "ts,home,plug,load"
    rows = (
        f"{time},{','.join(map(_csv_field, keys.values()))},{load or 'NaN'}\n"
        for time, keys, load in _fields(stream, readings)
    )
    return (f"{header}\n" + "".join(rows)).encode()


def as_ndjson(stream: str, readings: list[Reading]) -> bytes:
    rows = (
        f'{{"ts": {time}, {json.dumps(keys)[1:-1]}, "load": {load or "null"}}}\n'
        for time, keys, load in _fields(stream, readings)
    )
    return "".join(rows).encode()


def _fields(stream: str, readings: list[Reading]) -> Iterator[tuple[str, dict[str, int | str], str]]:
    for ms, home, plug, load in readings:
        keys: dict[str, int | str] = (
            {"site": site(home), "meter": meter(plug), "seq": plug} if stream == NAMED else {"home": home, "plug": plug}
        )
        yield f"{ms // 1000}.{ms % 1000:03}", keys, "" if load is None else f"{load / 1000:.3f}"


def _csv_field(value: int | str) -> str:
    return str(value) if isinstance(value, int) else '"' + value.replace('"', '""') + '"'
