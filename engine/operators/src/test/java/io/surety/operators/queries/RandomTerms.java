package io.surety.operators.queries;

import java.util.List;
import java.util.SplittableRandom;

/** Random SQL expressions. Where the dialects differ, the text has both forms: {Surety's|DuckDB's}, or «DuckDB's alone». */
final class RandomTerms {
    /**
     * ROUGH numbers agree between the engines only up to rounding, so nothing further is computed from them. HUGE ones are
     * at the ends of 64 bits, and are only aggregated and sorted. All others must agree in every digit.
     */
    enum Sort {
        WHOLE,
        DECIMAL,
        DOUBLE,
        ROUGH,
        HUGE,
        TIME,
        TEXT,
        BOOLEAN
    }

    /** An expression, or a column by its name. */
    record Term(String sql, Sort type) {
        boolean isExact() {
            return type == Sort.WHOLE || type == Sort.DECIMAL;
        }
    }

    private final SplittableRandom random;

    RandomTerms(SplittableRandom random) {
        this.random = random;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    Term exact(List<Term> columns, int depth) {
        List<Term> exact = columns.stream().filter(Term::isExact).toList();
        if (exact.isEmpty()) {
            return constant();
        }
        if (depth == 0 || random.nextBoolean()) {
            return pick(exact);
        }
        Term left = exact(columns, depth - 1);
        Term right = random.nextBoolean() ? constant() : exact(columns, depth - 1);
        Sort both = left.type == Sort.WHOLE && right.type == Sort.WHOLE ? Sort.WHOLE : Sort.DECIMAL;
        return switch (random.nextInt(11)) {
            case 0, 1 -> term(both, "(%s %s %s)", left.sql, pick(List.of("+", "-")), right.sql);
            case 2 -> {
                Term factor = constant();
                yield term(factor.type == Sort.WHOLE ? left.type : Sort.DECIMAL, "(%s * %s)", left.sql, factor.sql);
            }
            case 3 ->
                term(both, "CASE WHEN %s THEN %s ELSE %s END", condition(columns, depth - 1), left.sql, right.sql);
            case 4 -> term(left.type, "CASE WHEN %s THEN %s END", condition(columns, depth - 1), left.sql);
            case 5 -> term(both, "COALESCE(%s, %s)", left.sql, right.sql);
            case 6 -> term(left.type, pick(List.of("ABS(%s)", "(- %s)", "NULLIF(%s, 0)")), left.sql);
            case 7 -> term(Sort.DECIMAL, "CAST(%s AS DECIMAL(15,1))", left.sql);
            case 8 ->
                term(
                        Sort.WHOLE,
                        pick(List.of("CAST(%s AS BIGINT)", "CAST(FLOOR(%s) AS BIGINT)", "CAST(CEIL(%s) AS BIGINT)")),
                        left.sql);
            case 9 -> term(left.type, left.type == Sort.WHOLE ? "MOD(%s, 3)" : "ROUND(%s, 1)", left.sql);
            default ->
                both == Sort.WHOLE
                        ? term(both, "CASE WHEN %2$s <> 0 THEN %1$s {/|//} %2$s END", left.sql, right.sql)
                        : left;
        };
    }

    String condition(List<Term> columns, int depth) {
        if (depth > 0 && random.nextInt(4) == 0) {
            return pick(List.of("(%s AND %s)", "(%s OR %s)", "(NOT (%s OR %s))", "((%s) IS NOT TRUE AND %s)"))
                    .formatted(condition(columns, depth - 1), condition(columns, depth - 1));
        }
        Term column = pick(columns);
        String comparison = pick(List.of("<", "<=", ">", ">=", "<", "<=", ">", ">=", "=", "<>"));
        boolean hasWindowEnd = columns.stream().anyMatch(term -> term.sql.equals("window_end"));
        return switch (column.type) {
            case TEXT -> column.sql + pick(List.of(" > 'b'", " IN ('a', 'cc', 'q\"')", " <> 'b'"));
            case TIME ->
                hasWindowEnd
                        ? "%s %s window_end - INTERVAL '2' SECOND".formatted(column.sql, comparison)
                        : "%s %s TIMESTAMP '2027-01-15 08:00:01'".formatted(column.sql, comparison);
            case BOOLEAN -> column.sql;
            case ROUGH, HUGE -> column.sql + " IS NOT NULL";
            case DOUBLE ->
                "%s %s %s"
                        .formatted((random.nextBoolean() ? constant() : exact(columns, 0)).sql, comparison, column.sql);
            case WHOLE, DECIMAL ->
                switch (random.nextInt(8)) {
                    case 0 -> column.sql + pick(List.of(" BETWEEN -1 AND 2.5", " NOT IN (0, 2)", " IS NOT NULL"));
                    case 1, 2, 3 -> "%s %s %s".formatted(column.sql, comparison, constant().sql);
                    default -> "%s %s %s".formatted(column.sql, comparison, exact(columns, depth).sql);
                };
        };
    }

    Term aggregate(List<Term> columns) {
        String filter = random.nextInt(4) == 0 ? " FILTER (WHERE " + condition(columns, 1) + ")" : "";
        Term column = pick(columns);
        Term value = List.of(Sort.DOUBLE, Sort.TIME, Sort.HUGE).contains(column.type) ? column : exact(columns, 1);
        boolean exact = value.isExact();
        if (random.nextInt(8) == 0 && column.type != Sort.ROUGH) {
            return term(Sort.WHOLE, "COUNT(DISTINCT %s)%s", pick(List.of(column.sql, column.sql, value.sql)), filter);
        }
        return switch (value.type == Sort.TIME ? pick(List.of(0, 1, 2, 3, 9)) : random.nextInt(10)) {
            case 0 -> term(Sort.WHOLE, "COUNT(%s)%s", pick(List.of("*", "*", column.sql, value.sql)), filter);
            case 1, 2 -> term(value.type, "%s(%s)%s", pick(List.of("MIN", "MAX")), value.sql, filter);
            case 3, 4 -> term(value.type, "{MEDIAN|QUANTILE_DISC}(%s{|, 0.5})%s", value.sql, filter);
            case 5 ->
                value.type == Sort.HUGE
                        ? term(Sort.ROUGH, "SUM({CAST(|}%s{ AS DOUBLE)|})%s", value.sql, filter)
                        : term(exact ? value.type : Sort.ROUGH, "SUM(%s)%s", value.sql, filter);
            case 6, 7 -> {
                if (!exact) {
                    yield term(Sort.ROUGH, "AVG(%s)%s", value.sql, filter);
                }
                yield random.nextInt(4) == 0
                        ? term(Sort.DOUBLE, "(CAST(SUM(%1$s)%2$s AS DOUBLE) / COUNT(%1$s)%2$s)", value.sql, filter)
                        : term(Sort.DOUBLE, "{AVG|mean(SUM}(%1$s)%2$s«, COUNT(%1$s)%2$s)»", value.sql, filter);
            }
            default -> {
                String fraction = pick(List.of("0.0", "0.25", "0.5", "0.9", "0.99", "1.0"));
                // DuckDB ignores DESC at the fraction 0, and takes no constant as the order.
                String order = (columns.stream().anyMatch(Term::isExact) || !exact ? "" : "0 + ")
                        + value.sql
                        + (!fraction.equals("0.0") && random.nextInt(3) == 0 ? " DESC" : "");
                yield term(value.type, "PERCENTILE_DISC(%s) WITHIN GROUP (ORDER BY %s)%s", fraction, order, filter);
            }
        };
    }

    Term any(List<Term> columns) {
        return switch (random.nextInt(8)) {
            case 0, 1 -> term(Sort.BOOLEAN, "(%s)", condition(columns, 1));
            case 2 -> term(Sort.ROUGH, "(%s * 1.0 / NULLIF(%s, 0))", exact(columns, 0).sql, exact(columns, 0).sql);
            case 3, 4 -> exact(columns, 2);
            default -> {
                Term column = pick(columns);
                // DuckDB rounds a double's binary value, and Surety the digits that it shows.
                yield column.type == Sort.DOUBLE && random.nextBoolean()
                        ? term(Sort.DECIMAL, "{ROUND|}(%s{, 2|::VARCHAR::DECIMAL(18,2)})", column.sql)
                        : column;
            }
        };
    }

    private Term constant() {
        return random.nextBoolean()
                ? term(Sort.WHOLE, "(%d)", random.nextInt(-2, 4))
                : term(Sort.DECIMAL, pick(List.of("0.5", "(-1.25)", "1.005", "2.0")));
    }

    private static Term term(Sort type, Object... formatAndArguments) {
        List<Object> parts = List.of(formatAndArguments);
        return new Term(
                parts.getFirst()
                        .toString()
                        .formatted(parts.subList(1, parts.size()).toArray()),
                type);
    }
}
