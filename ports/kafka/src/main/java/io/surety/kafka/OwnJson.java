package io.surety.kafka;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A key or value as Kafka has it, if that is JSON. It shows what JsonConverter and transforms lose without a word.
 *
 * @param whole the payload, or its envelope
 * @param schema in JsonConverter's form; missing if that converter is given none
 * @param hasMore whether anything follows the first JSON value, which is all that the converter reads
 */
record OwnJson(JsonNode whole, JsonNode schema, JsonNode payload, boolean hasMore) {
    private static final JsonMapper EXACT = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    /**
     * A field, and those around it.
     *
     * @param field empty for the whole value
     */
    record Place(String field, @Nullable Place outer) {
        boolean allFieldsAre(Predicate<String> fitting) {
            return fitting.test(field) && (outer == null || outer.allFieldsAre(fitting));
        }
    }

    /** A single value, and what the converter makes of it. */
    record Value(Place place, JsonNode sent, @Nullable Object made) {
        String sentText() {
            return sent.isString() ? sent.asString() : sent.toString();
        }

        String madeText() {
            return made instanceof JsonNode node && node.isString() ? node.asString() : String.valueOf(made);
        }

        /** How far off it is, if it was only rounded to a float or double. */
        @Nullable
        BigDecimal rounding() {
            return (made instanceof Double || made instanceof Float)
                            && sent.isNumber()
                            && Double.isFinite(((Number) made).doubleValue())
                    ? new BigDecimal(made.toString())
                            .subtract(sent.decimalValue(), MathContext.DECIMAL64)
                            .abs()
                    : null;
        }
    }

    /** Null if only its converter can read it. */
    static @Nullable OwnJson of(byte @Nullable [] bytes, Parsing parsing) {
        boolean mayBeBinary = parsing.kind() != Parsing.Kind.JSON;
        // Binary numbers, and what a schema registry frames, begin with a zero. They could pass for UTF-32.
        if (bytes == null || (mayBeBinary && bytes.length > 0 && bytes[0] == 0)) {
            return null;
        }
        try (JsonParser parser = EXACT.createParser(bytes)) {
            JsonNode first = parser.nextToken() == null ? MissingNode.getInstance() : EXACT.readTree(parser);
            boolean hasMore = !(first.isContainer()
                            && isPadding(bytes, parser.currentLocation().getByteOffset()))
                    && hasMore(parser);
            if (parsing.envelopes() && first.has("schema") && first.has("payload")) {
                return new OwnJson(first, first.path("schema"), first.path("payload"), hasMore);
            }
            // Binary data may begin as a number or a text does by chance.
            boolean hasFields =
                    !(first.isArray() ? first.path(0) : first).propertyNames().isEmpty();
            return mayBeBinary && !hasFields && hasMore ? null : new OwnJson(first, parsing.schema(), first, hasMore);
        } catch (JacksonException _) {
            return null;
        }
    }

    /** Whether the rest is only what programs end a text with. */
    private static boolean isPadding(byte[] bytes, long from) {
        return from >= 0
                && IntStream.range((int) from, bytes.length).allMatch(at -> "\0,; \t\r\n".indexOf(bytes[at]) >= 0);
    }

    private static boolean hasMore(JsonParser parser) {
        try {
            return parser.nextToken() != null;
        } catch (JacksonException _) {
            return true;
        }
    }

    boolean hasSchema() {
        return !schema.isMissingNode();
    }

    /** Whether it is null, or has a null that is reached through fields with names of each set in turn. */
    boolean hasNullVia(List<Set<String>> steps) {
        return payload.isNull() || hasNullVia(payload, steps);
    }

    private static boolean hasNullVia(JsonNode value, List<Set<String>> steps) {
        return !steps.isEmpty()
                && steps.getFirst().stream()
                        .filter(value::has)
                        .map(value::path)
                        .anyMatch(inner -> inner.isNull()
                                || hasNullVia(inner, steps)
                                || hasNullVia(inner, steps.subList(1, steps.size())));
    }

    /** Whether it lacks a value for which its schema has a default. */
    boolean needsDefault() {
        return !defaulted().isEmpty();
    }

    /** Where it lacks those. */
    List<Place> defaulted() {
        return leaves().stream()
                .filter(leaf -> !isPresent(leaf.value) && leaf.schema.hasNonNull("default"))
                .map(Leaf::place)
                .toList();
    }

    /** Whether the other has just the values that JsonConverter makes of it. */
    boolean isParsedAs(OwnJson other) {
        return tally().equals(other.tally());
    }

    private Map<List<Object>, Long> tally() {
        return values().stream()
                .collect(Collectors.groupingBy(value -> List.of(value.place, value.madeText()), Collectors.counting()));
    }

    /** Those that do not fit the type that the converter gives them. */
    List<Value> misfits() {
        return leaves().stream()
                .filter(leaf -> isPresent(leaf.value) && !leaf.survives())
                .map(Leaf::toValue)
                .toList();
    }

    List<Value> values() {
        return leaves().stream().map(Leaf::toValue).toList();
    }

    /** Its bytes, with each other value wherever a field of that name has the old one. */
    byte[] replacing(Map<Value, Object> others) {
        Map<Named, JsonNode> byName = new HashMap<>();
        others.forEach((old, other) -> byName.put(new Named(old.place.field, old.sent), EXACT.valueToTree(other)));
        return EXACT.writeValueAsBytes(replaced("", whole.deepCopy(), byName));
    }

    private record Named(String field, JsonNode value) {}

    private static JsonNode replaced(String field, JsonNode node, Map<Named, JsonNode> others) {
        JsonNode other = others.getOrDefault(new Named(field, node), others.get(new Named("", node)));
        if (other != null) {
            return other;
        } else if (node instanceof ObjectNode object) {
            object.properties().forEach(entry -> entry.setValue(replaced(entry.getKey(), entry.getValue(), others)));
        } else if (node instanceof ArrayNode array) {
            IntStream.range(0, array.size()).forEach(at -> array.set(at, replaced(field, array.get(at), others)));
        }
        return node;
    }

    static boolean isPresent(JsonNode value) {
        return !value.isNull() && !value.isMissingNode();
    }

    private List<Leaf> leaves() {
        List<Leaf> leaves = new ArrayList<>();
        collect(new Place("", null), schema, payload, leaves);
        return leaves;
    }

    private static void collect(Place place, JsonNode schema, JsonNode value, List<Leaf> leaves) {
        JsonNode each = schema.has("items") ? schema.path("items") : schema.path("values");
        if (value.isContainer() && schema.has("fields")) {
            for (JsonNode inner : schema.path("fields")) {
                String name = inner.path("field").asString("");
                collect(new Place(name, place), inner, value.path(name), leaves);
            }
        } else if (!value.isContainer() || (schema.has("type") && each.isMissingNode())) {
            leaves.add(new Leaf(place, schema, value));
        } else if (value.isArray()) {
            value.forEach(item -> collect(place, each, item, leaves));
        } else {
            value.forEachEntry((name, item) -> collect(new Place(name, place), each, item, leaves));
        }
    }

    private record Leaf(Place place, JsonNode schema, JsonNode value) {
        Value toValue() {
            return new Value(place, value, isPresent(value) ? converted() : null);
        }

        /** The converter casts, and takes a value of another kind for 0, false or null. */
        @Nullable
        Object converted() {
            Number number = value.isNumber() ? value.numberValue() : 0;
            return switch (schema.path("type").asString(value.isIntegralNumber() ? "int64" : "")) {
                case "int8" -> number.byteValue();
                case "int16" -> number.shortValue();
                case "int32" -> number.intValue();
                case "int64" -> number.longValue();
                case "float" -> number.floatValue();
                case "double" -> number.doubleValue();
                case "boolean" -> value.isBoolean() ? value : false;
                case "string" -> value.isString() ? value : null;
                case "" -> value.isNumber() ? (Object) number.doubleValue() : value;
                default -> value;
            };
        }

        boolean survives() {
            Object made = converted();
            if (!(made instanceof Number number)) {
                return value.equals(made);
            } else if (!value.isNumber() || !Double.isFinite(number.doubleValue())) {
                return false;
            }
            BigDecimal sent = value.decimalValue();
            BigDecimal spelt = new BigDecimal(number.toString());
            if (!schema.has("type")) {
                // In a text column, 2.10 is not 2.1.
                return spelt.toString().equals(sent.toString());
            }
            // A float's fraction may be printed with more digits than it needs.
            return spelt.compareTo(sent) == 0
                    || (sent.stripTrailingZeros().scale() > 0
                            && new BigDecimal(number.doubleValue(), new MathContext(sent.precision())).compareTo(sent)
                                    == 0);
        }
    }
}
