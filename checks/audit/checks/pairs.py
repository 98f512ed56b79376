"""What a cluster promises while two of its nodes are out."""

from collections.abc import Iterator

from audit.checks.evidence import Evidence
from audit.checks.stragglers import EXACT_TASKS, Labels, labels_in
from audit.record import Restarted, Status, TwoDown


def went_on(down: TwoDown, labels: Labels) -> bool:
    """Whether each task decided an exact result meanwhile, for a slide that began after the two had failed."""
    return all(
        any(
            slide >= down.start + 1 and label["level"] == "exact" and label["decided_at"] <= down.end
            for slide, label in labels(task).items()
        )
        for task in EXACT_TASKS
    )


def exact_results_outlast_two_faults(evidence: Evidence) -> Iterator[str]:
    labels = labels_in(evidence)
    yield from (f"no new exact result: {down}" for down in evidence.all(TwoDown) if not went_on(down, labels))


def restart_needs_no_dead_node(evidence: Evidence) -> Iterator[str]:
    for restart in evidence.all(Restarted):
        statuses = [each for each in evidence.all(Status) if each.url == restart.url]
        statuses = [each for each in statuses if restart.start < each.sent and each.received <= restart.end]
        if not any(status.status == 200 for status in statuses):
            yield f"never caught up without {restart.absent}: {statuses[-1:]}"
