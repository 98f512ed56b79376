package io.surety.postgres.engine;

import io.surety.postgres.wire.PgType;
import io.surety.query.Json;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Reads the JSON in which DuckDB shows a statement or its plan. */
final class Plans {
    static final String TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE";

    private Plans() {}

    /** This node, and all that it holds. */
    static Stream<JsonNode> within(JsonNode node) {
        Stream.Builder<JsonNode> all = Stream.builder();
        collect(node, all);
        return all.build();
    }

    /** Whether that very node is within another, and not just an equal one. */
    @SuppressWarnings("ReferenceEquality")
    static boolean holds(JsonNode outer, JsonNode node) {
        return within(outer).anyMatch(part -> part == node);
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

    static JsonNode constant(JsonNode value) {
        return Json.MAPPER.createObjectNode().put("type", "VALUE_CONSTANT").set("value", value);
    }

    /** Those that a term reads. */
    static Stream<JsonNode> columns(JsonNode term) {
        return within(term).filter(part -> is(part, "type", "BOUND_REF"));
    }

    /** A plan's comparisons have no type. */
    static boolean isCondition(JsonNode term) {
        return typeOf(term).equals("BOOLEAN") || text(term, "type").matches("(COMPARE|CONJUNCTION)_.*");
    }

    static JsonNode uncast(JsonNode term) {
        return term.has("child") ? uncast(term.path("child")) : term;
    }

    /** Without its casts, and the check of a divisor. */
    static JsonNode bare(JsonNode term) {
        return term.has("child") ? bare(term.path("child")) : onlyFails(term) ? bare(term.path("else_expr")) : term;
    }

    static JsonNode valueOf(JsonNode constant) {
        return constant.at("/value/value");
    }

    static JsonNode fullTypeOf(JsonNode term) {
        return term.has("return_type") ? term.path("return_type") : term.at("/value/type");
    }

    static String typeOf(JsonNode term) {
        return text(fullTypeOf(term), "id");
    }

    /** PostgreSQL's name for a type of DuckDB's, if it has one like it. */
    static Optional<String> pgName(String name) {
        return switch (name) {
            case "VARCHAR" -> Optional.of("text");
            case "BLOB" -> Optional.of("bytea");
            case "TIME WITH TIME ZONE" -> Optional.of("timetz");
            case "UUID", "BIT" -> Optional.of(name.toLowerCase(Locale.ROOT));
            default ->
                Optional.of(pgType(name))
                        .filter(type -> type != PgType.TEXT)
                        .map(type -> type.name().toLowerCase(Locale.ROOT));
        };
    }

    /** What a type of DuckDB's travels as. */
    static PgType pgType(String name) {
        return switch (name.replaceFirst("\\(.*\\)", "")) {
            case "BOOLEAN" -> PgType.BOOL;
            case "TINYINT", "UTINYINT", "SMALLINT" -> PgType.INT2;
            case "USMALLINT", "INTEGER" -> PgType.INT4;
            case "UINTEGER", "BIGINT" -> PgType.INT8;
            case "UBIGINT", "HUGEINT", "UHUGEINT", "DECIMAL" -> PgType.NUMERIC;
            case "FLOAT" -> PgType.FLOAT4;
            case "DOUBLE" -> PgType.FLOAT8;
            case "DATE" -> PgType.DATE;
            case "TIME" -> PgType.TIME;
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS" -> PgType.TIMESTAMP;
            case "TIMESTAMP WITH TIME ZONE" -> PgType.TIMESTAMPTZ;
            case "INTERVAL" -> PgType.INTERVAL;
            default -> PgType.TEXT;
        };
    }

    /** Whether it is a CASE that picks nothing, but raises an error, as for a divisor of 0. */
    static boolean onlyFails(JsonNode term) {
        return is(uncast(term.at("/case_checks/0/then_expr")), "name", "error");
    }

    /** Of a CASE. */
    static Stream<JsonNode> outcomesOf(JsonNode choice) {
        return Stream.concat(
                choice.path("case_checks").valueStream().map(check -> check.path("then_expr")),
                Stream.of(choice.path("else_expr")));
    }

    /** Of a comparison. */
    static JsonNode side(JsonNode condition, int side) {
        return condition.path(side == 0 ? "left" : "right");
    }
}
