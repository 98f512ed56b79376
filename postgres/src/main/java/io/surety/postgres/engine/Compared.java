package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Notes for {@link Matches}, as a query runs, the times in each column that it compares with another, or whose latest it keeps. */
final class Compared {
    /** The field that gives a marked term of a plan its number. */
    static final String MARK = "compared";

    private static final String FUNCTION = "pg_note_compared";

    /** Of the rows that all of a query's LIMITs keep. */
    private static final long MAX_KEPT = 1_000_000;

    private final List<Noted> seconds = new ArrayList<>();
    private int next;

    private static final class Noted {
        final DoubleSummaryStatistics all = new DoubleSummaryStatistics();
        final PriorityQueue<Double> latest = new PriorityQueue<>();
        /** How many of the latest count, or 0 for all. */
        long limit;

        void accept(double time) {
            if (limit == 0) {
                all.accept(time);
            } else if (latest.add(time) && latest.size() > limit) {
                latest.remove();
            }
        }

        DoubleSummaryStatistics statistics() {
            return limit == 0
                    ? all
                    : latest.stream().mapToDouble(Double::doubleValue).summaryStatistics();
        }
    }

    void register(Connection connection) throws SQLException {
        try (var builder = DuckDBFunctions.scalarFunction()) {
            builder.withName(FUNCTION)
                    .withParameters(Integer.class, Double.class)
                    .withReturnType(Boolean.class)
                    .withFunction((@Nullable Integer mark, @Nullable Double time) -> {
                        if (mark != null && time != null && mark >= 0 && mark < seconds.size() && !time.isNaN()) {
                            seconds.get(mark).accept(time);
                        }
                        return true;
                    })
                    .register(connection);
        }
        DuckDBDriver.clearFunctionsRegistry();
    }

    DoubleSummaryStatistics secondsOf(int mark) {
        return seconds.get(mark).statistics();
    }

    /** Forgets the last query, and gives this one with a mark around each such column. */
    String markedIn(String sql, Sandbox sandbox) throws SQLException {
        seconds.clear();
        Syntax syntax = new Syntax(sql, sandbox);
        // A subquery in a table's place has no schema to be named by.
        boolean namesSchema = syntax.terms().stream()
                .anyMatch(term -> term.path("column_names").size() > 2);
        // Equal subqueries get equal marks, or a GROUP BY would no longer name what is selected.
        Map<String, Integer> firstMarks = new HashMap<>();
        for (JsonNode query :
                Plans.within(syntax.root()).filter(Syntax::isQuery).toList().reversed()) {
            next = firstMarks.computeIfAbsent(
                    query.toString().replaceAll(Syntax.PLACE + "\":\\d+", ""), _ -> seconds.size());
            markOrder(query, syntax);
            for (JsonNode node : Syntax.ownParts(query).toList()) {
                markColumns(node.path("where_clause"), syntax);
                markColumns(node.path("condition"), syntax);
                if (!node.path("using_columns").isEmpty() && !namesSchema) {
                    markTable(node.path("left"), node.path("using_columns"), syntax);
                    markTable(node.path("right"), node.path("using_columns"), syntax);
                }
            }
        }
        return syntax.spell();
    }

    /** Sorts by a marked copy of the first term, since a name or a number there may stand for one that is selected. */
    private void markOrder(JsonNode query, Syntax syntax) throws SQLException {
        JsonNode clauses = query.path("modifiers");
        JsonNode order = clauses.path(clauses.size() - 2).at("/orders/0");
        long limit = Stream.of("limit", "offset")
                .mapToLong(part -> Math.min(
                        MAX_KEPT + 1,
                        Plans.valueOf(Plans.uncast(
                                        clauses.path(clauses.size() - 1).path(part)))
                                .asLong(0)))
                .sum();
        JsonNode term = Syntax.selectedAs(order.path("expression"), query);
        if (is(order, "type", "DESCENDING")
                && query.has("select_list")
                && term.isObject()
                && limit > 0
                && limit + seconds.stream().mapToLong(noted -> noted.limit).sum() <= MAX_KEPT
                && Plans.within(term)
                        .noneMatch(part -> text(part, "class").matches("STAR|WINDOW|SUBQUERY")
                                || is(part, "function_name", "random"))) {
            syntax.replace(
                    order.path("expression"), marked("a"), List.of(((ObjectNode) term.deepCopy()).put("alias", "")));
            seconds.get(next - 1).limit = limit;
        }
    }

    private void markColumns(JsonNode condition, Syntax syntax) throws SQLException {
        if (is(condition, "class", "CONJUNCTION") || is(condition, "type", "OPERATOR_NOT")) {
            for (JsonNode part : condition.path("children")) {
                markColumns(part, syntax);
            }
            return;
        }
        List<JsonNode> columns = Syntax.ownParts(condition)
                .filter(term -> is(term, "class", "COLUMN_REF"))
                .toList();
        List<JsonNode> subqueries = Syntax.ownParts(condition)
                .filter(term -> text(term, "subquery_type").matches("ANY|SCALAR"))
                .toList();
        for (JsonNode subquery : subqueries) {
            markSubquery(subquery.at("/subquery/node"), syntax);
        }
        if (columns.size() + subqueries.size() > 1
                && Syntax.ownParts(condition).noneMatch(term -> is(term, "class", "LAMBDA"))) {
            for (JsonNode column : columns) {
                syntax.replace(column, marked("it"));
            }
        }
    }

    private void markSubquery(JsonNode query, Syntax syntax) throws SQLException {
        int width = query.path("select_list").size();
        boolean counted =
                width > 0 && Syntax.ownParts(query.path("select_list")).noneMatch(term -> is(term, "class", "STAR"));
        syntax.selectFrom(
                query,
                counted
                        ? IntStream.rangeClosed(1, width)
                                .mapToObj(at -> marked("coalesce(#" + at + ")"))
                                .collect(Collectors.joining(", "))
                        : marked("columns(*)"));
    }

    private void markTable(JsonNode table, JsonNode columns, Syntax syntax) throws SQLException {
        if (text(table, "type").matches("BASE_TABLE|SUBQUERY")) {
            syntax.selectFromTable(
                    table,
                    columns.valueStream()
                            .map(name -> Syntax.quoted(name.asString()))
                            .map(name -> marked(name) + " as " + name)
                            .collect(Collectors.joining(", ", "* replace (", ")")));
        }
    }

    private String marked(String column) {
        if (next == seconds.size()) {
            seconds.add(new Noted());
        }
        return "pg_compared(" + next++ + ", " + column + ")";
    }

    /** Leaves of each mark in a plan only its number. */
    static void unwrapIn(JsonNode plan) {
        for (JsonNode term : Plans.within(plan).toList().reversed()) {
            JsonNode check = term.at("/case_checks/0");
            if (is(check.path("when_expr"), "name", FUNCTION)) {
                ((ObjectNode) term)
                        .removeAll()
                        .setAll((ObjectNode) check.path("then_expr"))
                        .set(MARK, Plans.valueOf(check.at("/when_expr/children/0")));
            }
        }
    }
}
