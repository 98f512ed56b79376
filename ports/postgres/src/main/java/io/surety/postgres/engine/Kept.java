package io.surety.postgres.engine;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;

/** Notes for {@link Latest}, as a query runs, each key's latest times in the orders that {@link Compared} marked. */
final class Kept {
    static final String FUNCTION = "pg_note_latest";

    /** The field that gives a marked term of a plan its number. */
    static final String MARK = "kept";

    /** In times, of about 80 bytes each. A key takes as much. */
    private static final int MAX_SIZE = 500_000;

    private final Map<Integer, Order> orders = new HashMap<>();
    private int size;

    /**
     * What a step kept of one key.
     *
     * @param earliest in seconds, if the order is a time
     */
    record Rows(long count, double earliest) {}

    private record Order(long last, boolean byKey, boolean distinct, Map<Long, Key> keys) {}

    private static final class Key {
        final TreeMap<Double, Long> counts = new TreeMap<>(Comparator.reverseOrder());
        long count;

        void add(double time, Order order) {
            if ((count >= order.last && time <= counts.lastKey()) || (order.distinct && counts.containsKey(time))) {
                return;
            }
            counts.merge(time, 1L, Long::sum);
            count++;
            if (count - counts.lastEntry().getValue() >= order.last) {
                count -= counts.pollLastEntry().getValue();
            }
        }

        Rows first(long wanted) {
            long found = 0;
            for (Map.Entry<Double, Long> time : counts.entrySet()) {
                found += time.getValue();
                if (found >= wanted) {
                    return new Rows(wanted, time.getKey());
                }
            }
            return new Rows(found, counts.lastKey());
        }
    }

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(FUNCTION)
                    .withParameters(Integer.class, Long.class, Double.class)
                    .withReturnType(Boolean.class)
                    // Or it might be called once for equal rows.
                    .withVolatile()
                    .withVectorizedFunction((rows, answers) -> rows.stream().forEach(row -> {
                        note(
                                rows.vector(0).getInt(row, -1),
                                rows.vector(1).getLong(row, 0),
                                rows.vector(2).getDouble(row, Double.NaN));
                        answers.setBoolean(row, true);
                    }))
                    .register(connection);
        }
        DuckDBDriver.clearFunctionsRegistry();
    }

    /** Forgets the last query, and notes what these steps keep. */
    void expect(List<Latest> steps) {
        orders.clear();
        size = 0;
        for (Latest step : steps) {
            step.mark()
                    .ifPresent(mark -> orders.merge(
                            mark,
                            new Order(step.last(), step.byKey(), step.distinct(), new HashMap<>()),
                            (one, other) -> new Order(
                                    Math.max(one.last, other.last),
                                    one.byKey || other.byKey,
                                    one.distinct || other.distinct,
                                    one.keys)));
        }
    }

    /** @param hash of the row's key, or 0 if the query's text showed none */
    private void note(int mark, long hash, double time) {
        Order order = orders.get(mark);
        if (order == null || Double.isNaN(time)) {
            return;
        } else if (size > MAX_SIZE || (order.byKey && hash == 0)) {
            orders.remove(mark);
            return;
        }
        Key key = order.keys.computeIfAbsent(order.byKey ? hash : 0, _ -> new Key());
        size += (key.count == 0 ? 1 : 0) - key.counts.size();
        key.add(time, order);
        size += key.counts.size();
    }

    /** Empty if the run does not tell. */
    Optional<List<Rows>> by(Latest step) {
        return step.mark()
                .map(orders::get)
                .map(order -> order.keys.values().stream()
                        .map(key -> key.first(step.last()))
                        .toList());
    }
}
