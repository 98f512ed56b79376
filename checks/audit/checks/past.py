"""What was read back."""

import json
from collections import defaultdict
from collections.abc import Iterator

from audit.checks.evidence import Evidence
from audit.record import ReadBack, tally

# A range may reach a second that a fault has kept open.
EXCUSES = ("unavailable", "overloaded", "conflict")


def the_past_is_what_was_acknowledged(evidence: Evidence) -> Iterator[str]:
    """A reply has each acknowledged reading once and no other, or it ends in an error."""
    by_home = defaultdict(list)
    for reading in evidence.acknowledged:
        by_home[reading.home].append(reading)
    everything = tally(evidence.acknowledged)
    reads = evidence.all(ReadBack)
    for read in reads:
        which = f"[{read.first}, {read.until}) of home {read.home} from {read.url} at {read.sent:.3f}"
        saved = everything if read.home is None else tally(by_home[read.home])
        owed = {second: sums for second, sums in saved.items() if read.first <= int(second) < read.until}
        if read.status and read.body and not (read.body[0] == "{" and json.loads(read.body).get("error") in EXCUSES):
            yield f"{which} got {read.status} {read.body}"
        for second in sorted(owed | read.seconds):
            got, wanted = read.seconds.get(second, [0, 0]), owed.get(second, [0, 0])
            if got != wanted and (read.is_whole or got[0] >= wanted[0]):
                yield f"{which} has the count and digest {got} in second {second}, and not {wanted}"
    if not any(read.is_whole and read.home is None and read.seconds for read in reads):
        yield "no read of the past was whole"
