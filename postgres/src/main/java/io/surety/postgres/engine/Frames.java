package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Notes for {@link Reaches}, as a query runs, which frames had too few rows. */
final class Frames {
    private final Map<String, Frame> frames = new HashMap<>();

    private static final class Frame {
        boolean wasWhole;
        double lastCut = Double.NEGATIVE_INFINITY;
    }

    /** Of a window function, as parsed or planned. */
    static String earlierEdge(JsonNode call) {
        return is(call.at("/orders/0"), "type", "DESCENDING") ? "end" : "start";
    }

    static boolean countsRows(JsonNode call) {
        return isOffset(call) || text(call, earlierEdge(call)).matches("EXPR_\\w+_(ROWS|GROUPS)");
    }

    /** Whether it gives the row before or after. In a listing, its null shows that none is retained. */
    static boolean isNeighbor(JsonNode call) {
        return isOffset(call) && Plans.valueOf(call.path("offset_expr")).asLong(1) == 1;
    }

    /** Of a call that is ordered by time. */
    static boolean readsNothingEarlier(JsonNode call) {
        String edge = earlierEdge(call);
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
                    .withParameters(String.class, Double.class)
                    .withReturnType(Boolean.class)
                    .withFunction(this::note)
                    .register(connection);
        }
        DuckDBDriver.clearFunctionsRegistry();
    }

    /** A frame's key is its number, and whether it is whole. */
    private Boolean note(@Nullable String key, @Nullable Double time) {
        String[] parts = String.valueOf(key).split(",", 2);
        Frame frame = parts.length == 2 ? frames.get(parts[0]) : null;
        if (frame != null && time != null) {
            boolean whole = Boolean.parseBoolean(parts[1]);
            frame.wasWhole |= whole;
            frame.lastCut = whole ? frame.lastCut : Math.max(frame.lastCut, time);
        }
        return true;
    }

    /** Forgets the last query, and gives this one in a form that notes its frames. */
    String notedIn(String sql, Sandbox sandbox) throws SQLException {
        Syntax syntax = new Syntax(sql, sandbox);
        frames.clear();
        for (JsonNode call : countingIn(syntax)) {
            noteFrame(call, syntax);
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
                .filter(term ->
                        is(term, "class", "WINDOW") && !term.path("orders").isEmpty() && countsRows(term))
                .toList();
    }

    /** A frame is whole if there is a row at its earlier edge. */
    private void noteFrame(JsonNode call, Syntax syntax) throws SQLException {
        String key = String.valueOf(frames.size());
        frames.put(key, new Frame());
        String edge = earlierEdge(call);
        String back = edge.equals("start") ? "PRECEDING" : "FOLLOWING";
        String bound = !isOffset(call)
                ? text(call, edge)
                : is(call, "type", "WINDOW_LAG") ? "PRECEDING_ROWS" : "FOLLOWING_ROWS";
        JsonNode count = call.path(isOffset(call) ? "offset_expr" : edge + "_expr");
        String far = "greatest(%s(%s::bigint), 0) %s"
                .formatted(bound.contains(back) ? "" : "-", count.isObject() ? "b" : "1", back);
        String unit = bound.substring(bound.lastIndexOf('_') + 1).toLowerCase(Locale.ROOT);
        JsonNode keys = call.path("partitions");
        JsonNode orders = call.path("orders");
        syntax.replace(
                call,
                "case when pg_framed(count(*) over (order by 1 %s between %s and %s), '%s', a) then it end"
                        .formatted(unit, far, far, key),
                List.of(orders.at("/0/expression"), count));
        ((ObjectNode) call.at("/case_checks/0/when_expr/children/0"))
                .set("partitions", keys)
                .set("orders", orders);
    }

    /** Whether a planned call's frame had too few rows from a time on or, with no such time, always. */
    boolean wasCut(JsonNode call, OptionalLong from) {
        Frame frame = frames.get(String.valueOf(
                ~call.at("/orders/0/expression").path(Compared.MARK).asInt(0)));
        return frame == null
                || (from.isPresent()
                        ? frame.lastCut >= (double) from.getAsLong()
                        : !frame.wasWhole && frame.lastCut > Double.NEGATIVE_INFINITY);
    }
}
