package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Gives quoted constants the type and the meaning that PostgreSQL gives them in their place. */
final class Constants {
    private static final Pattern NO_SECONDS =
            Pattern.compile("(?i)\\s*+([\\d-]++[t ]\\d\\d?:\\d\\d)(?: ?(z|[-+][\\d:]++)|( [a-z]\\S++))\\s*+");

    /** A value of the type that a series from it has. */
    private static final String OF_SERIES = "struct_extract(row(a, null::timestamptz), if(typeof(a) = 'DATE', 2, 1))";

    /** These read a quoted number as a float, where DuckDB cannot tell. */
    private static final String OF_FLOATS = "(quantile_cont|quantile_disc|abs|@|ceil|ceiling|floor|round|trunc|sign)/1";

    private static final Pattern FINER = Pattern.compile("(.*:\\d\\d\\.)(?!9{6})(\\d{6})[5-9]\\d*+(.*)");

    /** An interval, and no number. */
    private static final String SPAN = ".*[a-df-zA-DF-Z:].*";

    private Constants() {}

    /** Where DuckDB could not plan the query otherwise. */
    static void typeIn(Syntax syntax) throws SQLException {
        for (JsonNode term : syntax.terms()) {
            JsonNode arguments = term.path("children");
            for (JsonNode edge : List.of(term.path("start_expr"), term.path("end_expr"))) {
                if (Plans.valueOf(edge).stringValue("").matches(SPAN)) {
                    syntax.replace(edge, "it::interval");
                }
            }
            String call = text(term, "function_name") + "/" + arguments.size();
            if (call.equals("substring/2")
                    && Plans.valueOf(arguments.path(1)).stringValue("").matches("[-+\\s.\\d]+")) {
                // It is a pattern, and no position.
                syntax.replace(term, "regexp_extract_all(a, b)[1]");
            } else if (is(term.at("/cast_type/type_info"), "name", "pg_timestamp")) {
                int places = term.at("/cast_type/type_info/user_type_modifiers/0/value")
                        .asInt(0);
                syntax.replace(term, "pg_rounded_time(a::timestamp, " + places + ")");
            } else if (call.matches(OF_FLOATS)) {
                for (JsonNode argument : arguments) {
                    if (isQuoted(argument) || is(argument, "class", "PARAMETER")) {
                        syntax.replace(argument, "it::double");
                    }
                }
            } else if (call.startsWith("generate_series/")) {
                typeSeries(arguments, syntax);
            } else {
                List<JsonNode> rows = RowComparisons.rowsOf(term);
                for (JsonNode row : rows) {
                    for (int field = 0; field < row.path("children").size(); field++) {
                        JsonNode other = rows.get(row.equals(rows.getFirst()) ? rows.size() - 1 : 0);
                        typeLike(row.at("/children/" + field), other.at("/children/" + field), "a", syntax);
                    }
                }
            }
        }
    }

    private static void typeSeries(JsonNode arguments, Syntax syntax) throws SQLException {
        for (JsonNode argument : arguments) {
            if (Plans.valueOf(argument).stringValue("").matches("-?\\d+")) {
                syntax.replace(argument, "it::bigint");
            }
        }
        if (arguments.size() == 3) {
            if (isQuoted(arguments.path(2))) {
                syntax.replace(arguments.path(2), "it::interval");
            }
            typeLike(arguments.path(0), arguments.path(1), OF_SERIES, syntax);
            typeLike(arguments.path(1), arguments.path(0), OF_SERIES, syntax);
        }
    }

    private static void typeLike(JsonNode term, JsonNode other, String sample, Syntax syntax) throws SQLException {
        if (isQuoted(term) && !isQuoted(other) && !other.at("/value/is_null").asBoolean(false)) {
            syntax.replace(term, "cast_to_type(it, " + sample + ")", List.of(other));
        }
    }

    private static boolean isQuoted(JsonNode term) {
        return Plans.typeOfConstant(term).equals("VARCHAR");
    }

    /** Whether it is a constant interval, as parsed or planned, of hours or less. No calendar has a say in those. */
    static boolean isOfHours(JsonNode term) {
        return Plans.valueOf(Plans.uncast(term))
                .stringValue("")
                .matches("(?i)-?[\\d.]+ *(h|hours?|m|min(ute)?s?|m?s|(milli|micro)?sec(ond)?s?)");
    }

    /** Respells those that DuckDB would cut or refuse. The plan tells what each is read as. */
    static void respellIn(JsonNode plan, Syntax syntax) throws SQLException {
        Map<JsonNode, JsonNode> casts = new HashMap<>();
        Plans.within(plan)
                .filter(cast -> is(cast, "expression_class", "BOUND_CAST") && isQuoted(cast.path("child")))
                .forEach(cast -> casts.merge(
                        cast.path("child").path(Syntax.PLACE),
                        cast,
                        // A macro may also read a divisor as a double.
                        (one, other) -> Plans.typeOf(one).equals("DOUBLE") ? other : one));
        // Beside a decimal, DuckDB makes doubles of both.
        Set<JsonNode> operands = Plans.within(plan)
                .filter(call -> text(call, "name").matches("[-+*%]|//")
                        && call.path("children")
                                .valueStream()
                                .anyMatch(side ->
                                        Plans.typeOf(syntax.asWritten(side)).matches("DECIMAL|HUGEINT")))
                .flatMap(call -> call.path("children").valueStream())
                .map(side -> Plans.bare(side).path(Syntax.PLACE))
                .collect(Collectors.toSet());
        Set<JsonNode> withTypes = syntax.terms().stream()
                .filter(term -> is(term, "class", "CAST"))
                .map(cast -> cast.path("child").path(Syntax.PLACE))
                .collect(Collectors.toSet());
        for (JsonNode term : syntax.terms().reversed()) {
            // For a decimal, this undoes typeLike.
            JsonNode constant = is(term, "function_name", "cast_to_type") ? term.at("/children/0") : term;
            JsonNode place = constant.path(Syntax.PLACE);
            JsonNode cast = casts.get(place);
            if (cast == null || !isQuoted(constant) || !place.canConvertToInt()) {
                continue;
            }
            String text = Plans.valueOf(constant).stringValue("");
            String type = Plans.typeOf(cast);
            if (type.startsWith("TIME") && !asTime(text).equals(text)) {
                syntax.replace(constant, Literals.quote(asTime(text)));
            } else if ((type.matches("DECIMAL|HUGEINT") || (type.equals("DOUBLE") && operands.contains(place)))
                    && !withTypes.contains(place)) {
                // DuckDB would round it to the type of what it meets.
                syntax.replace(term, Literals.numeric(text));
            }
        }
    }

    /** DuckDB reads a zone only after seconds, and does not round to microseconds. */
    private static String asTime(String text) {
        Matcher finer = FINER.matcher(text);
        if (finer.matches()) {
            return String.format(
                    Locale.ROOT, "%s%06d%s", finer.group(1), Integer.parseInt(finer.group(2)) + 1, finer.group(3));
        }
        Matcher time = NO_SECONDS.matcher(text);
        return time.matches() ? time.replaceFirst("$1:00$2$3") : text;
    }
}
