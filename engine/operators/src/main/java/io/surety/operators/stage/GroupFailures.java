package io.surety.operators.stage;

import io.surety.operators.expression.Failure;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Counts, for each group, the values of one aggregate that could not be computed. Most groups have none. */
public final class GroupFailures {
    private static final Failure[] KINDS = Failure.values();

    private final Long2LongOpenHashMap counts = new Long2LongOpenHashMap(0);
    private final Failures inAll = new Failures();

    public void add(int group, Failure failure, int sign) {
        inAll.add(failure, sign);
        if (counts.addTo(keyOf(group, failure), sign) == -sign) {
            counts.remove(keyOf(group, failure));
        }
    }

    public @Nullable Failure of(int group) {
        for (int kind = 0; kind < KINDS.length && !counts.isEmpty(); kind++) {
            if (counts.containsKey(keyOf(group, KINDS[kind]))) {
                return KINDS[kind];
            }
        }
        return null;
    }

    public @Nullable Failure ofAny() {
        return inAll.first();
    }

    public long heapBytes() {
        return counts.isEmpty() ? 0 : HeapSize.ofHashTable(counts.size(), 2 * Long.BYTES);
    }

    private static long keyOf(int group, Failure failure) {
        return (long) group * KINDS.length + failure.ordinal();
    }
}
