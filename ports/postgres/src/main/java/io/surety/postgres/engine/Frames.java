package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.engine.Operator.Read;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Notes for {@link Reaches}, as a query runs, how far back the frames went that count rows. */
final class Frames {
    /** The time at the edge of a frame that had too few rows. */
    static final double CUT = Double.NEGATIVE_INFINITY;

    /** Of all a query's frames. */
    private static final int MAX_TIMES = 200_000;

    private final Map<Integer, Frame> frames = new HashMap<>();

    static final class Frame {
        /** By the rows' time. */
        private final TreeMap<Double, Double> edges = new TreeMap<>();

        private boolean wasWhole;

        boolean wasEverWhole() {
            return wasWhole || edges.isEmpty();
        }

        /** Of the rows from a time on. */
        double earliestEdge(double from) {
            return edges.tailMap(from).values().stream().reduce(Double.POSITIVE_INFINITY, Math::min);
        }
    }

    /**
     * How a planned call is ordered by time.
     *
     * @param keys how many terms come before any time
     * @param time the term that tells it best
     * @param edge the frame's earlier one
     */
    record Order(int keys, int time, String edge) {
        static Optional<Order> of(JsonNode call, Operator input) {
            JsonNode orders = call.path("orders");
            List<JsonNode> keys = orders.valueStream()
                    .takeWhile(order -> !new PlanFilters(input).followsTime(order))
                    .toList();
            JsonNode first = orders.path(keys.size());
            JsonNode next = orders.path(keys.size() + 1);
            if (first.isMissingNode()
                    || keys.stream()
                            .flatMap(key -> new Read(key, input).lineage())
                            .anyMatch(Matches::isValue)) {
                return Optional.empty();
            }
            boolean isFiner = first.path("type").equals(next.path("type"))
                    && !Reaches.isExact(new Read(first.path("expression"), input))
                    && Reaches.isExact(new Read(next.path("expression"), input));
            return Optional.of(new Order(
                    keys.size(), keys.size() + (isFiner ? 1 : 0), is(first, "type", "DESCENDING") ? "end" : "start"));
        }
    }

    static boolean countsRows(JsonNode call, String edge) {
        return isOffset(call) || text(call, edge).matches("EXPR_\\w+_(ROWS|GROUPS)");
    }

    /** Whether it gives the row before or after. In a listing, its null shows that none is retained. */
    static boolean isNeighbor(JsonNode call) {
        return isOffset(call) && Plans.valueOf(call.path("offset_expr")).asLong(1) == 1;
    }

    /** Of a call that is ordered by time. */
    static boolean readsNothingEarlier(JsonNode call, String edge) {
        boolean takesLatest = is(call, "type", edge.equals("end") ? "WINDOW_FIRST_VALUE" : "WINDOW_LAST_VALUE")
                && !text(call, edge.equals("end") ? "start" : "end").startsWith("EXPR");
        return takesLatest
                || (text(call, edge).startsWith("CURRENT_ROW")
                        && !text(call, "type").matches("WINDOW_(LAG|LEAD|NTILE|PERCENT_RANK|CUME_DIST)"));
    }

    private static boolean isOffset(JsonNode call) {
        return text(call, "type").matches("WINDOW_(LAG|LEAD)");
    }

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName("pg_note_frame")
                    .withParameters(Integer.class, Double.class, Double.class)
                    .withReturnType(Boolean.class)
                    .withVectorizedFunction((rows, answers) -> rows.stream().forEach(row -> {
                        note(
                                rows.vector(0).getInt(row, -1),
                                rows.vector(1).getDouble(row, CUT),
                                rows.vector(2).getDouble(row, CUT));
                        answers.setBoolean(row, true);
                    }))
                    .register(connection);
        }
        DuckDBDriver.clearFunctionsRegistry();
    }

    private void note(int number, double time, double edge) {
        Frame frame = frames.get(number);
        if (frame != null) {
            frame.wasWhole |= edge != CUT;
            frame.edges.merge(time, edge, Math::min);
            if (frame.edges.size() > 1 + MAX_TIMES / frames.size()) {
                double oldest = frame.edges.pollFirstEntry().getValue();
                frame.edges.merge(frame.edges.firstKey(), oldest, Math::min);
            }
        }
    }

    /**
     * Forgets the last query, and gives this one in a form that notes its frames.
     *
     * @param steps of the plans of {@link #numberedIn}
     */
    String notedIn(String sql, List<Operator> steps, Sandbox sandbox) throws SQLException {
        Map<Integer, Order> orders = new HashMap<>();
        steps.stream()
                .filter(step -> step.type().equals("WINDOW"))
                .forEach(step -> step.node()
                        .path("expressions")
                        .forEach(call ->
                                Order.of(call, step.child(0)).ifPresent(order -> orders.put(numberOf(call), order))));
        Syntax syntax = new Syntax(sql, sandbox);
        frames.clear();
        List<JsonNode> calls = countingIn(syntax);
        for (int number = 0; number < calls.size(); number++) {
            Order order = orders.get(number);
            if (order != null && countsRows(calls.get(number), order.edge)) {
                noteFrame(calls.get(number), number, order, syntax);
            }
        }
        return syntax.spell();
    }

    /** Gives a query in a form whose plan has each frame's number on its order. Those of {@link Compared} are not negative. */
    static String numberedIn(String sql, Sandbox sandbox) throws SQLException {
        Syntax syntax = new Syntax(sql, sandbox);
        List<JsonNode> calls = countingIn(syntax);
        for (int number = 0; number < calls.size(); number++) {
            syntax.replace(calls.get(number).at("/orders/0/expression"), "pg_numbered(" + ~number + ", it)");
        }
        return syntax.spell();
    }

    private static List<JsonNode> countingIn(Syntax syntax) {
        return syntax.terms().stream()
                .filter(term -> is(term, "class", "WINDOW")
                        && !term.path("orders").isEmpty()
                        && (countsRows(term, "start") || countsRows(term, "end")))
                .toList();
    }

    /** A frame is whole if a row of its own key is at its earlier edge. */
    private void noteFrame(JsonNode call, int number, Order order, Syntax syntax) throws SQLException {
        frames.put(number, new Frame());
        String edge = order.edge;
        String back = edge.equals("start") ? "PRECEDING" : "FOLLOWING";
        String bound = !isOffset(call)
                ? text(call, edge)
                : is(call, "type", "WINDOW_LAG") ? "PRECEDING_ROWS" : "FOLLOWING_ROWS";
        JsonNode count = call.path(isOffset(call) ? "offset_expr" : edge + "_expr");
        String far = "greatest(%s(%s::bigint), 0) %s"
                .formatted(bound.contains(back) ? "" : "-", count.isObject() ? "b" : "1", back);
        String unit = bound.substring(bound.lastIndexOf('_') + 1).toLowerCase(Locale.ROOT);
        ArrayNode keys = call.withArrayProperty("partitions").deepCopy();
        ArrayNode orders = call.withArrayProperty("orders").deepCopy();
        JsonNode time = orders.path(order.time).path("expression");
        for (int key = 0; key < order.keys; key++) {
            keys.add(orders.remove(0).path("expression"));
        }
        syntax.replace(
                call,
                "case when pg_framed(min(pg_frame_time(a)) over (order by 1 %s between %s and %s), %d, a) then it end"
                        .formatted(unit, far, far, number),
                List.of(time, count));
        ((ObjectNode) call.at("/case_checks/0/when_expr/children/0"))
                .set("partitions", keys)
                .set("orders", orders);
    }

    private static int numberOf(JsonNode call) {
        return ~call.at("/orders/0/expression").path(Compared.MARK).asInt(0);
    }

    /** Of a planned call. */
    Optional<Frame> of(JsonNode call) {
        return Optional.ofNullable(frames.get(numberOf(call)));
    }
}
