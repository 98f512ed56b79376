"""What one run is to do."""

from dataclasses import dataclass


@dataclass
class Plan:
    seed: int
    size: int
    seconds: int
    kinds: list[str]
    bulk_plugs: int
    heap: str
    out: str
    wide: bool
    script: str = "faults"
    old_launcher: str = ""  # The build that an upgrade starts from.
