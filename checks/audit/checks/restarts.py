"""What a long outage must leave as it was."""

import json
from collections.abc import Iterator

from audit.checks.evidence import Evidence
from audit.job import BRIEF_RETAIN_S
from audit.record import Quotient, Resumed, TaskState

CAUSE = "division by zero"


def failing_query_fails_for_everyone(evidence: Evidence) -> Iterator[str]:
    """At its one bad slide and no other, whatever rows are asked for. The status says so while that is the newest."""
    for reply in evidence.all(Quotient):
        failed, given = '"query_failed"' in reply.body and CAUSE in reply.body, '"window_end":' in reply.body
        if (failed, given) != (reply.fails, not reply.fails):
            yield str(reply)
    for task in evidence.all(TaskState):
        if task.state != task.right or (task.right == "failing") != (CAUSE in task.cause):
            yield str(task)


def results_outlast_an_outage(evidence: Evidence) -> Iterator[str]:
    """They were decided after the restart, so they stay for `retain` from then. A slow machine may ask too late."""
    for reply in evidence.all(Resumed):
        slides = [json.loads(line)["window_end"] for line in reply.body.split("\n") if line.startswith('{"task"')]
        too_late = '"gone"' in reply.body and reply.received > reply.restarted + BRIEF_RETAIN_S - evidence.clock_error_s
        if slides != list(range(reply.first, reply.until + 1)) and not too_late:
            where = f"{reply.url}, {reply.received - reply.restarted:.1f} s after the restart,"
            yield f"{where} gave {len(slides)} results from {reply.first} to {reply.until}: {reply.body[-200:]}"
