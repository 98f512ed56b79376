package io.surety.postgres.engine;

import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads the JSON in which DuckDB shows a statement or its plan. */
final class Plans {
    private Plans() {}

    /** This node, and all that it holds. */
    static Stream<JsonNode> within(JsonNode node) {
        Stream.Builder<JsonNode> all = Stream.builder();
        collect(node, all);
        return all.build();
    }

    private static void collect(JsonNode node, Stream.Builder<JsonNode> all) {
        all.accept(node);
        node.forEach(child -> collect(child, all));
    }

    static String text(JsonNode node, String field) {
        return node.path(field).stringValue("");
    }

    static boolean is(JsonNode node, String field, String value) {
        return text(node, field).equals(value);
    }

    /** Empty if the term is no constant. */
    static String typeOfConstant(JsonNode term) {
        return is(term, "type", "VALUE_CONSTANT") ? term.at("/value/type/id").asString("") : "";
    }

    static JsonNode valueOf(JsonNode constant) {
        return constant.at("/value/value");
    }
}
