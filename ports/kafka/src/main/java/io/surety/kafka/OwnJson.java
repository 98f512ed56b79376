package io.surety.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.util.RawValue;

/**
 * A key or value as Kafka has it, if that is JSON, with its numbers spelt as they were sent.
 *
 * @param envelope its schema and payload, in JsonConverter's form
 * @param enveloped whether it was sent so
 * @param hasMore whether anything follows the first JSON value, which is all that the converter reads
 */
record OwnJson(ObjectNode envelope, boolean enveloped, boolean hasMore) {
    static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    /** Null if only its converter can read it. */
    static @Nullable OwnJson of(byte @Nullable [] bytes, Parsing parsing) {
        boolean mayBeBinary = parsing.kind() != Parsing.Kind.JSON;
        // Binary numbers, and what a schema registry frames, begin with a zero. They could pass for UTF-32.
        if (bytes == null || (mayBeBinary && bytes.length > 0 && bytes[0] == 0)) {
            return null;
        }
        try (JsonParser parser = JsonMapper.shared().createParser(bytes)) {
            JsonNode first = parser.nextToken() == null ? NODES.missingNode() : read(parser);
            boolean hasMore = !(first.isContainer()
                            && isPadding(bytes, parser.currentLocation().getByteOffset()))
                    && hasMore(parser);
            if (parsing.envelopes() && first instanceof ObjectNode sent && sent.has("schema") && sent.has("payload")) {
                return new OwnJson(sent, true, hasMore);
            }
            // Binary data may begin as a number or a text does by chance.
            if (mayBeBinary
                    && hasMore
                    && (first.isArray() ? first.path(0) : first).propertyNames().isEmpty()) {
                return null;
            }
            ObjectNode envelope = NODES.objectNode()
                    .set(
                            "schema",
                            parsing.schema().isObject() ? parsing.schema().deepCopy() : NODES.nullNode());
            return new OwnJson(envelope.set("payload", first), false, hasMore);
        } catch (JacksonException _) {
            return null;
        }
    }

    private static JsonNode read(JsonParser parser) {
        return switch (parser.currentToken()) {
            case START_OBJECT -> {
                ObjectNode object = NODES.objectNode();
                for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                    parser.nextToken();
                    object.set(name, read(parser));
                }
                yield object;
            }
            case START_ARRAY -> {
                ArrayNode array = NODES.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(read(parser));
                }
                yield array;
            }
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> NODES.rawValueNode(new RawValue(parser.getString()));
            case VALUE_STRING -> NODES.stringNode(parser.getString());
            case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
            default -> NODES.nullNode();
        };
    }

    /** Null unless it is a number. */
    static @Nullable String spellingOf(JsonNode value) {
        return value instanceof POJONode node && node.getPojo() instanceof RawValue number
                ? (String) number.rawValue()
                : null;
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

    JsonNode schema() {
        return envelope.path("schema");
    }

    JsonNode payload() {
        return envelope.path("payload");
    }

    /** Whether it is null, or has a null that is reached through fields with names of each set in turn. */
    boolean hasNullVia(List<Set<String>> steps) {
        return payload().isNull() || hasNullVia(payload(), steps);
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

    /** Each value that the converter does not look into, and each field of its schema that it lacks. */
    List<Leaf> leaves() {
        List<Leaf> leaves = new ArrayList<>();
        collect("", schema(), payload(), other -> envelope.set("payload", other), leaves);
        return leaves;
    }

    private static void collect(
            String field, JsonNode schema, JsonNode value, Consumer<JsonNode> replace, List<Leaf> leaves) {
        String type = schema.path("type").asString("");
        JsonNode each = schema.path(type.equals("map") ? "values" : "items");
        boolean holdsAlike = type.isEmpty() || type.equals("map") || type.equals("array");
        if (value instanceof ObjectNode object && type.equals("struct")) {
            for (JsonNode inner : schema.path("fields")) {
                String name = inner.path("field").asString("");
                collect(name, inner, object.path(name), other -> object.set(name, other), leaves);
            }
        } else if (value instanceof ObjectNode object && holdsAlike) {
            object.forEachEntry((name, item) -> collect(name, each, item, other -> object.set(name, other), leaves));
        } else if (value instanceof ArrayNode pairs && type.equals("map")) {
            for (JsonNode item : pairs) {
                if (item instanceof ArrayNode pair) {
                    collect(field, schema.path("keys"), pair.path(0), other -> pair.set(0, other), leaves);
                    collect(field, each, pair.path(1), other -> pair.set(1, other), leaves);
                }
            }
        } else if (value instanceof ArrayNode array && holdsAlike) {
            IntStream.range(0, array.size())
                    .forEach(at -> collect(field, each, array.get(at), other -> array.set(at, other), leaves));
        } else {
            leaves.add(new Leaf(field, schema, value, replace));
        }
    }
}
