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
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites the terms that DuckDB would answer otherwise than PostgreSQL for some types only. The plan tells the types. */
final class Repairs {
    /** A macro's terms keep the places that they have in its definition, so the query's must all be further on. */
    static final String MARGIN = " ".repeat(1 << 15);

    private final JsonNode plan;
    private final Syntax syntax;
    private final IdentityHashMap<JsonNode, String> repairs = new IdentityHashMap<>();
    private boolean runs;

    private Repairs(String sql, Sandbox sandbox) throws SQLException {
        plan = sandbox.plans(MARGIN + sql, false);
        syntax = new Syntax(MARGIN + sql, sandbox);
    }

    /** For a query that is only described, and so may have samples for its parameters. */
    static String of(String sql, Sandbox sandbox) throws SQLException {
        return typed(sql, sandbox).ofValues(sandbox);
    }

    /** For a query that is to run. Refuses what has not been compared with PostgreSQL. */
    static String ofAgreed(String sql, Sandbox sandbox) throws SQLException {
        Repairs typed = typed(sql, sandbox);
        new Signatures(typed.syntax).requireIn(new Operator(typed.plan.path(0)));
        for (JsonNode table : typed.syntax.tableFunctions()) {
            typed.repairArgumentsOf(table, sandbox);
        }
        typed.runs = true;
        return typed.ofValues(sandbox);
    }

    /** Types are put right first, since they decide the other repairs. */
    private static Repairs typed(String sql, Sandbox sandbox) throws SQLException {
        Repairs written = new Repairs(sql, sandbox);
        Doubles doubles = new Doubles(written.syntax);
        Constants.respellIn(written.plan, written.syntax);
        written.apply((term, step) -> written.repairOfType(term, part -> doubles.of(part, step.inputOf(term))));
        CommonTypes.widenIn(written.plan, written.syntax);
        written.markFloats();
        String typed = written.syntax.spell().stripLeading();
        return typed.equals(sql) ? written : new Repairs(typed, sandbox);
    }

    /** A table function's constant arguments are in no plan, so they are planned as a query of their own. */
    private void repairArgumentsOf(JsonNode table, Sandbox sandbox) throws SQLException {
        JsonNode arguments = table.path("children");
        if (arguments.valueStream().allMatch(argument -> is(argument, "class", "CONSTANT"))
                || Plans.within(arguments)
                        .anyMatch(part -> is(part, "class", "SUBQUERY")
                                || !Names.ofColumn(part).matches("|current_(date|timestamp)|localtimestamp"))) {
            return;
        }
        JsonNode query = sandbox.syntax("select 0");
        query.withArray("/statements/0/node/select_list").removeAll().addAll((ArrayNode) arguments);
        JsonNode repaired = sandbox.syntax(ofAgreed(sandbox.spell(query), sandbox));
        // Their places are not in this query.
        Plans.within(repaired)
                .filter(part -> part.has(Syntax.PLACE))
                .toList()
                .forEach(part -> ((ObjectNode) part).put(Syntax.PLACE, Integer.MAX_VALUE));
        ((ObjectNode) table).set("children", repaired.at("/statements/0/node/select_list"));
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
        // Other numerics have at most 38 digits, which is far from a double's range.
        boolean mayOverflow = Plans.within(plan)
                .anyMatch(term -> text(term, "name").matches("exp|pow|power|\\^")
                        || Plans.typeOfConstant(term).equals("DOUBLE"));
        Sums sums = new Sums(new Operator(plan.path(0)), doubles, syntax, mayOverflow);
        Shown shown = runs ? new Shown(new Operator(plan.path(0)), doubles, syntax) : null;
        apply((term, step) -> {
            Function<JsonNode, Doubles.Kind> kinds = part -> doubles.of(part, step.inputOf(term));
            Spelling spelling = new Spelling(syntax, step, kinds);
            String repair = switch (text(term, "expression_class")) {
                case "BOUND_FUNCTION" ->
                    leavesNoRoom(term, places) ? widened : repairOf(term, kinds, spelling, mayOverflow);
                case "BOUND_CAST" -> repairOfCast(term, kinds, spelling);
                case "BOUND_CASE" -> spelling.repairOfJoinedArray(term);
                default -> null;
            };
            return shown == null ? repair : shown.checked(term, repair);
        });
        sums.check();
        unmarkFloats();
        if (runs) {
            Texts.requireIn(syntax);
        }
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
        } else if (Plans.typeOf(given).equals("VARCHAR") && !given.has("value")) {
            return Texts.ofType(Plans.fullTypeOf(cast))
                    .filter(_ -> !cast.path("try_cast").asBoolean(false))
                    .map(kind -> kind.check("a") + "::" + Plans.typeOf(cast))
                    .orElse(null);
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
            case "round INT4 INT4", "round INT8 INT4", "trunc INT4 INT4", "trunc INT8 INT4" ->
                text(term, "name") + "(a + 0::decimal(19), b)";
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

    private @Nullable String repairOf(
            JsonNode call, Function<JsonNode, Doubles.Kind> kinds, Spelling spelling, boolean mayOverflow) {
        if (Plans.typeOf(call).equals("VARCHAR")) {
            return spelling.repairOf(call);
        } else if (is(call, "name", "||") && Plans.typeOf(call).equals("LIST")) {
            return "array_cat(a, b)";
        } else if (Plans.typeOf(call).equals("DOUBLE") && kinds.apply(call) != Doubles.Kind.FLOAT) {
            return repairOfNumeric(call, mayOverflow);
        }
        return switch (signatureOf(call)) {
            case "- TIMESTAMPTZ TIMESTAMPTZ" -> "pg_elapsed(a::timestamptz, b::timestamptz)";
            case "date_trunc TEXT TIMESTAMPTZ" -> "pg_trunc(a, b::timestamptz)";
            case "round FLOAT8" -> "pg_round(a)";
            case "+ TIMESTAMPTZ INTERVAL", "- TIMESTAMPTZ INTERVAL" ->
                Constants.isOfHours(call.at("/children/1"))
                        ? null
                        : "pg_later(a::timestamptz, " + (is(call, "name", "-") ? "-" : "") + "b::interval)";
            case "+ INTERVAL TIMESTAMPTZ" -> "pg_later(b::timestamptz, a::interval)";
            // DuckDB's would compare the days first, and so take 1 day to be longer than 25 hours.
            case "greatest INTERVAL INTERVAL" -> "if(b > a, b, coalesce(a, b))";
            case "least INTERVAL INTERVAL" -> "if(b < a, b, coalesce(a, b))";
            case ">> INT4 INT4" -> "a >> (b & 31)";
            case ">> INT8 INT8" -> "a >> (b & 63)";
            // A part of a time is far from a float's range, and a check would hide the range of time that is asked for.
            default ->
                !mayOverflow
                                && Plans.within(call)
                                        .anyMatch(part -> text(part, "name").matches("date_part|epoch"))
                        ? null
                        : Floats.repairOf(signatureOf(call));
        };
    }

    /** Keeps a double that stands for a numeric within its range, and from -0, which no numeric is. */
    private static @Nullable String repairOfNumeric(JsonNode call, boolean mayOverflow) {
        String name = text(call, "name");
        String checked = mayOverflow ? Floats.repairOf(signatureOf(call)) : null;
        if (checked != null) {
            return checked + " + 0";
        }
        JsonNode factor = Plans.valueOf(Plans.bare(call.at("/children/1")));
        boolean keepsSign = switch (name) {
            case "*", "//" -> factor.isNumber() && factor.asDouble() > 0;
            case "-" -> call.path("children").size() == 2;
            default -> !name.matches("%|ceil|ceiling|round|trunc");
        };
        return keepsSign ? null : "it + 0";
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
    static int size(JsonNode term, String which) {
        return Plans.fullTypeOf(term).findPath(which).asInt(0);
    }
}
