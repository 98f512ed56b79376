package io.surety.cluster.root;

import io.surety.cluster.catalog.GlobalWindow;
import io.surety.operators.Globals;
import io.surety.query.plan.GlobalAggregate;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a task's quantiles where they were for as long as their proven error allows, which spares its keyed operators
 * from following every move. The proof needs only exact counts: the readings that entered and left since a value was
 * exact are taken to have all moved its rank the worst way.
 */
final class HeldQuantiles {
    private final Map<Integer, RankEvidence> held = new HashMap<>();
    private long heldAt = Long.MIN_VALUE;

    /** The exact globals of a result, with earlier values for those quantiles whose error is at most {@code allowed}. */
    Globals hold(
            QueryPlan plan,
            long windowEnd,
            Globals exact,
            Function<GlobalWindow, WindowSummary> summaries,
            double allowed) {
        if (heldAt != windowEnd - plan.slideSeconds() || exact.failure() != null) {
            held.clear();
        }
        heldAt = windowEnd;
        if (exact.failure() != null) {
            return exact;
        }
        List<@Nullable Long> values = new ArrayList<>(exact.values());
        double error = 0;
        for (int index = 0; index < values.size(); index++) {
            GlobalAggregate aggregate = plan.globals().get(index);
            WindowSummary window = summaries.apply(GlobalWindow.of(aggregate));
            RankEvidence earlier = held.remove(index);
            if (aggregate.mayBeApproximate() && window.count() > 0) {
                RankEvidence chosen = Objects.requireNonNull(window.quantiles().get(aggregate.quantile()));
                if (earlier != null && earlier.value() != chosen.value()) {
                    RankEvidence carried = earlier.slidTo(window.count(), exact.slideReadings());
                    chosen = carried.error(aggregate.quantile()) <= allowed ? carried : chosen;
                }
                held.put(index, chosen);
                values.set(index, chosen.value());
                error = Math.max(error, chosen.error(aggregate.quantile()));
            }
        }
        return new Globals(values, exact.slideReadings(), error, null);
    }
}
