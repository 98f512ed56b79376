package io.surety.bench.check;

import io.surety.workload.Trace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * The outlier rows of every result of one task, kept as the changes of each home that will be checked. Results are numbered
 * from 0. A line may have millions of rows, and a tree of them would stop the sender for its collector.
 */
final class RowHistory {
    /** Where a home's recorded row differs from the true one. */
    interface Difference {
        void at(int result, int above, int plugs);
    }

    private final Long2IntOpenHashMap homeOfId = new Long2IntOpenHashMap();
    private final int homeStep;

    /** For each kept home, triples of result, above and plugs. No plugs means no row. */
    private final IntArrayList[] changes;

    /** The homes that have a row in the line at hand. */
    private final BitSet seen = new BitSet();

    /** Keeps every {@code homeStep}th of the first so many homes. */
    RowHistory(Trace trace, int homes, int homeStep) {
        this.homeStep = homeStep;
        homeOfId.defaultReturnValue(-1);
        for (int home = 0; home < homes; home++) {
            homeOfId.put(trace.homeId(trace.firstPlug(home)), home);
        }
        changes = Stream.generate(() -> IntArrayList.of(-1, 0, 0))
                .limit(Math.ceilDiv(homes, homeStep))
                .toArray(IntArrayList[]::new);
    }

    boolean keeps(int home) {
        return home % homeStep == 0;
    }

    /** Reads the array of a result's rows, at whose start the parser stands. */
    void addRows(int result, JsonParser rows, Consumer<String> problems) {
        while (rows.nextToken() == JsonToken.START_ARRAY) {
            long id = next(rows).getValueAsLong();
            int above = next(rows).getIntValue();
            int plugs = next(rows).getIntValue();
            double share = next(rows).getDoubleValue();
            if (rows.nextToken() != JsonToken.END_ARRAY) {
                throw new IllegalStateException("the row of home " + id + " has over four columns");
            }
            int home = homeOfId.get(id);
            if (home < 0 || seen.get(home)) {
                problems.accept("the home " + id + " is unknown or has another row");
                continue;
            }
            if (plugs < 1 || share != (double) above / plugs) {
                problems.accept("the share of home " + id + ", " + share + ", is not above / plugs");
            }
            seen.set(home);
            set(home, result, above, plugs);
        }
    }

    /** Takes in the rest of that result's line, which had every row if it is whole. */
    void finish(int result, JsonNode removed, boolean whole, Consumer<String> problems) {
        for (JsonNode key : removed) {
            int home = homeOfId.get(key.required(0).asLong());
            if (home < 0 || seen.get(home)) {
                problems.accept("the removed home " + key + " is unknown or has a row");
            } else {
                set(home, result, 0, 0);
            }
        }
        for (int home = seen.nextClearBit(0); whole && home < homeOfId.size(); home = seen.nextClearBit(home + 1)) {
            set(home, result, 0, 0);
        }
        seen.clear();
    }

    /** Compares a kept home's rows with the true ones, which are indexed by result. */
    void compare(int home, int[] above, int[] plugs, Difference difference) {
        IntArrayList triples = changes[home / homeStep];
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

    private static JsonParser next(JsonParser parser) {
        parser.nextToken();
        return parser;
    }

    private void set(int home, int result, int above, int plugs) {
        if (!keeps(home)) {
            return;
        }
        IntArrayList triples = changes[home / homeStep];
        if (triples.peekInt(1) != above || triples.peekInt(0) != plugs) {
            triples.add(result);
            triples.add(above);
            triples.add(plugs);
        }
    }
}
