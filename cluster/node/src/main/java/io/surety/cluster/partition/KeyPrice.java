package io.surety.cluster.partition;

import io.surety.ingest.Room;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.WindowAggregate;
import java.util.List;

/** What a key counts as against a node's share for keys: its place in its partition, and what its tasks will need. */
final class KeyPrice {
    /** About what a key takes in a task's keyed operators, or in its partition along with a snapshot's copy. */
    private static final int BYTES = 140;

    /** In a task that only compares each key's quantile with a threshold. */
    private static final int BYTES_OF_A_COMPARISON = 64;

    /** A flood of new keys is refused before it stops so many tasks. More tasks than that take no keys from ingest. */
    private static final int TASKS = 2;

    private KeyPrice() {}

    static int bytesOf(StreamSchema schema, List<KeyedPlan> tasks) {
        int counted = Math.min(tasks.size(), TASKS);
        return tasks.stream().allMatch(task -> isOneComparison(task, schema))
                ? Math.max(BYTES, Room.bytesPerKey(schema) + counted * BYTES_OF_A_COMPARISON)
                : BYTES * (1 + counted);
    }

    private static boolean isOneComparison(KeyedPlan task, StreamSchema schema) {
        var window = task.windows().getFirst();
        return task.windows().size() == 1
                && window.keyPositions().size() == schema.keyColumns().size()
                && window.aggregates().size() == 1
                && window.aggregates().getFirst().kind() == WindowAggregate.Kind.QUANTILE_EXCEEDS;
    }
}
