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
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/** Notes for {@link Matches}, as a query runs, the times in each column that it compares with another. It marks the orders for {@link Kept} too. */
final class Compared {
    /** The field that gives a marked term of a plan its number. */
    static final String MARK = "compared";

    private static final String FUNCTION = "pg_note_compared";

    private final List<DoubleSummaryStatistics> seconds = new ArrayList<>();
    private int next;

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
        return seconds.get(mark);
    }

    /** Forgets the last query, and gives this one with a mark around each such column. */
    String markedIn(String sql, Sandbox sandbox) throws SQLException {
        seconds.clear();
        Syntax syntax = new Syntax(sql, sandbox);
        // A subquery in a table's place has no schema to be named by.
        boolean namesSchema = syntax.terms().stream()
                .anyMatch(term -> term.path("column_names").size() > 2);
        // Then equal subqueries get equal marks, or a GROUP BY would no longer name what is selected.
        boolean groupsByQuery = Plans.within(syntax.root())
                .flatMap(query -> Plans.within(query.path("group_expressions")))
                .anyMatch(Syntax::isQuery);
        Map<String, Integer> firstMarks = new HashMap<>();
        for (JsonNode query :
                Plans.within(syntax.root()).filter(Syntax::isQuery).toList().reversed()) {
            next = !groupsByQuery
                    ? seconds.size()
                    : firstMarks.computeIfAbsent(
                            query.toString().replaceAll(Syntax.PLACE + "\":\\d+", ""), _ -> seconds.size());
            List<JsonNode> equated = equatedIn(query);
            for (JsonNode node : Syntax.ownParts(query).toList()) {
                if (text(node, "type").matches(Ranks.TYPES + "|" + Latest.VALUES)) {
                    markLatest(
                            node.path("orders"),
                            node.path("partitions").valueStream().toList(),
                            term -> term,
                            syntax);
                }
                markColumns(node.path("where_clause"), syntax);
                markColumns(node.path("condition"), syntax);
                if (!node.path("using_columns").isEmpty() && !namesSchema) {
                    markTable(node.path("left"), node.path("using_columns"), syntax);
                    markTable(node.path("right"), node.path("using_columns"), syntax);
                }
            }
            markOrder(query, equated, syntax);
        }
        return syntax.spell();
    }

    private void markOrder(JsonNode query, List<JsonNode> equated, Syntax syntax) throws SQLException {
        JsonNode orders = clause(query, "ORDER").path("orders");
        boolean isPlain = is(query, "aggregate_handling", "STANDARD_HANDLING");
        JsonNode distinct = clause(query, "DISTINCT");
        JsonNode targets = distinct.path("distinct_on_targets");
        boolean isCut = clause(query, "LIMIT").isObject() && is(orders.path(0), "type", "DESCENDING");
        if (isCut && targets.isEmpty() && (distinct.isObject() || !isPlain) && sortOutside(query, syntax)) {
            markOrder(query, List.of(), syntax);
            return;
        } else if (!isPlain) {
            return;
        }
        UnaryOperator<JsonNode> selected = term -> Syntax.selectedAs(term, query);
        JsonNode first = selected.apply(orders.at("/0/expression")).deepCopy();
        if (!targets.isEmpty()) {
            markLatest(orders, targets.valueStream().map(selected).toList(), selected, syntax);
        }
        if (!isCut) {
            return;
        }
        if (canBeCopied(first)) {
            boolean isOfRows = is(first, "class", "COLUMN_REF")
                    && query.path("group_expressions").isEmpty();
            mark(orders.at("/0/expression"), first, isOfRows ? equated : List.of(), syntax);
        } else if (!is(first, "class", "STAR")) {
            // A last term that changes nothing can still count the rows.
            JsonNode last = orders.path(0).deepCopy();
            ((ArrayNode) orders).add(last);
            mark(last.path("expression"), syntax.parse("true"), List.of(), syntax);
        }
    }

    /** Moves the order of a UNION or a DISTINCT to a query around it, whose rows can be counted. Its terms must be columns that it gives. */
    private static boolean sortOutside(JsonNode query, Syntax syntax) throws SQLException {
        JsonNode orders = clause(query, "ORDER").path("orders");
        JsonNode first = query;
        while (first.has("left")) {
            first = first.path("left");
        }
        JsonNode columns = first.path("select_list");
        List<String> terms = new ArrayList<>();
        for (JsonNode order : orders) {
            JsonNode term = order.path("expression");
            JsonNode selected = Syntax.selectedAs(term, first);
            IntStream numbers = is(term, "class", "CONSTANT")
                    ? IntStream.of(Plans.valueOf(term).asInt(0)).filter(number -> number > 0)
                    : IntStream.rangeClosed(1, columns.size())
                            .takeWhile(number -> !is(columns.path(number - 1), "class", "STAR"))
                            .filter(number -> Syntax.areTwins(selected, columns.path(number - 1)));
            numbers.findFirst().ifPresent(number -> terms.add("coalesce(#" + number + ")"));
        }
        if (terms.size() < orders.size()) {
            return false;
        }
        for (int at = 0; at < terms.size(); at++) {
            syntax.replace(orders.path(at).path("expression"), terms.get(at));
        }
        List<JsonNode> moved = List.of(clause(query, "ORDER"), clause(query, "LIMIT"));
        query.withArrayProperty("modifiers").removeIf(moved::contains);
        syntax.selectFrom(query, "*");
        query.withArrayProperty("modifiers").addAll(moved);
        return true;
    }

    private static JsonNode clause(JsonNode query, String kind) {
        return query.path("modifiers")
                .valueStream()
                .filter(clause -> is(clause, "type", kind + "_MODIFIER"))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    /** A correlated subquery's LIMIT starts anew for each value of these columns. */
    private static List<JsonNode> equatedIn(JsonNode query) {
        JsonNode condition = query.path("where_clause");
        return (is(condition, "type", "CONJUNCTION_AND")
                        ? condition.path("children").valueStream()
                        : Stream.of(condition))
                .filter(pair -> is(pair, "type", "COMPARE_EQUAL")
                        && is(pair.path("left"), "class", "COLUMN_REF")
                        && is(pair.path("right"), "class", "COLUMN_REF"))
                .<JsonNode>map(pair -> pair.path("left").deepCopy())
                .toList();
    }

    /** Marks the first term of an order that is no key, if it descends. */
    private void markLatest(JsonNode orders, List<JsonNode> keys, UnaryOperator<JsonNode> selected, Syntax syntax)
            throws SQLException {
        for (JsonNode order : orders) {
            JsonNode term = selected.apply(order.path("expression"));
            if (keys.stream().noneMatch(key -> Syntax.areTwins(key, term))) {
                if (is(order, "type", "DESCENDING")
                        && canBeCopied(term)
                        && keys.stream().allMatch(Compared::canBeCopied)) {
                    mark(order.path("expression"), term, keys, syntax);
                }
                return;
            }
        }
    }

    private static boolean canBeCopied(JsonNode term) {
        return term.isObject()
                && Plans.within(term)
                        .noneMatch(part -> text(part, "class").matches("STAR|WINDOW|SUBQUERY")
                                || is(part, "function_name", "random"));
    }

    /** Sorts by a marked copy of a term, since a name or a number in an order may stand for one that is selected. */
    private void mark(JsonNode place, JsonNode term, List<JsonNode> keys, Syntax syntax) throws SQLException {
        String key = keys.isEmpty()
                ? "0"
                : IntStream.rangeClosed(1, keys.size())
                        .mapToObj(Syntax::argument)
                        .collect(Collectors.joining(", ", "pg_key(hash(", "))"));
        syntax.replace(
                place,
                "pg_latest(" + nextMark() + ", " + key + ", a)",
                Stream.concat(Stream.of(term), keys.stream())
                        .<JsonNode>map(part -> ((ObjectNode) part.deepCopy()).put("alias", ""))
                        .toList());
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
        return "pg_compared(" + nextMark() + ", " + column + ")";
    }

    private int nextMark() {
        if (next == seconds.size()) {
            seconds.add(new DoubleSummaryStatistics());
        }
        return next++;
    }

    /** Leaves of each mark in a plan only its number. */
    static void unwrapIn(JsonNode plan) {
        for (JsonNode term : Plans.within(plan).toList().reversed()) {
            JsonNode check = term.at("/case_checks/0");
            if (text(check.path("when_expr"), "name").matches(FUNCTION + "|" + Kept.FUNCTION)) {
                ((ObjectNode) term)
                        .removeAll()
                        .setAll((ObjectNode) check.path("then_expr"))
                        .set(
                                is(check.path("when_expr"), "name", FUNCTION) ? MARK : Kept.MARK,
                                Plans.valueOf(check.at("/when_expr/children/0")));
            }
        }
    }
}
