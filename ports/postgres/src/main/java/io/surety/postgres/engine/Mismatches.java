package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Refuses what DuckDB would silently answer otherwise than PostgreSQL, where only types tell, and so {@link Dialect} cannot. */
final class Mismatches {
    private static final Pattern ZONE = Pattern.compile(":[\\d.]++ *+([a-zA-Z]\\S*+)$");

    /** To PostgreSQL these are a backspace and a backslash. */
    private static final Pattern WORD_EDGE = Pattern.compile("(?:[^\\\\]|\\\\[^bB])*+\\\\[bB]");

    private Mismatches() {}

    /** Takes a plan whose constants are not folded yet. */
    static void refuseIn(JsonNode plan) {
        boolean hasOuterJoin =
                Plans.within(plan).anyMatch(step -> text(step, "join_type").matches("LEFT|RIGHT|FULL|OUTER"));
        Set<JsonNode> subscripted = Plans.within(plan)
                .filter(term -> is(term, "name", "array_extract"))
                .map(term -> term.at("/children/0"))
                .collect(Collectors.toCollection(() -> Collections.newSetFromMap(new IdentityHashMap<>())));
        Plans.within(plan).forEach(term -> {
            if (is(term, "expression_class", "BOUND_CAST")) {
                refuseRounding(textOf(term.path("child")), term.path("return_type"));
                if (Plans.typeOf(term).matches("DATE|TIMESTAMP.*")
                        && textOf(term.path("child")).matches("(?s)\\s*\\d{1,2}[-/ ]\\d.*")) {
                    // DuckDB would take the month for a year.
                    throw SqlState.BAD_DATA.because("write a date like 2027-01-15, not " + textOf(term.path("child")));
                }
                Matcher zone = ZONE.matcher(textOf(term.path("child")).strip());
                if (Plans.typeOf(term).equals("TIMESTAMP WITH TIME ZONE") && zone.find()) {
                    refuseAbbreviation(zone.group(1));
                }
            } else if (is(term, "name", "date_trunc")
                    && textOf(Plans.uncast(term.at("/children/0"))).matches("(?i)cent.*|mil(s|lenn.*)?")) {
                // DuckDB's begin a year early.
                throw SqlState.NOT_SUPPORTED.because("date_trunc goes up to decades");
            } else if (is(term, "name", "timezone") && term.path("children").size() == 2) {
                refuseAbbreviation(textOf(Plans.uncast(term.at("/children/0"))));
            } else if (text(term, "name").matches("regexp_(matches|replace|split_to_array)")
                    && WORD_EDGE
                            .matcher(textOf(Plans.uncast(term.at("/children/1"))))
                            .lookingAt()) {
                throw SqlState.NOT_SUPPORTED.because(
                        "\\b and \\B are supported only in regexp_extract(), as a word's edge");
            } else if ((is(term, "name", "count") || text(term, "type").matches("OPERATOR_IS(_NOT)?_NULL"))
                    && is(term.at("/children/0"), "name", "struct_pack")
                    && (hasOuterJoin || is(term, "type", "OPERATOR_IS_NOT_NULL"))) {
                // To DuckDB a table's row is never null.
                throw SqlState.NOT_SUPPORTED.because(
                        "a whole row cannot be counted or tested for null: use one of its columns");
            } else if ((is(term, "name", "array_extract") || is(term, "type", "BOUND_UNNEST"))
                    && Plans.typeOf(term).equals("LIST")
                    && !subscripted.contains(term)
                    && !is(term.at("/children/0"), "name", "list_transform")) {
                // DuckDB's is an array of arrays. Nesting.java makes use of that.
                throw SqlState.NOT_SUPPORTED.because("an array of several dimensions needs a subscript for each");
            } else if (is(term, "name", "//") && is(term.path("return_type"), "id", "HUGEINT")) {
                // DuckDB always drops the fraction. PostgreSQL keeps it if bigints were summed.
                throw SqlState.NOT_SUPPORTED.because("to divide with a sum of whole numbers, write sum(...)::numeric"
                        + " to keep the fraction, or sum(...)::bigint to drop it");
            }
        });
    }

    private static String textOf(JsonNode term) {
        return Plans.typeOfConstant(term).equals("VARCHAR")
                ? Plans.valueOf(term).asString("")
                : "";
    }

    /** DuckDB rounds text to the type of what it is compared with. */
    private static void refuseRounding(String text, JsonNode type) {
        String number = text.strip();
        if (Plans.text(type, "id").matches("DECIMAL|INTEGER|\\w+INT")
                && number.matches("[-+]?\\d{0,99}\\.?\\d{1,99}([eE][-+]?\\d{1,3})?")
                && new BigDecimal(number).stripTrailingZeros().scale()
                        > type.at("/type_info/scale").asInt(0)) {
            throw SqlState.BAD_DATA.because("'" + number + "' would be rounded: give it as a number, not as text");
        }
    }

    /** To DuckDB, BST is in Bangladesh, CET has summer time, and UTC+3 is on the other side of Greenwich. */
    private static void refuseAbbreviation(String zone) {
        if (!zone.matches("(?i)|z|utc|gmt|.+/.+")) {
            throw SqlState.BAD_VALUE.because("a time zone is a name like UTC or Europe/Berlin, not " + zone);
        }
    }
}
