"""One named check for each promise. A check reads only the record, and yields a line for each breach."""

from collections.abc import Callable, Iterator

from audit.checks import availability, changes, labels, mqtt, queries, results, verdicts
from audit.checks.evidence import Evidence

Check = Callable[[Evidence], Iterator[str]]

VERDICT_CHECKS: list[Check] = [
    verdicts.every_reading_gets_a_certain_verdict,
    verdicts.saved_once_and_remembered,
    verdicts.refused_never_counts,
    verdicts.duplicates_and_conflicts_have_a_cause,
    verdicts.late_exactly_after_the_close,
    verdicts.future_exactly_past_ahead,
    verdicts.over_rate_only_near_the_limit,
    verdicts.invalid_only_for_bad_rows,
]
CHECKS: list[Check] = [
    *VERDICT_CHECKS,
    results.acknowledged_readings_count_once,
    results.bulk_readings_count_once,
    results.in_order_without_gaps,
    results.exact_results_are_true,
    results.same_result_everywhere,
    labels.rank_error_within_label,
    labels.label_within_contract,
    labels.delay_is_labelled,
    labels.rows_withheld_never_guessed,
    availability.cut_off_node_stops,
    availability.old_disk_waits_and_says_why,
    availability.majority_carries_on,
    availability.recovers_after_healing,
    availability.no_node_halts,
    availability.errors_say_send_again,
]


def verdicts_hold_for_text_keys(evidence: Evidence) -> Iterator[str]:
    for check in VERDICT_CHECKS:
        yield from (f"{check.__name__}: {breach}" for breach in check(evidence.named))


WIDE_CHECKS: list[Check] = [
    verdicts_hold_for_text_keys,
    mqtt.both_mqtt_versions_are_served,
    mqtt.mqtt_refusals_are_explicit,
    mqtt.pubacks_come_in_order,
    queries.every_shape_is_true,
    queries.sampled_bulk_results_are_true,
    queries.shares_give_each_row_once,
    queries.every_owed_result_comes,
    queries.results_stay_for_their_retain,
    changes.operator_gets_true_answers,
    changes.added_tasks_start_soon,
    changes.tasks_exist_until_deleted,
    changes.rebalancing_completes,
    changes.decisions_give_their_cause,
]
