package io.surety.postgres.engine;

import io.surety.query.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A step of a plan. */
record Operator(JsonNode node, @Nullable Operator parent) {
    Operator(JsonNode plan) {
        this(plan, null);
    }

    String type() {
        return Plans.text(node, "type").replace("LOGICAL_", "");
    }

    Operator child(int side) {
        return new Operator(node.path("children").path(side), this);
    }

    static boolean isScan(JsonNode node) {
        return Plans.is(node, "type", "LOGICAL_GET") && Plans.is(node, "name", ResultsFunction.NAME);
    }

    boolean isScan() {
        return isScan(node);
    }

    /** Of a scan. */
    String task() {
        return node.at("/parameters/0/value").asString("");
    }

    /** Of a scan: whether it is of the schema {@link Catalog#RETAINED}. */
    boolean isRetained() {
        return node.at("/parameters/1/value").asBoolean(false);
    }

    boolean isJoin() {
        return node.has("join_type") || type().equals("CROSS_PRODUCT");
    }

    /** Which of a side's columns a join gives. Empty for all. */
    JsonNode mapOf(int side) {
        return node.path(side == 0 ? "left_projection_map" : "right_projection_map");
    }

    /** How many of a join's columns come from a side. */
    int widthOf(int side) {
        String kind = Plans.text(node, "join_type");
        if (kind.matches(side == 0 ? "RIGHT_SEMI|RIGHT_ANTI" : "SEMI|ANTI|MARK")) {
            return 0;
        }
        return mapOf(side).isEmpty() ? child(side).width() : mapOf(side).size();
    }

    /** The side that one of a join's columns comes from. */
    int sideOf(int column) {
        return column < widthOf(0) ? 0 : 1;
    }

    int columnAtItsSide(int column) {
        int place = column - sideOf(column) * widthOf(0);
        return mapOf(sideOf(column)).path(place).asInt(place);
    }

    /** The query of the common table that it reads. */
    Optional<Operator> definition() {
        for (Operator outer = parent; outer != null; outer = outer.parent) {
            if (outer.type().equals("MATERIALIZED_CTE")
                    && outer.node.path("table_index").equals(node.path("cte_index"))) {
                return Optional.of(outer.child(0));
            }
        }
        return Optional.empty();
    }

    /** The step whose columns one of its own terms reads. */
    Operator inputOf(JsonNode term) {
        for (JsonNode condition : node.path("conditions")) {
            for (int side = 0; side < 2; side++) {
                if (Plans.holds(Plans.side(condition, side), term)) {
                    return child(side);
                }
            }
        }
        if (!isJoin()) {
            return child(0);
        }
        // Any other condition sees both sides, even where the join gives only one.
        JsonNode pairs =
                Json.MAPPER.createObjectNode().put("type", "CROSS_PRODUCT").set("children", node.path("children"));
        return new Operator(pairs, this);
    }

    /** A term, and the step whose columns it reads. */
    record Read(JsonNode term, Operator input) {
        Stream<Read> columns() {
            return Plans.columns(term).map(column -> new Read(column, input));
        }

        /** The columns that it is made of, at each step. */
        Stream<Read> lineage() {
            Set<JsonNode> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            List<Read> columns = new ArrayList<>(columns().toList());
            for (int at = 0; at < columns.size(); at++) {
                columns.get(at)
                        .sources()
                        .filter(source -> seen.add(source.term()))
                        .flatMap(Read::columns)
                        .forEach(columns::add);
            }
            return columns.stream();
        }

        /** Where a column is first read or computed: more than one place after a UNION. Any other term is its own origin. */
        Stream<Read> origins() {
            List<Read> sources = Plans.is(term, "type", "BOUND_REF") ? sources().toList() : List.of();
            return sources.isEmpty() ? Stream.of(this) : sources.stream().flatMap(Read::origins);
        }

        /** A column as it was computed, if that was in one place. */
        JsonNode definition() {
            List<Read> places = origins().toList();
            return places.size() == 1 ? places.getFirst().term() : term;
        }

        /** The task's column that it is, if it reads a scan. Otherwise -1. */
        int tableColumn() {
            if (!input.isScan() || !Plans.is(term, "type", "BOUND_REF")) {
                return -1;
            }
            return input.node
                    .path("column_indexes")
                    .path(input.node.path("projection_ids").path(index()).asInt(index()))
                    .path("index")
                    .asInt(-1);
        }

        /** The aggregate or window function that gives a column, if one does. */
        Optional<JsonNode> call() {
            return Optional.ofNullable(
                    switch (input.type()) {
                        case "AGGREGATE_AND_GROUP_BY" ->
                            input.node.path("expressions").get(index() - input.count("groups"));
                        case "WINDOW" ->
                            input.node
                                    .path("expressions")
                                    .get(index() - input.child(0).width());
                        default -> null;
                    });
        }

        /** Of a column. */
        int index() {
            return term.path("index").asInt(0);
        }

        /** What a column is in the rows that its step reads. None for one that is made of many rows, or of none. */
        Stream<Read> sources() {
            int index = index();
            Operator below = input.child(0);
            if (input.isJoin()) {
                return index < input.widthOf(0) + input.widthOf(1)
                        ? Stream.of(at(input.child(input.sideOf(index)), input.columnAtItsSide(index)))
                        : Stream.empty();
            }
            return switch (input.type()) {
                case "PROJECTION" ->
                    Stream.of(new Read(input.node.path("expressions").path(index), below));
                case "AGGREGATE_AND_GROUP_BY" ->
                    Stream.ofNullable(input.node.path("groups").get(index)).map(key -> new Read(key, below));
                case "WINDOW", "UNNEST" -> index < below.width() ? Stream.of(at(below, index)) : Stream.empty();
                case "FILTER", "ORDER_BY", "TOP_N", "LIMIT", "DISTINCT" ->
                    Stream.of(at(below, input.map().path(index).asInt(index)));
                case "UNION", "EXCEPT", "INTERSECT" ->
                    IntStream.range(0, input.count("children")).mapToObj(side -> at(input.child(side), index));
                case "MATERIALIZED_CTE" -> Stream.of(at(input.child(1), index));
                default -> Stream.empty();
            };
        }

        /** Its {@link #sources}, or else the call, the rows of VALUES, the common table or the outer query that give it. */
        Stream<Read> makers() {
            Operator below = input.child(0);
            return switch (input.type()) {
                case "EXPRESSION_GET" ->
                    input.node.path("expressions").valueStream().map(row -> new Read(row.path(index()), below));
                case "CTE_REF" -> input.definition().map(query -> at(query, index())).stream();
                case "DELIM_GET" -> input.outerColumn(index()).stream();
                default -> call().map(call -> Stream.of(new Read(call, below))).orElseGet(this::sources);
            };
        }

        static Read ofColumn(Operator step, int column) {
            return new Read(
                    Json.MAPPER.createObjectNode().put("type", "BOUND_REF").put("index", column), step);
        }

        private Read at(Operator step, int column) {
            return new Read(((ObjectNode) term.deepCopy()).put("index", column), step);
        }
    }

    /** One of the columns that it takes, as part of a subquery, from the query around that. */
    Optional<Read> outerColumn(int index) {
        if (parent == null) {
            return Optional.empty();
        }
        Operator giver = parent.child(parent.node.path("delim_flipped").asBoolean(false) ? 1 : 0);
        return parent.type().equals("DELIM_JOIN") && !giver.node.equals(node)
                ? Optional.of(new Read(
                        parent.node.path("duplicate_eliminated_columns").path(index), giver))
                : parent.outerColumn(index);
    }

    /** It, and all the steps that it reads. */
    Stream<Operator> steps() {
        return Stream.concat(
                Stream.of(this),
                IntStream.range(0, count("children")).mapToObj(this::child).flatMap(Operator::steps));
    }

    /** The steps that read it, in turn. */
    Stream<Operator> above() {
        return parent == null ? Stream.empty() : Stream.concat(Stream.of(parent), parent.above());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isSame(Operator other) {
        return node == other.node;
    }

    /** The columns in its own terms. */
    Stream<Read> reads() {
        return terms().filter(term -> Plans.is(term, "type", "BOUND_REF"))
                .map(column -> new Read(column, inputOf(column)));
    }

    /** Its own terms, and all their parts. */
    Stream<JsonNode> terms() {
        return node.propertyStream()
                .filter(field -> !field.getKey().equals("children"))
                .flatMap(field -> Plans.within(field.getValue()));
    }

    /** How many columns it gives. */
    int width() {
        if (isJoin()) {
            return widthOf(0) + (Plans.is(node, "join_type", "MARK") ? 1 : widthOf(1));
        }
        return switch (type()) {
            case "GET" ->
                count(count("projection_ids") > 0 ? "projection_ids" : "column_indexes") + count("projected_input");
            case "PROJECTION" -> count("expressions");
            case "AGGREGATE_AND_GROUP_BY" -> count("groups") + count("expressions") + count("grouping_functions");
            case "WINDOW", "UNNEST" -> child(0).width() + count("expressions");
            case "UNION", "EXCEPT", "INTERSECT", "RECURSIVE_CTE" ->
                node.path("column_count").asInt(0);
            case "MATERIALIZED_CTE" -> child(1).width();
            case "DELIM_GET", "CTE_REF", "CHUNK_GET" -> count("chunk_types");
            case "EXPRESSION_GET" -> count("expr_types");
            case "EMPTY_RESULT" -> count("return_types");
            default -> !map().isEmpty() ? map().size() : count("children") == 0 ? 1 : child(0).width();
        };
    }

    /** Which of its input's columns a filter or a sort gives. Empty for all. */
    JsonNode map() {
        return node.path(node.has("projections") ? "projections" : "projection_map");
    }

    int count(String field) {
        return node.path(field).size();
    }
}
