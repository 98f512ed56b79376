package io.surety.postgres.engine;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlState;
import java.util.List;
import java.util.regex.Pattern;

/** Respells the parts of PostgreSQL's SQL that DuckDB lacks, or would take to mean something else. */
final class Dialect {
    private record Rule(Pattern pattern, String replacement) {
        Rule(String pattern, String replacement) {
            this(Pattern.compile(pattern), replacement);
        }
    }

    /** What may stand between two brackets, with up to two more levels of them. */
    private static final String ARGUMENTS = "(?:[^()]|\\((?:[^()]|\\((?:[^()]|\\([^()]*+\\))*+\\))*+\\))*+";

    private static final List<Rule> RULES = List.of(
            // The views of catalog.sql are found before DuckDB's own.
            new Rule("\\bpg_catalog\\.", ""),
            new Rule("\\binformation_schema\\.(?=(tables|columns|schemata|views)\\b)", "pg_standard_"),
            new Rule("\\boperator ?\\(([^\\w()]++)\\)", " $1 "),
            new Rule(" collate default\\b", ""),
            new Rule("('\\d+'):: ?regclass\\b", "to_regclass($1)"),
            // DuckDB's would have three decimal places, and single precision.
            new Rule("(:: ?)(numeric|decimal)\\b(?! ?\\()|( as )(numeric|decimal)(?= ?\\))", "$1$3decimal(38,12)"),
            new Rule("(:: ?)float\\b(?! ?\\()|( as )float(?= ?\\))", "$1$2double"),
            // DuckDB's patterns must match the whole text.
            new Rule("(?<!~)~\\* ?('\\d+'|[\\w.\"]++(\\(" + ARGUMENTS + "\\))?)", "~ pg_anywhere_in_any_case($1)"),
            new Rule(
                    "(?<!~)~ ?(?!pg_anywhere)('\\d+'|[\\w.\"]++(\\(" + ARGUMENTS + "\\))?|\\(" + ARGUMENTS + "\\))",
                    "~ pg_anywhere($1)"),
            // DuckDB has no escape unless it is given one.
            new Rule("\\bi?like ?'\\d+'(?! ?(escape|\\|\\||::))", "$0 escape chr(92)"),
            // As a list of constants, it picks the keys to read.
            new Rule("(?<![<>!])= ?any ?\\( ?array ?\\[([^\\[\\]]++)\\] ?\\)", " in ($1)"),
            // Grafana reads the search path from a function that stands for a table.
            new Rule("(\\) as i), ?(string_to_array\\(" + ARGUMENTS + "\\)) s\\b", "$1(i), (select $2 as s)"),
            // In PostgreSQL such an alias names the column too.
            new Rule(
                    "((?:from|join|,) ?(?:generate_series|unnest) ?\\(" + ARGUMENTS
                            + "\\) (?:as )?(\\w++))(?=$|\\)| (?:where|order|group|limit|left|cross|join|on)\\b|, pg_)",
                    "$1($2)"));

    private static final Pattern ARRAY_AS_TEXT =
            Pattern.compile("(?<=\\b(?:any|all) ?\\( ?)'\\d+'(?= ?\\))|'\\d+'(?=:: ?\\w+\\[\\])");

    private Dialect() {}

    static String translate(SqlText given) {
        SqlText statement = given.replace(ARRAY_AS_TEXT, text -> Literals.array(given.plain(text)));
        String code = statement.code();
        if (code.contains("similar to")) {
            throw SqlState.NOT_SUPPORTED.because("SIMILAR TO is not supported: use LIKE or ~");
        }
        for (Rule rule : RULES) {
            code = rule.pattern.matcher(code).replaceAll(rule.replacement);
        }
        return statement.spell(code);
    }
}
