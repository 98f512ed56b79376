"""When nodes must answer, and when they must not."""

from collections.abc import Iterator

from audit.checks.evidence import Evidence
from audit.job import NAMED
from audit.record import CutOff, Exit, OldDisk, Recovery, Send, Status, Subscription, Survivable

STOP_WITHIN_S = 2


def cut_off_node_stops(evidence: Evidence) -> Iterator[str]:
    calls: list[Send | Status] = [*evidence.all(Send), *evidence.all(Status)]
    for cut in evidence.all(CutOff):
        limit = cut.start + STOP_WITHIN_S
        for call in calls:
            if call.url == cut.url and call.status == 200 and limit < call.sent and call.received < cut.end:
                yield f"answered {call.sent - cut.start:.2f} s into a cut: {call}"
        for subscription in evidence.all(Subscription):
            if subscription.url != cut.url or subscription.slow:
                continue
            where = f"{subscription.task} at {cut.url}, cut off at {cut.start:.3f},"
            if late := [received for received, _ in subscription.lines if limit < received < cut.end]:
                yield f"{where} gave a result {max(late) - cut.start:.2f} s later"
            if subscription.status == 200 and subscription.opened < cut.start < subscription.ended:
                if subscription.ended > limit:
                    yield f"{where} kept its subscription for {subscription.ended - cut.start:.2f} s"
                elif not subscription.error:
                    yield f"{where} ended its subscription with no error"


def old_disk_waits_and_says_why(evidence: Evidence) -> Iterator[str]:
    for wait in evidence.all(OldDisk):
        statuses = [each for each in evidence.all(Status) if each.url == wait.url]
        statuses = [each for each in statuses if wait.start < each.sent and each.received < wait.end]
        if serving := [status for status in statuses if status.status == 200]:
            yield f"claims to have caught up: {serving[0]}"
        elif not any(wait.absent in status.body for status in statuses):
            yield f"does not name {wait.absent}: {statuses[-1:]}"


def majority_carries_on(evidence: Evidence) -> Iterator[str]:
    """While one node has a fault, readings are saved and every task gives results for slides that began after it."""
    for period in evidence.all(Survivable):
        where = f"from {period.start:.3f} to {period.end:.3f}"
        fresh = [each for each in evidence.results if each.slide >= period.start + 1 and each.received <= period.end]
        if stalled := evidence.standing_tasks.keys() - {result.task.name for result in fresh}:
            yield f"{where}, no new result of {sorted(stalled)}"
        sends = (send for send in evidence.all(Send) if period.start < send.sent and send.received < period.end)
        if not any(send.status == 200 for send in sends):
            yield f"{where}, no send got its verdicts"


def recovers_after_healing(evidence: Evidence) -> Iterator[str]:
    for recovery in evidence.all(Recovery):
        if recovery.still_wrong:
            yield f"from {recovery.start:.3f} to {recovery.end:.3f}: {recovery.still_wrong}"


def no_node_halts(evidence: Evidence) -> Iterator[str]:
    for halt in evidence.all(Exit):
        if not halt.excused:
            yield f"{halt.node} had exited by {halt.at:.3f}:\n{halt.log}"


def errors_say_send_again(evidence: Evidence) -> Iterator[str]:
    """Every request of the audit is valid, so a fault may only ever give 429 or 503."""
    calls: list[Send | Status] = [*evidence.all(Send), *evidence.all(Status)]
    for call in calls:
        if call.status not in (0, 200, 429, 503):
            yield str(call)
    for each in evidence.all(Subscription):
        task = evidence.task(each.task)
        if (task.name in evidence.guests and '"not_found"' in each.error) or (task.stream == NAMED and each.oldest):
            continue  # A wide run has other checks for these.
        if each.error and '"unavailable"' not in each.error and '"overloaded"' not in each.error:
            yield f"{each.task} from {each.first} at {each.url}, {each.ended:.3f}: {each.status} {each.error}"
