package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Rewrites the terms that DuckDB would answer otherwise than PostgreSQL for some types only. The plan tells the types. */
final class Repairs {
    private static final String SPELT_OTHERWISE = "FLOAT\\d|INTERVAL";

    private Repairs() {}

    static String of(String sql, Sandbox sandbox) throws SQLException {
        JsonNode plan = sandbox.plans(sql, false);
        Syntax syntax = new Syntax(sql, sandbox);
        IdentityHashMap<JsonNode, String> repairs = new IdentityHashMap<>();
        int places = placesLost(plan, syntax);
        String widened = "it + 0." + "0".repeat(places);
        if (places > 0) {
            // A plan does not say where its sums were written.
            syntax.calls("sum").forEach(call -> repairs.put(call, widened));
        }
        Doubles doubles = new Doubles(syntax);
        new Operator(plan.path(0), null, _ -> OptionalLong.empty(), Evidence.NONE)
                .steps()
                .forEach(step -> step.terms().forEach(term -> {
                    // A join's terms read either side.
                    Function<JsonNode, Doubles.Kind> kinds =
                            part -> step.isJoin() ? Doubles.Kind.UNKNOWN : doubles.of(part, step.child(0));
                    String repair = switch (text(term, "expression_class")) {
                        case "BOUND_FUNCTION" -> leavesNoRoom(term, places) ? widened : repairOf(term, kinds);
                        case "BOUND_CAST" -> repairOfCast(term, kinds);
                        default -> null;
                    };
                    if (repair != null) {
                        syntax.termsBehind(term).forEach(written -> repairs.put(written, repair));
                    }
                }));
        for (JsonNode term : syntax.terms()) {
            String repair = repairs.get(term);
            if (repair != null) {
                syntax.replace(term, repair);
            }
        }
        Meanings.keepIn(syntax);
        String repaired = syntax.spell();
        if (places > 0 && placesLost(sandbox.plans(repaired, false), new Syntax(repaired, sandbox)) > 0) {
            throw SqlState.NOT_SUPPORTED.because(
                    "decimals of different scales would be rounded where they meet: cast them to one numeric(38, s)");
        }
        return repaired;
    }

    private static String typeOf(JsonNode term) {
        return Plans.pgType(Plans.typeOf(term)).name();
    }

    private static @Nullable String repairOfCast(JsonNode cast, Function<JsonNode, Doubles.Kind> kinds) {
        JsonNode given = cast.path("child");
        if (cast.path(Syntax.PLACE).equals(given.path(Syntax.PLACE))) {
            return null;
        } else if (Plans.typeOf(cast).equals("VARCHAR")) {
            return typeOf(given).matches(SPELT_OTHERWISE) ? "pg_text(a)" : null;
        }
        return typeOf(cast).matches("INT\\d")
                        && typeOf(given).equals("FLOAT8")
                        && kinds.apply(given) == Doubles.Kind.NUMERIC
                ? "cast_to_type(round(a), it)"
                : null;
    }

    private static @Nullable String repairOfJoined(JsonNode call) {
        JsonNode parts = call.path("children");
        boolean concat = is(call, "name", "concat");
        if (parts.size() > Syntax.MAX_ARGUMENTS
                || parts.valueStream()
                        .map(part -> typeOf(part.has("child") ? part.path("child") : part))
                        .noneMatch(type -> type.matches(SPELT_OTHERWISE) || (concat && type.equals("BOOL")))) {
            return null;
        }
        return concat
                ? IntStream.range(0, parts.size())
                        .mapToObj(at -> "pg_output(" + (char) ('a' + at) + ")")
                        .collect(Collectors.joining(", ", "concat(", ")"))
                : "pg_text(a) || pg_text(b)";
    }

    private static @Nullable String repairOf(JsonNode call, Function<JsonNode, Doubles.Kind> kinds) {
        if (text(call, "name").matches("concat|\\|\\|") && Plans.typeOf(call).equals("VARCHAR")) {
            return repairOfJoined(call);
        }
        String signature = call.path("children")
                .valueStream()
                .map(Repairs::typeOf)
                .collect(Collectors.joining(" ", text(call, "name") + " ", ""));
        return switch (signature) {
            case "- TIMESTAMPTZ TIMESTAMPTZ" -> "pg_elapsed(a::timestamptz, b::timestamptz)";
            case "date_trunc TEXT TIMESTAMPTZ" -> "pg_trunc(a, b::timestamptz)";
            case "round INT4 INT4", "round INT8 INT4", "trunc INT4 INT4", "trunc INT8 INT4" -> "it::decimal(19)";
            case "round INT4", "round INT8", "trunc INT4", "trunc INT8", "sign INT4", "sign INT8", "sign FLOAT8" ->
                "it::double";
            case "round FLOAT8" -> kinds.apply(call.at("/children/0")) == Doubles.Kind.FLOAT ? "pg_round(a)" : null;
            case "+ TIMESTAMPTZ INTERVAL", "- TIMESTAMPTZ INTERVAL" ->
                Plans.valueOf(Plans.uncast(call.at("/children/1")))
                                .stringValue("")
                                .matches("-?\\d+ *[a-zA-Z]+")
                        ? null
                        : "pg_later(a::timestamptz, " + (is(call, "name", "-") ? "-" : "") + "b::interval)";
            case "+ INTERVAL TIMESTAMPTZ" -> "pg_later(b::timestamptz, a::interval)";
            case "date_trunc TEXT DATE" -> "it::timestamptz";
            case "sign NUMERIC" -> "it::decimal(1)";
            case "timezone TIMESTAMP" -> "a::timestamptz";
            case "timezone TIMESTAMPTZ" -> "a::timestamp";
            default -> null;
        };
    }

    /** Where decimals meet that need over 38 digits together, DuckDB drops places. This is the most that such a one had, or 0. */
    private static int placesLost(JsonNode plan, Syntax syntax) {
        return Plans.within(plan)
                .filter(term -> is(term, "expression_class", "BOUND_CAST")
                        && size(term, "width") == Literals.MAX_DIGITS
                        && size(term, "scale") < size(term.path("child"), "scale")
                        && !syntax.hasCast(term))
                .mapToInt(cast -> size(cast.path("child"), "scale"))
                .max()
                .orElse(0);
    }

    private static boolean leavesNoRoom(JsonNode term, int places) {
        return size(term, "width") - size(term, "scale") + places > Literals.MAX_DIGITS;
    }

    /** Of a decimal, or those in an array. Otherwise 0. */
    private static int size(JsonNode term, String which) {
        return Plans.fullTypeOf(term).findPath(which).asInt(0);
    }
}
