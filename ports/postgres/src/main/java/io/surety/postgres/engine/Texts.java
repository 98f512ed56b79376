package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The spellings that DuckDB reads as PostgreSQL does, for each place where text has a meaning. It would drop or misread parts of others. */
enum Texts {
    DATE(Parts.DAY + "(?:" + Parts.CLOCK_OF_DAY + ")?" + Parts.ZONE + "|" + Parts.ENDS, "write a date like 2027-01-15"),
    TIME("(?:" + Parts.DAY + " )?" + Parts.CLOCK + Parts.ZONE, "write a time of day like 16:30:00"),
    TIMESTAMP(
            Parts.DAY + "(?:" + Parts.CLOCK_OF_DAY + Parts.ZONE + ")?|" + Parts.ENDS,
            "write a time like 2027-01-15 16:30:00, and then an offset or a zone like Europe/Berlin"),
    INTERVAL(
            "[-+]?\\d+(?:\\.\\d{1,6})?|@? ?(?:" + Parts.SPAN
                    + " *){0,9}(?:-?\\d+:\\d\\d(?::\\d\\d(?:\\.\\d{1,6})?)?)?(?<! )(?: ago)?",
            "write an interval like 1 day 90 minutes, with fractions only of days or less"),
    /** DuckDB would round the rest. */
    WHOLE("[-+]?\\d+(?:\\.0*)?", "write a whole number, or cast the text to numeric first"),
    /** To DuckDB, BST is in Bangladesh, CET has summer time, and UTC+3 is on the other side of Greenwich. */
    ZONE(Parts.ZONE_NAME, "a time zone is a name like UTC or Europe/Berlin"),
    /** DuckDB's centuries begin a year early. */
    UNIT("(?!c|mil(?!lis)).*", "date_trunc goes up to decades"),
    /** To PostgreSQL these are a backspace and a backslash. */
    PATTERN(
            "(?:[^\\\\]|\\\\(?-i:[^bB]))*+",
            "\\b and \\B mean a word's edge only in regexp_extract(), so leave them out"),
    /** Where a pattern has a choice, PostgreSQL takes the longest match, and DuckDB the first. */
    MATCH(
            "(?:" + Parts.PLAIN + "(?:" + Parts.REPEAT + ")?+|" + Parts.GROUPING + ")*+|(?:" + Parts.PLAIN
                    + "(?:[*+]\\?)?+|" + Parts.GROUPING + ")*+",
            "where a match is used, a pattern may have no |, no repeated group, no \\b, and not both lazy and greedy"
                    + " repeats: use one call for each alternative, or regexp_extract(), which takes the first");

    private static final String CHECK = "pg_readable";

    private static final Pattern GROUP = Pattern.compile(Parts.PLAIN + "|" + Parts.GROUPING);
    private static final Pattern REFERENCE = Pattern.compile("\\\\(?:([1-9])|.)");
    private static final Pattern OPTIONAL =
            Pattern.compile("(?:[$^]|" + Parts.PLAIN + "(?:[*?]|\\{0[^}]*+\\})\\??+|" + Parts.GROUPING + ")*+");

    private final Pattern spellings;
    private final String advice;

    private interface Parts {
        String DAY = "\\+?\\d{4,6}[-/]\\d\\d?[-/]\\d\\d?";
        /** DuckDB cuts a fraction to microseconds, and PostgreSQL rounds it. */
        String CLOCK = "\\d\\d?:\\d\\d(?::\\d\\d(?:\\.\\d{1,6}+(?:[0-4]\\d*+)?)?)?";

        String CLOCK_OF_DAY = "[t ](?!24)" + CLOCK;
        String ZONE_NAME = "z|utc|gmt|[a-z]+/[\\w/+-]+";
        String ZONE = "(?: ?(?:[-+]\\d\\d(?::?\\d\\d){0,2}|" + ZONE_NAME + "))?";
        String ENDS = "-?infinity|epoch";
        String SPAN = "(?:-?\\d+ *[a-z]++|-?\\d+\\.\\d{1,6} *(?:d|days?|h|hours?|m|min(?:ute)?s?|s|sec(?:ond)?s?)\\b)";
        String PLAIN = "(?:[^\\\\|()\\[*+?{]|\\\\(?-i:[^bB])|\\[\\^?+\\]?+(?:\\[:\\w++:\\]|\\\\.|[^\\]\\\\])*+\\])";
        String REPEAT = "[*+?]|\\{\\d*+,?\\d*+\\}";
        String GROUPING = "\\((?:\\?:|\\?i\\))?+|\\)";
    }

    Texts(String spellings, String advice) {
        this.spellings = Pattern.compile(spellings, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
        this.advice = advice;
    }

    static void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(CHECK)
                    .withParameters(String.class, String.class)
                    .withReturnType(String.class)
                    .withNullInNullOut()
                    .withFunction((String kind, String text) -> valueOf(kind).require(text))
                    .register(connection);
        }
    }

    /** What a cast of text to this type reads. */
    static Optional<Texts> ofType(JsonNode type) {
        return Optional.ofNullable(
                switch (Plans.pgType(text(type, "id"))) {
                    case DATE -> DATE;
                    case TIME -> TIME;
                    case TIMESTAMP, TIMESTAMPTZ -> TIMESTAMP;
                    case INTERVAL -> INTERVAL;
                    case INT2, INT4, INT8 -> WHOLE;
                    default -> null;
                });
    }

    /** Checks the constants among the arguments that have a meaning, and has the others checked as they are computed. */
    static void requireIn(Syntax syntax) throws SQLException {
        for (JsonNode call : syntax.terms()) {
            JsonNode arguments = call.path("children");
            switch (text(call, "function_name") + "/" + arguments.size()) {
                case "timezone/2" -> ZONE.require(arguments.path(0), syntax);
                case "make_timestamptz/7" -> ZONE.require(arguments.path(6), syntax);
                case "date_trunc/2", "pg_trunc/2" -> UNIT.require(arguments.path(0), syntax);
                case "regexp_full_match/2", "~*/2", "!~*/2" -> PATTERN.require(arguments.path(1), syntax);
                case "regexp_replace/3", "regexp_replace/4" -> {
                    requireGroups(textOf(arguments.path(1)), textOf(arguments.path(2)));
                    if (textOf(arguments.path(3)).contains("g")
                            && !textOf(arguments.path(2)).isEmpty()) {
                        requireWidth(textOf(arguments.path(1)));
                    }
                    MATCH.require(arguments.path(1), syntax);
                }
                case "regexp_split_to_array/2", "regexp_split_to_table/2" -> {
                    MATCH.require(arguments.path(1), syntax);
                    requireWidth(textOf(arguments.path(1)));
                }
                default -> {}
            }
        }
    }

    private static String textOf(JsonNode term) {
        return Plans.valueOf(Plans.uncast(term)).stringValue("");
    }

    /** DuckDB would replace nothing. */
    private static void requireGroups(String pattern, String replacement) {
        long groups = GROUP.matcher(pattern)
                .results()
                .filter(found -> found.group().equals("("))
                .count();
        if (REFERENCE
                .matcher(replacement)
                .results()
                .anyMatch(found -> found.group(1) != null && Integer.parseInt(found.group(1)) > groups)) {
            throw SqlState.NOT_SUPPORTED.because("a replacement can name only the groups of a constant pattern");
        }
    }

    /** The two differ on whether an empty match beside another counts. */
    private static void requireWidth(String pattern) {
        if (!pattern.matches("[$^]?") && OPTIONAL.matcher(pattern).matches()) {
            throw SqlState.NOT_SUPPORTED.because("here a pattern must match at least one character: use + for *");
        }
    }

    private void require(JsonNode term, Syntax syntax) throws SQLException {
        JsonNode bare = Plans.uncast(term);
        if (!is(bare, "class", "CONSTANT")) {
            syntax.replace(term, check("it"));
        } else if (Plans.valueOf(bare).isString()) {
            require(Plans.valueOf(bare).stringValue());
        }
    }

    /** SQL that gives some text, or fails. */
    String check(String text) {
        // DuckDB reorders conditions unless it knows that one can fail, as a subscript can.
        return "%s('%s', [%s::text][1])".formatted(CHECK, name(), text);
    }

    @Nullable
    String require(@Nullable String text) {
        if (text != null
                && !spellings
                        .matcher(this == PATTERN || this == MATCH ? text : text.strip())
                        .matches()) {
            throw refusalOf(text);
        }
        return text;
    }

    private SqlFailure refusalOf(String text) {
        SqlState state = switch (this) {
            case ZONE -> SqlState.BAD_VALUE;
            case UNIT, PATTERN, MATCH -> SqlState.NOT_SUPPORTED;
            default -> SqlState.BAD_DATA;
        };
        return state.because("'%.200s' is not supported: %s".formatted(text, advice));
    }
}
