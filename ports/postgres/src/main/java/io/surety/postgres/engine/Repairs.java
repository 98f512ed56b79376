package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites the terms that DuckDB would answer otherwise than PostgreSQL for some types only. The plan tells the types. */
final class Repairs {
    /** A macro's terms keep the places that they have in its definition, so the query's must all be further on. */
    private static final String MARGIN = " ".repeat(1 << 15);

    private final JsonNode plan;
    private final Syntax syntax;
    private final IdentityHashMap<JsonNode, String> repairs = new IdentityHashMap<>();

    private Repairs(String sql, Sandbox sandbox) throws SQLException {
        plan = sandbox.plans(MARGIN + sql, false);
        syntax = new Syntax(MARGIN + sql, sandbox);
    }

    /** Types are put right first, since they decide the other repairs. */
    static String of(String sql, Sandbox sandbox) throws SQLException {
        Repairs written = new Repairs(sql, sandbox);
        Doubles doubles = new Doubles(written.syntax);
        Constants.addSeconds(written.plan, written.syntax);
        written.apply((term, step) -> written.repairOfType(term, part -> doubles.of(part, step.inputOf(term))));
        CommonTypes.widenIn(written.plan, written.syntax);
        written.markFloats();
        String typed = written.syntax.spell().stripLeading();
        return (typed.equals(sql) ? written : new Repairs(typed, sandbox)).ofValues(sandbox);
    }

    /** {@link Dialect} makes every division a whole one, which takes no interval. */
    static String withIntervalsDivided(String sql, Sandbox sandbox) throws SQLException {
        try {
            if (sql.contains("//")) {
                var _ = sandbox.plans(sql, false);
            }
            return sql;
        } catch (SqlFailure failure) {
            if (!failure.detail().contains("//(INTERVAL")) {
                return sql;
            }
        }
        SqlText query = SqlText.of(sql);
        Repairs plain = new Repairs(query.spell(query.code().replace("//", "/")), sandbox);
        plain.apply((term, _) -> signatureOf(term).startsWith("/ INTERVAL") ? "pg_interval_over(a, b)" : null);
        plain.syntax.calls("/").forEach(call -> ((ObjectNode) call).put("function_name", "//"));
        Nesting.boundIn(plain.syntax);
        return plain.syntax.spell().stripLeading();
    }

    private void markFloats() throws SQLException {
        for (JsonNode term : syntax.terms()) {
            if (is(term.path("cast_type"), "id", "DOUBLE")
                    && !term.path("try_cast").asBoolean(false)) {
                syntax.replace(term, Floats.MARK + "(it)");
            }
        }
    }

    private void unmarkFloats() throws SQLException {
        for (JsonNode term : syntax.terms()) {
            if (is(term, "function_name", Floats.MARK)) {
                syntax.replace(term, "a");
            }
        }
    }

    private void apply(BiFunction<JsonNode, Operator, @Nullable String> choice) throws SQLException {
        List<Operator> steps = new Operator(plan.path(0)).steps().toList();
        Set<String> planned = steps.stream()
                .flatMap(Operator::terms)
                .filter(term -> is(term, "expression_class", "BOUND_FUNCTION"))
                .map(term -> text(term, "name") + term.path(Syntax.PLACE))
                .collect(Collectors.toSet());
        steps.forEach(step -> step.terms().forEach(term -> {
            String repair = choice.apply(term, step);
            if (repair != null) {
                List<JsonNode> twins = syntax.termsBehind(term, functionOf(term));
                // A twin that is in the plan itself goes by its own types. The parser copies some terms with their
                // place.
                Stream.concat(
                                twins.stream().limit(1),
                                twins.stream()
                                        .filter(twin -> twin.path(Syntax.PLACE).equals(term.path(Syntax.PLACE))
                                                || !planned.contains(
                                                        text(twin, "function_name") + twin.path(Syntax.PLACE))))
                        .forEach(written -> repairs.put(written, repair));
            }
        }));
        for (JsonNode term : syntax.terms()) {
            String repair = repairs.remove(term);
            if (repair != null) {
                syntax.replace(term, repair);
            }
        }
    }

    private String ofValues(Sandbox sandbox) throws SQLException {
        int places = placesLost();
        String widened = "it + 0." + "0".repeat(places);
        if (places > 0) {
            // A plan does not say where its sums were written.
            Map<String, Boolean> ofDecimals = Plans.within(plan)
                    .filter(term -> is(term, "name", "sum"))
                    .collect(Collectors.toMap(
                            Syntax::operandOf, sum -> Plans.typeOf(sum).equals("DECIMAL"), Boolean::logicalOr));
            syntax.calls("sum").stream()
                    .filter(call -> ofDecimals.getOrDefault(Syntax.operandOf(call), true))
                    .forEach(call -> repairs.put(call, widened));
        }
        Doubles doubles = new Doubles(syntax);
        Sums sums = new Sums(new Operator(plan.path(0)), doubles, syntax);
        apply((term, step) -> {
            Function<JsonNode, Doubles.Kind> kinds = part -> doubles.of(part, step.inputOf(term));
            Spelling spelling = new Spelling(syntax, step, kinds);
            return switch (text(term, "expression_class")) {
                case "BOUND_FUNCTION" -> leavesNoRoom(term, places) ? widened : repairOf(term, kinds, spelling);
                case "BOUND_CAST" -> repairOfCast(term, kinds, spelling);
                case "BOUND_CASE" -> spelling.repairOfJoinedArray(term);
                default -> null;
            };
        });
        sums.check();
        unmarkFloats();
        Nesting.boundIn(syntax);
        Meanings.keepIn(syntax);
        String repaired = syntax.spell().stripLeading();
        if (places > 0 && new Repairs(repaired, sandbox).placesLost() > 0) {
            throw SqlState.NOT_SUPPORTED.because(
                    "decimals of different scales would be rounded where they meet: cast them to one numeric(38, s)");
        }
        return repaired;
    }

    private static String typeOf(JsonNode term) {
        return Plans.pgType(Plans.typeOf(term)).name();
    }

    private static @Nullable String repairOfCast(
            JsonNode cast, Function<JsonNode, Doubles.Kind> kinds, Spelling spelling) {
        JsonNode given = cast.path("child");
        if (cast.path(Syntax.PLACE).equals(given.path(Syntax.PLACE))) {
            return null;
        } else if (Plans.typeOf(cast).equals("VARCHAR")) {
            return spelling.repairOfCast(cast);
        }
        return typeOf(cast).matches("INT\\d")
                        && typeOf(given).equals("FLOAT8")
                        && kinds.apply(given) == Doubles.Kind.NUMERIC
                ? (cast.path("try_cast").asBoolean(false) ? "try_" : "") + "cast(round(a) as " + Plans.typeOf(cast)
                        + ")"
                : null;
    }

    private static String signatureOf(JsonNode call) {
        return call.path("children")
                .valueStream()
                .map(Repairs::typeOf)
                .collect(Collectors.joining(" ", text(call, "name") + " ", ""));
    }

    /** In a plan, these macros are a CASE. */
    private static String functionOf(JsonNode term) {
        return switch (term.has("case_checks") ? Plans.typeOf(term) : "") {
            case "" -> text(term, "name");
            case "DATE" -> "date_bin";
            case "VARCHAR" -> "array_to_string";
            default -> "nullif";
        };
    }

    private static @Nullable String repairOfMacro(JsonNode choice) {
        return switch (typeOf(choice) + " " + typeOf(choice.at("/case_checks/0/when_expr/left"))) {
            case "INT2 NUMERIC", "INT4 NUMERIC", "INT8 NUMERIC" -> "it + 0::decimal(19)";
            case "INT2 FLOAT8", "INT4 FLOAT8", "INT8 FLOAT8" -> "it::double";
            default -> typeOf(choice).equals("DATE") ? "date_bin(a, b::timestamptz, c)" : null;
        };
    }

    private @Nullable String repairOfType(JsonNode term, Function<JsonNode, Doubles.Kind> kinds) {
        if (typeOf(term).equals("TIME") && typeOf(term.path("child")).equals("TIMESTAMPTZ")) {
            return "a::timestamp::time";
        } else if (!is(term, "expression_class", "BOUND_FUNCTION")) {
            return term.has("case_checks") ? repairOfMacro(term) : null;
        }
        List<String> written = term.path("children")
                .valueStream()
                .map(part -> typeOf(syntax.asWritten(part)))
                .toList();
        return switch (signatureOf(term)) {
            // A cast would drop the places that a repair of the argument gives it.
            case "round INT4 INT4", "round INT8 INT4", "trunc INT4 INT4", "trunc INT8 INT4" -> "it + 0::decimal(19)";
            case "round INT4", "round INT8", "trunc INT4", "trunc INT8", "sign INT4", "sign INT8" -> "it::double";
            // A cast would make a float of a numeric.
            case "sign FLOAT8" ->
                kinds.apply(term.at("/children/0")) == Doubles.Kind.FLOAT ? "it::double" : "try_cast(it as double)";
            case "// INTERVAL FLOAT8" -> "a / pg_divisor(b)::double";
            case "date_trunc TEXT DATE" -> "it::timestamptz";
            case "sign NUMERIC" -> "it::decimal(1)";
            case "+ FLOAT4 FLOAT4", "- FLOAT4 FLOAT4", "* FLOAT4 FLOAT4", "// FLOAT4 FLOAT4" ->
                written.stream().anyMatch(type -> type.matches("INT.|NUMERIC"))
                        ? "a::double " + text(term, "name") + " b::double"
                        : null;
            case "timezone TEXT TIMESTAMP" -> written.contains("DATE") ? "timezone(a, b::timestamptz)" : null;
            case "timezone TIMESTAMP" -> "a::timestamptz";
            case "timezone TIMESTAMPTZ" -> "a::timestamp";
            default -> null;
        };
    }

    private @Nullable String repairOf(JsonNode call, Function<JsonNode, Doubles.Kind> kinds, Spelling spelling) {
        if (Plans.typeOf(call).equals("VARCHAR")) {
            return spelling.repairOf(call);
        } else if (is(call, "name", "||") && Plans.typeOf(call).equals("LIST")) {
            return "array_cat(a, b)";
        }
        return switch (signatureOf(call)) {
            case "- TIMESTAMPTZ TIMESTAMPTZ" -> "pg_elapsed(a::timestamptz, b::timestamptz)";
            case "date_trunc TEXT TIMESTAMPTZ" -> "pg_trunc(a, b::timestamptz)";
            case "round FLOAT8" -> kinds.apply(call.at("/children/0")) == Doubles.Kind.FLOAT ? "pg_round(a)" : null;
            case "+ TIMESTAMPTZ INTERVAL", "- TIMESTAMPTZ INTERVAL" ->
                Plans.valueOf(Plans.uncast(call.at("/children/1")))
                                .stringValue("")
                                .matches("-?\\d+ *[a-zA-Z]+")
                        ? null
                        : "pg_later(a::timestamptz, " + (is(call, "name", "-") ? "-" : "") + "b::interval)";
            case "+ INTERVAL TIMESTAMPTZ" -> "pg_later(b::timestamptz, a::interval)";
            case ">> INT4 INT4" -> "a >> (b & 31)";
            case ">> INT8 INT8" -> "a >> (b & 63)";
            default ->
                Floats.repairOf(
                        signatureOf(call),
                        call.path("children")
                                .valueStream()
                                .map(syntax::asWritten)
                                .map(Repairs::typeOf)
                                .toList(),
                        call.path("children").valueStream().map(kinds).anyMatch(Doubles.Kind.FLOAT::equals));
        };
    }

    /** Where decimals meet that need over 38 digits together, DuckDB drops places. This is the most that such a one had, or 0. */
    private int placesLost() {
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
