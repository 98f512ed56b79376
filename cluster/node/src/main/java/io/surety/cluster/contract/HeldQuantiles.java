package io.surety.cluster.contract;

import io.surety.cluster.ranks.RankEvidence;
import io.surety.cluster.ranks.TaskWindows;
import io.surety.control.catalog.GlobalWindow;
import io.surety.control.catalog.TaskEntry;
import io.surety.operators.Globals;
import io.surety.query.plan.GlobalAggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's fallback under overload: each quantile stays at its last value for as long as the exact counts prove that
 * close enough. The keyed operators then need not judge every key again at every slide.
 */
final class HeldQuantiles {
    private final TaskWindows windows;
    private final Map<GlobalAggregate, Long> held = new HashMap<>();

    HeldQuantiles(TaskWindows windows) {
        this.windows = windows;
    }

    /** The exact globals of a result, with the held value of each quantile whose error is at most {@code allowed}. */
    Globals hold(TaskEntry task, long windowEnd, Globals exact, double allowed) {
        if (exact.failure() != null) {
            return exact;
        }
        List<@Nullable Long> values = new ArrayList<>(exact.values());
        double worst = 0;
        for (int index = 0; index < values.size(); index++) {
            GlobalAggregate aggregate = task.plan().globals().get(index);
            Long value = values.get(index);
            if (aggregate.mayBeApproximate() && value != null) {
                RankEvidence earlier = windows.of(GlobalWindow.of(aggregate))
                        .at(windowEnd)
                        .watched()
                        .get(held.getOrDefault(aggregate, value));
                if (earlier != null && earlier.error(aggregate.quantile()) <= allowed) {
                    value = earlier.value();
                    worst = Math.max(worst, earlier.error(aggregate.quantile()));
                }
                values.set(index, value);
                held.put(aggregate, value);
            }
        }
        watch(task);
        return new Globals(values, exact.slideReadings(), worst, null);
    }

    void release(TaskEntry task) {
        if (!held.isEmpty()) {
            held.clear();
            watch(task);
        }
    }

    private void watch(TaskEntry task) {
        windows.series()
                .forEach((window, found) -> found.watched()
                        .watch(
                                task.id(),
                                task.plan().globals().stream()
                                        .filter(aggregate ->
                                                GlobalWindow.of(aggregate).equals(window))
                                        .map(held::get)
                                        .filter(Objects::nonNull)
                                        .toList()));
    }
}
