"""One named check for each promise. A check reads only the record, and yields a line for each breach."""

from collections.abc import Callable, Iterator

from audit.checks import availability, labels, results, verdicts
from audit.checks.evidence import Evidence

CHECKS: list[Callable[[Evidence], Iterator[str]]] = [
    verdicts.every_reading_gets_a_certain_verdict,
    verdicts.saved_once_and_remembered,
    verdicts.refused_never_counts,
    verdicts.duplicates_and_conflicts_have_a_cause,
    verdicts.late_exactly_after_the_close,
    verdicts.future_exactly_past_ahead,
    verdicts.over_rate_only_near_the_limit,
    verdicts.invalid_only_for_bad_rows,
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
