"""One named check for each promise. A check reads only the record, and yields a line for each breach."""

from collections.abc import Callable, Iterator

from audit.checks import (
    availability,
    catalog,
    changes,
    labels,
    mqtt,
    overload,
    pairs,
    past,
    paths,
    queries,
    refusals,
    replay,
    restarts,
    results,
    stragglers,
    verdicts,
)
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
    past.the_past_is_what_was_acknowledged,
    labels.rank_error_within_label,
    labels.label_within_contract,
    labels.delay_is_labelled,
    labels.doubts_tell_of_stops,
    labels.rows_withheld_never_guessed,
    labels.withheld_keys_are_named,
    availability.cut_off_node_stops,
    availability.old_disk_waits_and_says_why,
    availability.majority_carries_on,
    availability.recovers_after_healing,
    availability.no_node_halts,
    availability.errors_say_send_again,
    stragglers.no_straggler_is_waited_for,
    changes.replicas_span_the_zones,
    changes.decisions_give_their_cause,
    paths.promised_paths_occur,
]


def verdicts_hold_for_text_keys(evidence: Evidence) -> Iterator[str]:
    for check in VERDICT_CHECKS:
        yield from (f"{check.__name__}: {breach}" for breach in check(evidence.named))


WIDE_CHECKS: list[Check] = [
    verdicts_hold_for_text_keys,
    mqtt.both_mqtt_versions_are_served,
    mqtt.mqtt_refusals_are_explicit,
    mqtt.pubacks_come_in_order,
    queries.sampled_bulk_results_are_true,
    queries.shares_give_each_row_once,
    queries.excerpts_match_the_whole,
    queries.results_stay_for_their_retain,
    replay.manual_clock_decides_every_verdict,
    replay.replayed_results_are_exact,
    changes.added_tasks_start_soon,
    changes.tasks_exist_until_deleted,
]


def overloaded_stream_is_true(evidence: Evidence) -> Iterator[str]:
    """Nothing saved is dropped, and each held median is within its label of the true rank."""
    checks = [check for check in VERDICT_CHECKS if check is not verdicts.over_rate_only_near_the_limit]
    checks += [results.acknowledged_readings_count_once, results.exact_results_are_true]
    for check in [*checks, labels.rank_error_within_label, labels.rows_withheld_never_guessed]:
        yield from (f"{check.__name__}: {breach}" for breach in check(evidence.swarm))
    yield from (f"there is no max_rate: {each}" for each in evidence.swarm.answers if each.verdict == "over_rate")


OVERLOAD_CHECKS: list[Check] = [
    overloaded_stream_is_true,
    overload.only_a_declared_overload_degrades,
    overload.lowest_priority_gives_way_first,
    overload.nothing_flaps,
    overload.all_return_to_exact,
]


# Each judges only what some script or a wide run has added to the record.
SCRIPT_CHECKS: list[Check] = [
    queries.every_shape_is_true,
    queries.every_owed_result_comes,
    changes.operator_gets_true_answers,
    changes.rebalancing_completes,
    changes.steady_load_moves_nothing,
    catalog.answered_changes_hold_everywhere,
    catalog.probed_readings_count_once,
    catalog.max_rate_changes_at_the_named_slide,
    mqtt.pulses_count_once,
    refusals.refusals_are_counted,
    refusals.refused_messages_are_kept,
    restarts.failing_query_fails_for_everyone,
    restarts.results_outlast_an_outage,
    pairs.exact_results_outlast_two_faults,
    pairs.restart_needs_no_dead_node,
]


def checks_for(evidence: Evidence) -> list[Check]:
    further = (WIDE_CHECKS if evidence.wide else []) + (OVERLOAD_CHECKS if evidence.overloaded else [])
    return CHECKS + SCRIPT_CHECKS + further
