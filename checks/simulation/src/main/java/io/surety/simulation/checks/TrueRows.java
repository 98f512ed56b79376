package io.surety.simulation.checks;

import io.surety.reference.Reading;
import io.surety.reference.StreamModel;
import io.surety.reference.Window;
import io.surety.simulation.setup.Shape;
import io.surety.simulation.setup.Task;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;

/** What a task's query gives, by the reference, in the form of {@link Result#rows}. */
final class TrueRows {
    private TrueRows() {}

    /** Of a task whose rows come from the partitions. */
    static Map<List<Long>, List<Long>> of(Task task, StreamModel truth, long windowEnd, long fleetMedian) {
        Window window = truth.window(windowEnd, task.rowSeconds());
        Map<List<Long>, List<Long>> rows = new HashMap<>();
        if (task.shape() == Shape.LEDGER) {
            window.byKey().forEach((key, plug) -> rows.put(keyOf(key), ledgerRow(plug.readings())));
        } else {
            window.outliers(fleetMedian).forEach((home, row) -> {
                long key = (Long) home * Result.UNIT;
                rows.put(List.of(key), List.of(key, row.above() * Result.UNIT, row.plugs() * Result.UNIT));
            });
        }
        return rows;
    }

    static List<Long> keyOf(List<?> key) {
        return key.stream().map(part -> (Long) part * Result.UNIT).toList();
    }

    /** For one plug's readings in one second. Empty if there are none. */
    static List<Long> ledgerRow(List<Reading> readings) {
        if (readings.isEmpty()) {
            return List.of();
        }
        List<Long> key = keyOf(readings.getFirst().key());
        LongSummaryStatistics loads =
                readings.stream().mapToLong(Reading::value).summaryStatistics();
        return List.of(
                key.get(0), key.get(1), loads.getCount() * Result.UNIT, loads.getSum(), loads.getMin(), loads.getMax());
    }
}
