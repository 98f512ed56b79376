"""Whether every refusal leaves a trace."""

import json
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from audit.checks.evidence import ACKNOWLEDGED, Evidence
from audit.record import Counters, Kept, Publish, Stray


def refusals_are_counted(evidence: Evidence) -> Iterator[str]:
    """A node counts all that it has told senders since it started. It may count rows whose sender heard nothing."""
    for counters in evidence.all(Counters):
        told, perhaps = Counter[str](), Counter[str]()
        for _, verdict, send in evidence.answers:
            if send.url == counters.url and send.received > counters.since and verdict not in ACKNOWLEDGED:
                (told if send.sent > counters.since else perhaps)[verdict] += 1
        unanswered = sum(
            len(evidence.batches[send.batch])
            for send in evidence.sends
            if send.url == counters.url and send.received > counters.since and send.status != 200
        )
        pattern = rf'reason="(\w+)",stream="{evidence.stream}"}} (\S+)'
        counted = Counter({reason: int(float(count)) for reason, count in re.findall(pattern, counters.body)})
        for reason in sorted(told.keys() | counted.keys()):
            if not 0 <= counted[reason] - told[reason] <= perhaps[reason] + unanswered:
                yield f"{counters.url} counts {counted[reason]} {reason}, and told of {told[reason]}"


def owed_messages(evidence: Evidence) -> list[Publish | Stray]:
    """Those in version 3.1.1 that were acknowledged, though not all of them was saved."""
    refused = [each for each in evidence.all(Publish) if each.version == 3 and each.body and each.digest]
    messages: list[Publish | Stray] = [*refused, *evidence.all(Stray)]
    return [each for each in messages if each.status == 200]


def refused_messages_are_kept(evidence: Evidence) -> Iterator[str]:
    yield from (f"never acknowledged: {stray}" for stray in evidence.all(Stray) if stray.status != 200)
    for kept in evidence.all(Kept):
        if kept.status != 200:
            yield str(kept)
            continue
        messages = json.loads(kept.body)
        times = [each.get("received_at", 0) for each in messages]
        if times != sorted(times):
            yield f"{kept.url} does not list the oldest first"
        reasons = defaultdict(list)
        for each in messages:
            reasons[each["digest"]].append(_reason(each))
        for owed in owed_messages(evidence):
            listed = reasons[owed.digest]
            if not (any(listed) if isinstance(owed, Stray) else _reason(json.loads(owed.body)) in listed):
                yield f"{kept.url} lists {listed} for {owed}"


def _reason(rejection: dict[str, Any]) -> object:
    runs = [(run["first"], run["last"], run["reason"]) for run in rejection.get("rejections", [])]
    return rejection.get("error") or runs
