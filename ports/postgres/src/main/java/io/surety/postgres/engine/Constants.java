package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import java.sql.SQLException;
import java.util.List;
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

    private Constants() {}

    /** Where DuckDB could not plan the query otherwise. */
    static void typeIn(Syntax syntax) throws SQLException {
        for (JsonNode term : syntax.terms()) {
            JsonNode arguments = term.path("children");
            String call = text(term, "function_name") + "/" + arguments.size();
            if (call.equals("substring/2")
                    && Plans.valueOf(arguments.path(1)).stringValue("").matches("[-+\\s.\\d]+")) {
                // It is a pattern, and no position.
                syntax.name(term, "substring");
                syntax.replace(term, "regexp_extract_all(a, b)[1]");
            } else if (call.equals("generate_series/3")
                    && Plans.valueOf(arguments.path(2)).stringValue("").matches(".*[a-zA-Z:].*")) {
                syntax.replace(arguments.path(2), "it::interval");
                typeLike(arguments.path(0), arguments.path(1), OF_SERIES, syntax);
                typeLike(arguments.path(1), arguments.path(0), OF_SERIES, syntax);
            } else if (is(term.path("left"), "function_name", "row")
                    && is(term.path("right"), "function_name", "row")
                    && text(term, "type").contains("THAN")) {
                for (int field = 0; field < term.at("/left/children").size(); field++) {
                    typeLike(term.at("/right/children/" + field), term.at("/left/children/" + field), "a", syntax);
                }
            }
        }
    }

    private static void typeLike(JsonNode term, JsonNode other, String sample, Syntax syntax) throws SQLException {
        if (isQuoted(term) && !isQuoted(other)) {
            syntax.replace(term, "cast_to_type(it, " + sample + ")", List.of(other));
        }
    }

    private static boolean isQuoted(JsonNode term) {
        return Plans.typeOfConstant(term).equals("VARCHAR");
    }

    /** DuckDB reads a zone only after seconds. The plan tells which constants are times. */
    static void addSeconds(JsonNode plan, Syntax syntax) throws SQLException {
        Set<JsonNode> places = Plans.within(plan)
                .filter(cast -> Plans.typeOf(cast).startsWith("TIMESTAMP") && isQuoted(cast.path("child")))
                .map(cast -> cast.path("child").path(Syntax.PLACE))
                .collect(Collectors.toSet());
        for (JsonNode term : syntax.terms()) {
            Matcher time = NO_SECONDS.matcher(Plans.valueOf(term).stringValue(""));
            if (isQuoted(term) && places.contains(term.path(Syntax.PLACE)) && time.matches()) {
                syntax.replace(term, Literals.quote(time.replaceFirst("$1:00$2$3")));
            }
        }
    }
}
