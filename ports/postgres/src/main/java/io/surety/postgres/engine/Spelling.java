package io.surety.postgres.engine;

import static io.surety.postgres.engine.Plans.is;
import static io.surety.postgres.engine.Plans.text;

import io.surety.postgres.wire.Literals;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Repairs the terms that make text or JSON of a value. Each repair is a template for {@link Syntax}, or null if none is needed. */
record Spelling(Syntax syntax, Operator step, Function<JsonNode, Doubles.Kind> kinds) {
    private static final String NUMERIC_ITEM = "pg_numeric_text(pg_item)";

    @Nullable
    String repairOfCast(JsonNode cast) {
        JsonNode from = Plans.fullTypeOf(cast.path("child"));
        JsonNode to = Plans.fullTypeOf(cast);
        // A cast alone spells a truth value out.
        String spelled = is(to, "id", "VARCHAR") && !isJson(to) && !is(from, "id", "BOOLEAN")
                ? textOf(cast.path("child"), "a")
                : "a";
        return spelled.equals("a") ? null : spelled;
    }

    @Nullable
    String repairOf(JsonNode call) {
        String name = text(call, "name");
        if (!name.matches("concat(_ws)?|\\|\\||(row_|array_)?to_json")
                || !Plans.typeOf(call).equals("VARCHAR")) {
            return null;
        }
        List<JsonNode> terms = call.path("children")
                .valueStream()
                .map(part -> Plans.typeOf(part).equals("VARCHAR") ? syntax.asWritten(part) : part)
                .toList();
        if (name.endsWith("json")) {
            return "(" + asJson(Plans.fullTypeOf(terms.getFirst()), "a") + ")::json";
        }
        List<String> given =
                IntStream.range(0, terms.size()).mapToObj(Syntax::argument).toList();
        List<String> parts = IntStream.range(0, terms.size())
                .mapToObj(at -> name.equals("||") && Plans.typeOf(terms.get(at)).equals("BOOLEAN")
                        ? given.get(at)
                        : textOf(terms.get(at), given.get(at)))
                .toList();
        if (parts.equals(given)) {
            return null;
        }
        return name.equals("||") ? String.join(" || ", parts) : name + "(" + String.join(", ", parts) + ")";
    }

    /** In a plan, the macro array_to_string is a CASE. */
    @Nullable
    String repairOfJoinedArray(JsonNode choice) {
        JsonNode joining = choice.path("else_expr");
        JsonNode item = itemOf(Plans.fullTypeOf(joining.at("/children/0/child")));
        return is(joining, "name", "list_aggr") && !asText(item, "a").equals("a")
                ? "array_to_string("
                        + each(
                                "a",
                                hasNumerics(joining.at("/children/0/child")) ? NUMERIC_ITEM : asText(item, "pg_item"))
                        + ", b)"
                : null;
    }

    /** PostgreSQL rounds only a numeric to some places, and shows them all. It gives only a float an exponent. */
    private String textOf(JsonNode term, String value) {
        JsonNode made = new Operator.Read(term, step.inputOf(term)).definition();
        int places = Plans.valueOf(Plans.uncast(made.at("/children/1"))).asInt(0);
        if (hasNumerics(term)) {
            return "pg_enclosed('{', %s, '}')".formatted(each(value, "pg_item_text(" + NUMERIC_ITEM + ")"));
        } else if (!Plans.typeOf(term).equals("DOUBLE")) {
            return asText(Plans.fullTypeOf(term), value);
        } else if (text(made, "name").matches("round|trunc") && places > 0) {
            return "printf('%%.%sf', %s + 0)".formatted(Math.min(places, Literals.MAX_DIGITS), value);
        }
        return kinds.apply(term) == Doubles.Kind.FLOAT
                ? asText(Plans.fullTypeOf(term), value)
                : "pg_numeric_text(" + value + ")";
    }

    private boolean hasNumerics(JsonNode list) {
        return is(itemOf(Plans.fullTypeOf(list)), "id", "DOUBLE") && kinds.apply(list) != Doubles.Kind.FLOAT;
    }

    /** It leaves a value as it is if DuckDB would make the same text of it. */
    private static String asText(JsonNode type, String value) {
        return switch (text(type, "id")) {
            case "FLOAT", "DOUBLE" -> "pg_float_text(" + value + ", " + is(type, "id", "FLOAT") + ")";
            case "INTERVAL" -> "pg_interval_text(" + value + ")";
            case "BOOLEAN" -> "left(" + value + "::text, 1)";
            case "BLOB" -> "('\\x' || lower(hex(" + value + ")))";
            case "LIST" -> {
                String item = asText(itemOf(type), "pg_item") + "::text";
                yield "pg_enclosed('{', %s, '}')"
                        .formatted(each(value, is(itemOf(type), "id", "LIST") ? item : "pg_item_text(" + item + ")"));
            }
            case "STRUCT" ->
                ofFields(
                        type,
                        value,
                        "'(' || %s || ')'",
                        (field, part) ->
                                "pg_field_text(" + asText(fieldOf(type, field).path("second"), part) + "::text)");
            default -> value;
        };
    }

    /** Gives text, or null for a null. */
    private static String asJson(JsonNode type, String value) {
        return switch (text(type, "id")) {
            case "FLOAT", "DOUBLE" -> "regexp_replace(" + asText(type, value) + ", '-?[IN].*', '\"\\&\"')";
            case "INTERVAL", "BLOB" -> "to_json(" + asText(type, value) + ")::text";
            case "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_SEC", "TIMESTAMP_MS", Plans.TIMESTAMPTZ ->
                "to_json(pg_iso_time(" + value + "))::text";
            case "LIST" ->
                "pg_enclosed('[', %s, ']')"
                        .formatted(each(value, "coalesce(" + asJson(itemOf(type), "pg_item") + ", 'null')"));
            case "STRUCT" ->
                ofFields(type, value, "'{' || %s || '}'", (field, part) -> {
                    String name = text(fieldOf(type, field), "first");
                    return "to_json(%s) || ':' || coalesce(%s, 'null')"
                            .formatted(
                                    Literals.quote(name.isEmpty() ? "f" + field : Cases.plain(name)),
                                    asJson(fieldOf(type, field).path("second"), part));
                });
            default -> (isJson(type) ? value : "to_json(" + value + ")") + "::text";
        };
    }

    /** @param spelling takes a field's number, and the term that reads it */
    private static String ofFields(
            JsonNode type, String value, String around, BiFunction<Integer, String, String> spelling) {
        String fields = IntStream.rangeClosed(
                        1, type.at("/type_info/child_types").size())
                .mapToObj(field -> spelling.apply(field, "struct_extract_at(pg_item, " + field + ")"))
                .collect(Collectors.joining(", ", "concat_ws(',', ", ")"));
        return each("[" + value + "]", "if(pg_item is null, null, " + around.formatted(fields) + ")") + "[1]";
    }

    private static String each(String list, String ofItem) {
        return "list_transform(" + list + ", lambda pg_item: " + ofItem + ")";
    }

    private static JsonNode itemOf(JsonNode list) {
        return list.at("/type_info/child_type");
    }

    private static JsonNode fieldOf(JsonNode row, int number) {
        return row.at("/type_info/child_types").path(number - 1);
    }

    private static boolean isJson(JsonNode type) {
        return is(type.path("type_info"), "alias", "JSON");
    }
}
