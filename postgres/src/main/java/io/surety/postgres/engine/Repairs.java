package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Rewrites the terms that DuckDB would answer otherwise than PostgreSQL for some types only. The plan tells the types. */
final class Repairs {
    private Repairs() {}

    static String of(String sql, Sandbox sandbox) throws SQLException {
        JsonNode plan = sandbox.plans(sql, false);
        Syntax syntax = new Syntax(sql, sandbox);
        IdentityHashMap<JsonNode, String> repairs = new IdentityHashMap<>();
        int places = placesLost(plan, sql);
        String widened = "it + 0." + "0".repeat(places);
        if (places > 0) {
            // A plan does not say where its sums were written.
            syntax.calls("sum").forEach(call -> repairs.put(call, widened));
        }
        Plans.within(plan).filter(term -> is(term, "type", "BOUND_FUNCTION")).forEach(term -> {
            String repair = leavesNoRoom(term, places) ? widened : repairOf(term);
            if (repair != null) {
                syntax.callsBehind(term).forEach(call -> repairs.put(call, repair));
            }
        });
        for (JsonNode term : syntax.terms()) {
            String repair = repairs.get(term);
            if (repair != null) {
                syntax.replace(term, repair);
            }
        }
        Meanings.keepIn(syntax);
        String repaired = syntax.spell();
        if (places > 0 && placesLost(sandbox.plans(repaired, false), repaired) > 0) {
            throw SqlState.NOT_SUPPORTED.because(
                    "decimals of different scales would be rounded where they meet: cast them to one numeric(38, s)");
        }
        return repaired;
    }

    private static @Nullable String repairOf(JsonNode call) {
        String signature = call.path("children")
                .valueStream()
                .map(argument -> Plans.pgType(Plans.typeOf(argument)).name())
                .collect(Collectors.joining(" ", text(call, "name") + " ", ""));
        return switch (signature) {
            case "- TIMESTAMPTZ TIMESTAMPTZ" -> "pg_elapsed(a::timestamptz, b::timestamptz)";
            case "date_trunc TEXT TIMESTAMPTZ" -> "pg_trunc(a, b::timestamptz)";
            case "round INT4 INT4", "round INT8 INT4", "trunc INT4 INT4", "trunc INT8 INT4" -> "it::decimal(19)";
            case "round INT4", "round INT8", "trunc INT4", "trunc INT8", "sign INT4", "sign INT8", "sign FLOAT8" ->
                "it::double";
            case "sign NUMERIC" -> "it::decimal(1)";
            case "timezone TIMESTAMP" -> "a::timestamptz";
            case "timezone TIMESTAMPTZ" -> "a::timestamp";
            default -> null;
        };
    }

    /** Where decimals meet that need over 38 digits together, DuckDB drops places. This is the most that such a one had, or 0. */
    private static int placesLost(JsonNode plan, String sql) {
        // Places in it count bytes.
        String bytes = new String(sql.getBytes(UTF_8), ISO_8859_1);
        return Plans.within(plan)
                .filter(term -> is(term, "expression_class", "BOUND_CAST")
                        && size(term, "width") == Literals.MAX_DIGITS
                        && size(term, "scale") < size(term.path("child"), "scale")
                        && !isWritten(term, bytes))
                .mapToInt(cast -> size(cast.path("child"), "scale"))
                .max()
                .orElse(0);
    }

    /** A cast that DuckDB adds has the place of what it casts. */
    private static boolean isWritten(JsonNode cast, String sql) {
        JsonNode place = cast.path(Syntax.PLACE);
        return place.canConvertToInt()
                && !place.equals(cast.path("child").path(Syntax.PLACE))
                && Stream.of("::", "cast(", "cast (")
                        .anyMatch(word -> sql.regionMatches(true, place.intValue(), word, 0, word.length()));
    }

    private static boolean leavesNoRoom(JsonNode term, int places) {
        return size(term, "width") - size(term, "scale") + places > Literals.MAX_DIGITS;
    }

    /** Of a decimal, or those in an array. Otherwise 0. */
    private static int size(JsonNode term, String which) {
        return Plans.fullTypeOf(term).findPath(which).asInt(0);
    }
}
