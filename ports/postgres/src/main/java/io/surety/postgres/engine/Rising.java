package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.link.SqlTable;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Knows the functions that rise or fall with a time, and finds the first second at which one passes a constant. */
record Rising(Sandbox sandbox, Reading reading, SqlTable table) {
    /** A time that cannot be worked out counts as passing, which only moves a start back. */
    private static final String FIRST = """
            select coalesce(min(s), %1$d) from (select s, to_timestamp(s) as %2$s from range(%3$d, %1$d, %4$d) r(s))
            where coalesce(try(%5$s), true)""";

    /** 68 years. A condition that passes so far back asks for everything. */
    private static final long SPAN_SECONDS = 1L << 31;

    /** Local time falls in autumn, by two hours at most. */
    private static final long FALL_SECONDS = 7200;

    private static final String TIMES = "TIMESTAMP( WITH TIME ZONE)?|DATE";
    private static final String NUMBERS = "DOUBLE|DECIMAL|INTEGER|BIGINT|HUGEINT";

    /** 1 if a term rises with its one column, -1 if it falls, and otherwise 0. Null gives null. */
    static int direction(JsonNode term) {
        if (is(term, "type", "BOUND_REF")) {
            return 1;
        } else if (is(term, "expression_class", "BOUND_CAST")) {
            String types = Plans.typeOf(term).matches(TIMES) ? TIMES : NUMBERS;
            return Plans.typeOf(term).matches(types)
                            && Plans.typeOf(term.path("child")).matches(types)
                            && !term.path("try_cast").asBoolean(false)
                    ? direction(term.path("child"))
                    : 0;
        }
        List<JsonNode> parts = term.path("children").valueStream().toList();
        List<JsonNode> varying =
                parts.stream().filter(part -> !isConstant(part)).toList();
        if (varying.size() != 1 || parts.size() > 2) {
            return 0;
        }
        boolean isFirst = !isConstant(parts.getFirst());
        JsonNode constant = Plans.valueOf(isFirst ? parts.getLast() : parts.getFirst());
        if (!Plans.typeOf(varying.getFirst()).matches(TIMES + "|" + NUMBERS)
                && !text(term, "name").matches("epoch|normalized_interval")) {
            return 0;
        }
        // A month after January 29 is no later than a month after the 28th.
        int shift = constant.path("months").asInt(0) == 0 ? 1 : 0;
        int factor = constant.isNumber() ? (int) Math.signum(constant.doubleValue()) : 0;
        return direction(varying.getFirst())
                * switch (text(term, "name") + "/" + parts.size()) {
                    case "epoch/1", "epoch_ms/1", "epoch_us/1", "to_timestamp/1", "make_timestamp/1" -> 1;
                    case "floor/1", "ceil/1", "round/1", "year/1", "normalized_interval/1" -> 1;
                    case "date_trunc/2", "time_bucket/2", "timezone/2" -> isFirst ? 0 : 1;
                    case "+/2" -> shift;
                    case "-/2" -> isFirst ? shift : -1;
                    case "*/2" -> factor;
                    case "//2", "///2" -> isFirst ? factor : 0;
                    default -> 0;
                };
    }

    static boolean isConstant(JsonNode term) {
        return is(term, "type", "VALUE_CONSTANT");
    }

    /** The first second that passes a comparison of window_end which, but for the autumn, holds from then on. */
    long start(String comparison, JsonNode left, JsonNode right) throws SQLException {
        String condition = Syntax.spell(Formula.comparison(comparison, left, right), sandbox);
        long end = reading.newest(table).orElse(0) + 1;
        long first = first(condition, end - SPAN_SECONDS, end, 1 << 21);
        if (first == end - SPAN_SECONDS) {
            return Box.LONG_AGO;
        }
        first = first(condition, first - (1 << 21), first, 1 << 11);
        long calls = Plans.within(left).filter(Rising::isLocal).count()
                + Plans.within(right).filter(Rising::isLocal).count();
        return first(condition, first - (1 << 11) - calls * FALL_SECONDS, first, 1);
    }

    /** Whether it is a call or a cast that may go by a time zone. */
    private static boolean isLocal(JsonNode term) {
        return text(term, "expression_class").matches("BOUND_(CAST|FUNCTION)")
                && !Plans.typeOf(term).matches(NUMBERS);
    }

    /** Gives {@code end} if none before it passes. */
    private long first(String condition, long from, long end, long step) throws SQLException {
        reading.requireGoing();
        return sandbox.prepared(FIRST.formatted(end, Formula.VARIABLE, from, step, condition), statement -> {
            try (ResultSet row = statement.executeQuery()) {
                row.next();
                return row.getLong(1);
            }
        });
    }
}
