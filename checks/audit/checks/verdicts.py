"""What senders were told."""

import json
from collections import defaultdict
from collections.abc import Iterator

from audit.checks.evidence import ACKNOWLEDGED, Evidence
from audit.job import AHEAD_S, LATENESS_S
from audit.record import NewLeader, Publish, Reading

FOR_GOOD = ("late", "conflict")
STATUS_LAG_S = 3


def every_reading_gets_a_certain_verdict(evidence: Evidence) -> Iterator[str]:
    last = {send.batch: send for send in sorted(evidence.sends, key=lambda send: send.sent)}
    for batch in evidence.batches:
        if batch not in last or last[batch].status != 200:
            yield f"batch {batch} was never settled: {last.get(batch)}"
    for send in evidence.sends:
        if send.status == 200 and send.body:
            reply = json.loads(send.body)
            refused = sum(run["last"] - run["first"] + 1 for run in reply["rejections"])
            accepted = reply["saved"] + reply["duplicate"]
            if refused != reply["refused"] or accepted + refused != len(evidence.batches[send.batch]):
                yield f"the verdicts do not add up: {send}"
    if not evidence.acknowledged:
        yield "nothing was saved"


def saved_once_and_remembered(evidence: Evidence) -> Iterator[str]:
    """After an acknowledgement, the same values are a duplicate and others are a conflict."""
    for answers in evidence.by_identity.values():
        acknowledged = [answer for answer in answers if answer.verdict in ACKNOWLEDGED]
        if len(answers) == 1 or not acknowledged:
            continue
        if sum(answer.verdict == "saved" for answer in answers) > 1:
            yield f"saved twice: {'; '.join(map(str, acknowledged))}"
        first = min(acknowledged, key=lambda answer: answer.send.received)
        for answer in answers:
            same = answer.reading == first.reading
            if answer.verdict in ACKNOWLEDGED and not same:
                yield f"two values for one identity: {first}; {answer}"
            elif answer.send.sent > first.send.received and answer.verdict not in (
                ("duplicate", "saved or duplicate") if same else ("conflict",)
            ):
                yield f"forgotten: {first}; then {answer}"


def refused_never_counts(evidence: Evidence) -> Iterator[str]:
    """`future` and `over_rate` can pass, so that another send succeeds. `late` and `conflict` cannot."""
    for answer in evidence.answers:
        if answer.verdict in FOR_GOOD and answer.reading in evidence.acknowledged:
            yield f"refused, yet acknowledged: {'; '.join(map(str, evidence.by_identity[answer.reading.identity]))}"


def duplicates_and_conflicts_have_a_cause(evidence: Evidence) -> Iterator[str]:
    """An older build retries an MQTT message through an election, and may report it as a duplicate of itself."""
    elections = [each for each in evidence.all(NewLeader) if each.stream == evidence.stream]
    unanswered_since: dict[Reading, float] = {}
    unanswered = defaultdict(list)
    for send in evidence.sends:
        near_election = any(e.start - STATUS_LAG_S < send.received and send.sent < e.end for e in elections)
        if send.status != 200 or (isinstance(send, Publish) and near_election):
            unanswered[send.batch].append(send.sent)
    for batch, times in sorted(unanswered.items(), key=lambda item: -min(item[1])):
        unanswered_since.update(dict.fromkeys(evidence.batches[batch], min(times)))
    for answer in evidence.answers:
        if answer.verdict not in ("conflict", "duplicate"):
            continue
        peers = [peer for peer in evidence.by_identity[answer.reading.identity] if peer.verdict in ACKNOWLEDGED]
        if answer.verdict == "conflict":
            if all(peer.reading == answer.reading for peer in peers):
                yield f"in conflict with nothing: {answer}"
        elif unanswered_since.get(answer.reading, float("inf")) > answer.send.received and not any(
            peer.verdict != "duplicate" and peer.send.sent < answer.send.received for peer in peers
        ):
            yield f"a duplicate of nothing: {answer}"


def late_exactly_after_the_close(evidence: Evidence) -> Iterator[str]:
    for answer in evidence.answers:
        close = answer.reading.slide + LATENESS_S
        if answer.verdict == "late" and answer.send.received < close - evidence.clock_error_s:
            yield f"late {close - answer.send.received:.3f} s before its close: {answer}"
        if answer.verdict in ("saved", "over_rate") and answer.send.sent > close + evidence.clock_error_s:
            yield f"not refused as late {answer.send.sent - close:.3f} s after its close: {answer}"


def future_exactly_past_ahead(evidence: Evidence) -> Iterator[str]:
    for answer in evidence.answers:
        allowed_from = answer.reading.time_ms / 1000 - AHEAD_S
        if answer.verdict == "future" and answer.send.sent > allowed_from + evidence.clock_error_s:
            yield f"not in the future: {answer}"
        if answer.verdict != "future" and answer.send.received < allowed_from - evidence.clock_error_s:
            yield f"not refused as future: {answer}"


def over_rate_only_near_the_limit(evidence: Evidence) -> Iterator[str]:
    counts = evidence.truth.counts()
    refused = {answer.reading.slide: answer for answer in evidence.answers if answer.verdict == "over_rate"}
    for slide, answer in refused.items():
        if counts[slide] < 0.8 * evidence.max_rate(slide):
            yield f"its second holds only {counts[slide]} of {evidence.max_rate(slide)}: {answer}"
    for slide, count in counts.items():
        if count > evidence.max_rate(slide):
            yield f"slide {slide} holds {count} readings, over {evidence.max_rate(slide)}"


def invalid_only_for_bad_rows(evidence: Evidence) -> Iterator[str]:
    for answer in evidence.answers:
        if (answer.verdict == "invalid") != (answer.reading.milliwatts is None):
            yield str(answer)
