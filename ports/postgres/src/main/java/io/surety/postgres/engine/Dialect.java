package io.surety.postgres.engine;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Respells the parts of PostgreSQL's SQL that DuckDB lacks, or would take to mean something else. */
final class Dialect {
    private record Rule(Pattern pattern, String replacement) {
        Rule(String pattern, String replacement) {
            this(Pattern.compile(pattern), replacement);
        }

        /** In a cast of either form, or before a constant. */
        static Rule ofType(String names, String replacement) {
            return new Rule(
                    "(:: ?)(?:T)\\b(?! ?\\()|( as )(?:T)(?= ?[)\\[])|\\b(?:T)(?= ?')".replace("T", names),
                    "$1$2" + replacement);
        }
    }

    /** One character, or all of a pair of brackets with up to two more levels in it. */
    private static final String PIECE = "(?:[^()]|\\((?:[^()]|\\((?:[^()]|\\([^()]*+\\))*+\\))*+\\))";

    private static final String ARGUMENTS = PIECE + "*+";

    private static final List<Rule> RULES = List.of(
            // The views of catalog.sql are found before DuckDB's own.
            new Rule("\\bpg_catalog\\.", ""),
            new Rule("\\binformation_schema\\.(?=(tables|columns|schemata|views)\\b)", "pg_standard_"),
            new Rule("\\boperator ?\\(([^\\w()]++)\\)", " $1 "),
            new Rule(" collate default\\b", ""),
            new Rule("('\\d+'):: ?regclass\\b", "to_regclass($1)"),
            // Whole numbers give a whole quotient. DuckDB's setting for that changes the run, but not the plan shown.
            new Rule("/+", " // "),
            // DuckDB's would have three decimal places, and single precision.
            Rule.ofType("numeric|decimal|dec", "decimal(38,12)"),
            Rule.ofType("float", "double"),
            // For Names, since the parser would make text of it.
            new Rule(
                    "(:: ?| as (?=(?:varchar|char(?:acter)? varying) ?[()\\[]))(?:varchar|char(?:acter)? varying)\\b",
                    "$1pg_varchar"),
            new Rule(
                    "(?<!as )\\b(?:varchar|character varying)(?: ?\\( ?\\d++ ?\\))? ?('\\d+')",
                    "cast($1 as pg_varchar)"),
            // For Constants, since the parser would drop the precision.
            new Rule(
                    "(:: ?| as )timestamp ?(\\( ?[1245] ?\\))(?: without time zone)?+(?! with | ?\\[)",
                    "$1pg_timestamp$2"),
            // DuckDB's would cut the answer to the column's decimal places.
            new Rule(
                    "(\\bpercentile_cont ?\\(" + ARGUMENTS + "\\) ?within group ?\\( ?order by)(" + PIECE
                            + "+?)(?=( asc| desc)?( nulls \\w+)? ?\\))",
                    "$1($2)::double"),
            // As a list of constants, it picks the keys to read.
            new Rule("(?<![<>!])= ?any ?\\( ?array ?\\[([^\\[\\]]++)\\] ?\\)", " in ($1)"),
            new Rule("(?:<>|!=) ?all ?\\( ?array ?\\[([^\\[\\]]++)\\] ?\\)", " not in ($1)"),
            new Rule("\\bfrom (current_schema|current_database|version) ?\\( ?\\)", "from (select $1() as $1)"),
            // Grafana reads the search path from a function that stands for a table.
            new Rule("(\\) as i), ?(string_to_array\\(" + ARGUMENTS + "\\)) s\\b", "$1(i), (select $2 as s)"),
            // In PostgreSQL such an alias names the column too.
            new Rule(
                    "((?:from|join|,) ?(?:generate_series|unnest) ?\\(" + ARGUMENTS
                            + "\\) (?:as )?(\\w++))(?=$|\\)| (?:where|order|group|limit|left|right|full|inner|cross|join|on)\\b|, pg_)",
                    "$1($2)"));

    private static final Pattern ARRAY_AS_TEXT = Pattern.compile("(?<=\\b(?:any|all) ?\\( ?)'\\d+'(?= ?\\))");

    private static final Pattern ARRAY_TO_CAST = Pattern.compile("'\\d+'(?=:: ?\\w+\\[\\])");

    private static final Pattern PART_OF_TIME =
            Pattern.compile("\\bextract ?\\( ?[\\w']+ from\\b|\\bdate_part ?\\( ?'\\d+' ?,");

    /** DuckDB reads 0x10 as a 0 with a name and b'1' as text, and ignores a number of bits and an interval's fields. */
    private static final Pattern MISREAD = Pattern.compile(
            "\\b0(?:x[\\da-f_]++|[ob][\\d_]++)|\\b[bx]'\\d+'|(?:::| as) ?(?:bit ?\\( ?\\d++ ?\\)|interval (?:year|month|day|hour|minute)\\b(?! to second))");

    /** DuckDB has no type of text that is padded. */
    private static final Pattern PADDED = Pattern.compile(
            "\\bpg_catalog\\.(?:bp)?char ?\\(|(?:::|\\bas) ?(?:national )?(?:n?char|character|bpchar)\\b(?! varying)(?:(?<!as [a-z]{4,9})|(?= ?[()\\[]))"
                    + "|\\b(?:n?char|character|bpchar) ?(?:\\( ?\\d++ ?\\) ?)?'");

    private static final Pattern QUOTED_TYPE =
            Pattern.compile("('\\d+')?(?: ?::| as(?= [\\w.]*+\"\\d+\" ?[()])) ?(?:pg_catalog\\.)?(\"\\d+\")");

    private static final Pattern EXPONENT =
            Pattern.compile("(?<![\\w$.])(?:\\d++\\.?+\\d*+|\\.\\d++)e[-+]?\\d{1,9}+(?!\\w)");

    private Dialect() {}

    static String translate(SqlText given) {
        SqlText withLists = given.replace(ARRAY_AS_TEXT, text -> Literals.array(given.plain(text)));
        // Without its keyword, an array leaves the naming to its cast.
        SqlText withArrays = withLists.replace(
                ARRAY_TO_CAST,
                text -> "(" + Literals.array(withLists.plain(text)).substring("ARRAY".length()) + ")");
        SqlText statement = withArrays
                .replace(PART_OF_TIME, opening -> partOfTime(opening, withArrays))
                .replace(EXPONENT, Dialect::asDecimal);
        String code = statement.code();
        if (code.contains("similar to")) {
            throw SqlState.NOT_SUPPORTED.because("SIMILAR TO is not supported: use LIKE or ~");
        }
        if (PADDED.matcher(code).find() || hasQuotedChar(statement)) {
            throw SqlState.NOT_SUPPORTED.because(
                    "char(n) is not supported: use text, and rpad(..., n, ' ') to pad or cut it");
        }
        MISREAD.matcher(code).results().findFirst().ifPresent(found -> {
            throw SqlState.NOT_SUPPORTED.because(statement.spell(found.group()).strip() + " is not supported");
        });
        for (Rule rule : RULES) {
            code = rule.pattern.matcher(code).replaceAll(rule.replacement);
        }
        return statement.spell(code);
    }

    /** Catalog queries cast single letters to "char", which changes nothing. */
    private static boolean hasQuotedChar(SqlText statement) {
        return QUOTED_TYPE.matcher(statement.code()).results().anyMatch(cast -> {
            String type = statement.plain(cast.group(2));
            boolean isLetter =
                    cast.group(1) != null && statement.plain(cast.group(1)).length() <= 1;
            return type.equals("bpchar") || (type.equals("char") && !isLetter);
        });
    }

    /** DuckDB's would be a float. Past 18 digits, its products have room to grow. */
    private static String asDecimal(String written) {
        BigDecimal number = new BigDecimal(written);
        int places = Math.max(0, number.scale());
        int digits = Math.max(1, number.precision() - number.scale()) + places;
        if (Double.isInfinite(number.doubleValue()) || (number.doubleValue() == 0 && number.signum() != 0)) {
            throw SqlState.BAD_DATA.because(written + " is out of range");
        }
        return digits > Literals.MAX_DIGITS
                ? written
                : "try_cast('%s' as decimal(%s, %s))".formatted(number.toPlainString(), Math.max(19, digits), places);
    }

    /** Respells a call as far as the time that it takes. */
    private static String partOfTime(String opening, SqlText statement) {
        String part = statement.plain(opening.replaceFirst(".*\\( ?([\\w']+).*", "$1"));
        String call = opening.startsWith("extract") ? "\"extract\"(" : "pg_date_part(";
        return switch (part.toLowerCase(Locale.ROOT)) {
            case "epoch", "julian" -> statement.spell(opening);
            case "second", "seconds", "sec", "s" -> call;
            default -> call + Literals.quote(part) + ",";
        };
    }
}
