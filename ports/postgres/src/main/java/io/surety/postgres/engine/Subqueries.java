package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;

import io.surety.postgres.wire.Literals;
import io.surety.postgres.wire.SqlFailure;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a query's scalar subqueries first, and puts their values in, so that the plan can show a start. It takes only
 * those whose value is the same over all history. Any other stays in its place, and is judged there.
 */
record Subqueries(Sandbox sandbox, Catalog catalog, Planner planner) {
    /** Their text gives them back exactly. */
    private static final Pattern TYPES =
            Pattern.compile("TIMESTAMP( WITH TIME ZONE)?|DATE|INTERVAL|DOUBLE|BIGINT|INTEGER|DECIMAL\\([\\d,]+\\)");

    interface Planner {
        Expiry.Query plan(String sql) throws SQLException;
    }

    String runIn(String sql) throws SQLException {
        Syntax syntax = new Syntax(sql, sandbox);
        // Taken out of its place, a subquery could mean the task where it meant the common table.
        boolean hidesTask = Plans.within(syntax.root())
                .flatMap(query -> query.at("/cte_map/map").valueStream())
                .anyMatch(common -> catalog.tables().stream()
                        .anyMatch(task -> task.name().equalsIgnoreCase(Plans.text(common, "key"))));
        if (!hidesTask) {
            visit(syntax.root(), List.of(), syntax);
        }
        return syntax.spell();
    }

    /** {@code scopes} has the common tables of each query around the node, outermost first. */
    private void visit(JsonNode node, List<JsonNode> scopes, Syntax syntax) throws SQLException {
        if (is(node, "type", "RECURSIVE_CTE_NODE")) {
            return;
        }
        List<JsonNode> inner = new ArrayList<>(scopes);
        if (node.at("/cte_map/map") instanceof ArrayNode commons && !commons.isEmpty()) {
            ArrayNode earlier = commons.arrayNode();
            inner.add(earlier);
            for (JsonNode common : commons) {
                visit(common, inner, syntax);
                earlier.add(common);
            }
        }
        for (JsonNode part : node) {
            if (!part.equals(node.path("cte_map"))) {
                visit(part, inner, syntax);
            }
        }
        if (is(node, "subquery_type", "SCALAR")) {
            Optional<String> value = valueOf(alone(node.at("/subquery/node"), scopes));
            if (value.isPresent()) {
                syntax.replace(node, value.get(), List.of());
            }
        }
    }

    private String alone(JsonNode subquery, List<JsonNode> scopes) throws SQLException {
        JsonNode query = subquery;
        for (JsonNode commons : scopes.reversed()) {
            ObjectNode outer = (ObjectNode) sandbox.syntax("from (select 0)").at("/statements/0/node");
            outer.withObject("/from_table/subquery").set("node", query);
            outer.withObject("/cte_map").set("map", commons);
            query = outer;
        }
        Syntax whole = new Syntax("select v, v::text from (select 0) t(v) limit " + (Database.MAX_ROWS + 1), sandbox);
        whole.root().withObject("/statements/0/node/from_table/subquery").set("node", query);
        return whole.spell();
    }

    /** As a constant. */
    private Optional<String> valueOf(String sql) throws SQLException {
        try {
            var _ = sandbox.plans(sql, false);
        } catch (SqlFailure _) {
            // It reads a column of the query around it.
            return Optional.empty();
        }
        Expiry.Query query = planner.plan(sql);
        if (query.loss.isPresent() && !PlainForms.givesNewest(query.plan)) {
            return Optional.empty();
        }
        return query.run(statement -> {
            try (ResultSet rows = statement.executeQuery()) {
                String type = rows.getMetaData().getColumnTypeName(1);
                String text = rows.next() ? rows.getString(2) : null;
                // If nothing that is retained is the newest, an expired row may be.
                if (!TYPES.matcher(type).matches() || (text == null ? query.loss.isPresent() : rows.next())) {
                    return Optional.empty();
                }
                return Optional.of("cast(" + (text == null ? "null" : Literals.quote(text)) + " as " + type + ")");
            }
        });
    }
}
