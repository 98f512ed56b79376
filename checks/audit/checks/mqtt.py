"""What only MQTT promises. A PUBACK also counts as a send's verdicts in every other check."""

import json
from collections import Counter
from collections.abc import Iterator

from audit.checks.evidence import ACKNOWLEDGED, Evidence
from audit.job import LATENESS_S
from audit.record import Metered, Publish, Pulses

CODES = {"late": 0x83, "future": 0x83, "conflict": 0x83, "over_rate": 0x97, "invalid": 0x99}


def both_mqtt_versions_are_served(evidence: Evidence) -> Iterator[str]:
    for version in {3, 5} - {each.version for each in evidence.all(Publish) if each.status == 200}:
        yield f"nothing was acknowledged in version {version}"


def mqtt_refusals_are_explicit(evidence: Evidence) -> Iterator[str]:
    """A reason code describes the first refused row, and nothing first sent after its close is acknowledged."""
    for publish in evidence.all(Publish):
        if publish.status == 200 and publish.version == 5:
            runs = json.loads(publish.body)["rejections"] if publish.body else []
            if publish.code != (CODES[min(runs, key=lambda run: run["first"])["reason"]] if runs else 0):
                yield f"the reason code does not fit the rejection: {publish}"
    for stream in (evidence, evidence.named):
        in_time = {
            reading
            for send in stream.sends
            for reading in stream.batches[send.batch]
            if send.sent <= reading.slide + LATENESS_S + evidence.clock_error_s
        }
        for answer in stream.answers:
            if isinstance(answer.send, Publish) and answer.verdict in ACKNOWLEDGED and answer.reading not in in_time:
                yield f"never sent before its close, and not refused: {answer}"


def pubacks_come_in_order(evidence: Evidence) -> Iterator[str]:
    return (str(publish) for publish in evidence.all(Publish) if publish.out_of_order)


def pulses_count_once(evidence: Evidence) -> Iterator[str]:
    """At QoS 2 in a persistent session, a message with no time of its own is neither lost nor doubled."""
    counted = Counter[int]()
    for metered in evidence.all(Metered):
        for line in metered.body.split("\n"):
            counted.update(dict(json.loads(line)["rows"]) if line.startswith('{"task"') else {})
    for pulses in evidence.all(Pulses):
        if pulses.sessions_lost or not 0 < pulses.begun == pulses.completed == counted[pulses.meter]:
            yield f"{counted[pulses.meter]} counted of {pulses}"
