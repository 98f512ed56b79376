package io.surety.operators.queries;

import io.surety.operators.queries.RandomTerms.Sort;
import io.surety.operators.queries.RandomTerms.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A random chain of named subqueries, in Surety's SQL and in DuckDB's. The result starts with its key columns. */
final class RandomQuery {
    private static final List<Term> KEYS =
            List.of(new Term("site", Sort.TEXT), new Term("rack", Sort.WHOLE), new Term("device", Sort.WHOLE));
    private static final List<Term> READING = concat(
            KEYS,
            List.of(
                    new Term("ts", Sort.TIME),
                    new Term("level", Sort.WHOLE),
                    new Term(
                            "CASE WHEN level < -1 THEN -9223372036854775808 ELSE 9223372036854775800 + level END",
                            Sort.HUGE),
                    new Term("load", Sort.DECIMAL),
                    new Term("load", Sort.DECIMAL)));
    private static final String DIALECTS = "\\{([^{|}]*)\\|([^{|}]*)}";

    /** A subquery, whose columns are window_end, the keys and the values. */
    private record Table(String name, List<Term> keys, List<Term> values) {
        List<Term> columns() {
            return concat(concat(keys, values), concat(values, List.of(new Term("window_end", Sort.TIME))));
        }
    }

    private final SplittableRandom random;
    private final RandomTerms terms;
    private final int slideSeconds;
    private final int offsetSeconds;
    private final List<String> subqueries = new ArrayList<>();
    private final Table result;
    private int names;

    RandomQuery(SplittableRandom random) {
        this.random = random;
        terms = new RandomTerms(random);
        slideSeconds = terms.pick(List.of(1, 1, 1, 2, 3));
        offsetSeconds = terms.pick(List.of(0, 0, 1, -1, 5));
        Table table = window(someOf(KEYS));
        for (int step = random.nextInt(4); step > 0; step--) {
            table = switch (random.nextInt(table.keys.isEmpty() ? 3 : 7)) {
                case 0 -> select(table);
                case 1, 2, 3 -> join(table);
                case 4, 5 -> regroup(table, someOf(table.keys));
                default -> top(table);
            };
        }
        result = table;
    }

    int keyCount() {
        return result.keys.size();
    }

    boolean isRough(int column) {
        return concat(result.keys, result.values).get(column).type() == Sort.ROUGH;
    }

    String surety() {
        return text().replaceAll("«[^»]*»", "").replaceAll(DIALECTS, "$1");
    }

    /** Has one more column in front: window_end. */
    String duckDb() {
        return text().replaceAll("[«»]", "").replaceAll(DIALECTS, "$2");
    }

    private String text() {
        return "WITH " + String.join(",\n", subqueries) + "\nSELECT {|window_end, }"
                + list(concat(result.keys, result.values)) + " FROM " + result.name;
    }

    private Table window(List<Term> keys) {
        int size = slideSeconds + terms.pick(List.of(0, 1, 3, 6, 12));
        String offset = offsetSeconds == 0 ? "" : ", INTERVAL '%d' SECOND".formatted(offsetSeconds);
        String function = size == slideSeconds
                ? "TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND%s)".formatted(size, offset)
                : "HOP(TABLE readings, DESCRIPTOR(ts), INTERVAL '%d' SECOND, INTERVAL '%d' SECOND%s)"
                        .formatted(slideSeconds, size, offset);
        return group(
                "{%s|windows(%d, %d, %d)}".formatted(function, slideSeconds, size, offsetSeconds),
                READING,
                keys,
                List.of());
    }

    private Table regroup(Table input, List<Term> keys) {
        return group(input.name, input.columns(), keys, List.of());
    }

    private Table group(String from, List<Term> columns, List<Term> keys, List<Term> fixedAggregates) {
        List<Term> aggregates = new ArrayList<>(fixedAggregates);
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            aggregates.add(terms.aggregate(columns));
        }
        List<Term> groups = concat(List.of(new Term("window_end", Sort.TIME)), keys);
        String having = random.nextInt(5) == 0 ? " HAVING " + terms.condition(concat(groups, aggregates), 1) : "";
        String groupBy = " GROUP BY " + list(groups);
        return add(keys, aggregates, from + maybeWhere(columns) + groupBy + having);
    }

    private Table select(Table input) {
        return project(input.keys, input.columns(), List.of(), input.name + maybeWhere(input.columns()));
    }

    /** Joins with globals: of the readings, of the input's own rows, or of other rows. */
    private Table join(Table input) {
        Table globals = switch (random.nextInt(4)) {
            case 0 -> input.keys.isEmpty() ? window(List.of()) : regroup(input, List.of());
            case 1 -> regroup(window(KEYS.subList(random.nextInt(2), 3)), List.of());
            default -> window(List.of());
        };
        String from = terms.pick(List.of("%s JOIN %s", "%2$s JOIN %1$s", "%s LEFT JOIN %s"))
                        .formatted(input.name, globals.name)
                + " USING (window_end)";
        List<Term> columns = concat(input.columns(), globals.values);
        Term own = terms.exact(input.values, 0);
        List<Term> numbers = globals.values.stream()
                .filter(term -> term.type() == Sort.DOUBLE)
                .toList();
        Term global = numbers.isEmpty() ? terms.exact(globals.values, 1) : terms.pick(numbers);
        String comparison = terms.pick(List.of("(%s %s %s)", "(%3$s %2$s %1$s)"))
                .formatted(own.sql(), terms.pick(List.of("<", "<=", ">", ">=")), global.sql());
        if (!input.keys.isEmpty() && random.nextBoolean()) {
            Term count = new Term("COUNT(*) FILTER (WHERE " + comparison + ")", Sort.WHOLE);
            return group(from, concat(input.keys, globals.values), someOf(input.keys), List.of(count));
        }
        return project(input.keys, columns, List.of(new Term(comparison, Sort.BOOLEAN)), from + maybeWhere(columns));
    }

    private Table project(List<Term> keys, List<Term> columns, List<Term> fixedValues, String rest) {
        List<Term> values = new ArrayList<>(fixedValues);
        do {
            values.add(terms.any(columns));
        } while (values.size() < 4 && random.nextBoolean());
        return add(keys, values, rest);
    }

    private Table top(Table input) {
        Term by = terms.pick(input.columns().stream()
                .filter(term -> term.type() != Sort.ROUGH)
                .toList());
        String order = by.sql() + terms.pick(List.of("", " DESC", " DESC NULLS FIRST"));
        int limit = random.nextInt(1, 5);
        int offset = terms.pick(List.of(0, 0, 2));
        return add(
                input.keys,
                input.values,
                input.name
                        + " {ORDER BY %1$s LIMIT %2$d OFFSET %3$d|QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY %1$s, %4$s) BETWEEN %3$d + 1 AND %3$d + %2$d}"
                                .formatted(order, limit, offset, list(input.keys)));
    }

    private Table add(List<Term> keys, List<Term> values, String rest) {
        StringBuilder select = new StringBuilder("SELECT window_end");
        keys.forEach(key -> select.append(", ").append(key.sql()));
        List<Term> named = new ArrayList<>();
        for (Term value : values) {
            named.add(new Term("c" + names++, value.type()));
            select.append(", ")
                    .append(value.sql())
                    .append(" AS ")
                    .append(named.getLast().sql());
        }
        Table table = new Table("t" + subqueries.size(), keys, named);
        subqueries.add(table.name + " AS (" + select + " FROM " + rest + ")");
        return table;
    }

    private String maybeWhere(List<Term> columns) {
        return random.nextInt(4) == 0 ? " WHERE " + terms.condition(columns, 1) : "";
    }

    private List<Term> someOf(List<Term> keys) {
        List<Term> some =
                new ArrayList<>(keys.stream().filter(_ -> random.nextInt(5) < 3).toList());
        Collections.shuffle(some, new Random(random.nextLong()));
        return some;
    }

    private static String list(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
    }

    private static List<Term> concat(List<Term> first, List<Term> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
