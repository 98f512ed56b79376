package io.surety.bench.check;

import io.surety.workload.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Every outlier row of every result of one task, kept as each home's changes. Results are numbered from 0. */
final class RowHistory {
    /** Where a home's recorded row differs from the true one. */
    interface Difference {
        void at(int result, int above, int plugs);
    }

    private final Long2IntOpenHashMap homeOfId = new Long2IntOpenHashMap();
    /** For each home, triples of result, above and plugs. No plugs means no row. */
    private final IntArrayList[] changes;

    RowHistory(Trace trace) {
        homeOfId.defaultReturnValue(-1);
        for (int home = 0; home < trace.homeCount(); home++) {
            homeOfId.put(trace.homeId(trace.firstPlug(home)), home);
        }
        changes = Stream.generate(() -> IntArrayList.of(-1, 0, 0))
                .limit(trace.homeCount())
                .toArray(IntArrayList[]::new);
    }

    /** Takes in a result's line, which has every row if it is whole. */
    void add(int result, JsonNode line, boolean whole, Consumer<String> problems) {
        BitSet seen = new BitSet();
        for (JsonNode row : line.required("rows")) {
            int home = homeOfId.get(row.required(0).asLong());
            int above = row.required(1).asInt();
            int plugs = row.required(2).asInt();
            if (home < 0 || seen.get(home)) {
                problems.accept("the home of row " + row + " is unknown or has another row");
                continue;
            }
            if (plugs < 1 || row.required(3).asDouble() != (double) above / plugs) {
                problems.accept("the share in row " + row + " is not above / plugs");
            }
            seen.set(home);
            set(home, result, above, plugs);
        }
        for (JsonNode key : line.path("removed")) {
            int home = homeOfId.get(key.required(0).asLong());
            if (home < 0 || seen.get(home)) {
                problems.accept("the removed home " + key + " is unknown or has a row");
            } else {
                set(home, result, 0, 0);
            }
        }
        for (int home = seen.nextClearBit(0); whole && home < changes.length; home = seen.nextClearBit(home + 1)) {
            set(home, result, 0, 0);
        }
    }

    /** Compares a home's rows with the true ones, which are indexed by result. */
    void compare(int home, int[] above, int[] plugs, Difference difference) {
        IntArrayList triples = changes[home];
        int at = 0;
        for (int result = 0; result < plugs.length; result++) {
            while (at + 3 < triples.size() && triples.getInt(at + 3) <= result) {
                at += 3;
            }
            if (triples.getInt(at + 1) != above[result] || triples.getInt(at + 2) != plugs[result]) {
                difference.at(result, triples.getInt(at + 1), triples.getInt(at + 2));
            }
        }
    }

    private void set(int home, int result, int above, int plugs) {
        IntArrayList triples = changes[home];
        if (triples.peekInt(1) != above || triples.peekInt(0) != plugs) {
            triples.add(result);
            triples.add(above);
            triples.add(plugs);
        }
    }
}
