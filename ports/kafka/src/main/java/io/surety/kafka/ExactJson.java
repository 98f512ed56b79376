package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.text.TextReader;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.storage.Converter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * For JsonConverter, whose ways are known. A record's JSON is edited until that converter can lose nothing of it: its schema
 * has no defaults, and a value that does not fit its type is text.
 *
 * @param ofEnvelopes a JsonConverter with its default settings
 */
record ExactJson(Converter ofEnvelopes, Parsing parsing, boolean isKey, boolean transformed)
        implements ExactConverter.Mending {
    static final String HAS_MORE = "the converter reads only a record's first JSON value, and this has more: use"
            + " ByteArrayConverter, or a record for each";

    private static final List<String> CONTAINERS = List.of("struct", "map", "array");

    @Override
    public SchemaAndValue of(String topic, byte[] bytes, Supplier<SchemaAndValue> converted) {
        OwnJson own = OwnJson.of(bytes, parsing);
        boolean schemaless = !parsing.envelopes() && parsing.schema().isMissingNode();
        if (own == null || own.payload().isMissingNode() || (parsing.envelopes() && !own.enveloped())) {
            // Its own words say best what is wrong. It passes an empty text, and numbers such as 007.
            SchemaAndValue made = converted.get();
            if (!isKey || !schemaless) {
                throw new DataException("the record is no tombstone, and not JSON");
            }
            return made.value() == null ? made : textOf(bytes);
        } else if (schemaless && isKey && own.hasMore()) {
            return textOf(bytes);
        } else if (schemaless && !transformed && (own.hasMore() || own.payload().isContainer())) {
            byte[] lines = own.hasMore() ? bytes : JsonText.firstOnOneLine(bytes);
            return new SchemaAndValue(null, new RecordText(TextReader.Format.NDJSON, lines));
        } else if (own.hasMore()) {
            throw new DataException(HAS_MORE);
        }
        retype(own.leaves());
        undefault(own.schema());
        return ofEnvelopes.toConnectData(topic, JsonMapper.shared().writeValueAsBytes(own.envelope()));
    }

    private static SchemaAndValue textOf(byte[] bytes) {
        return new SchemaAndValue(null, new String(bytes, UTF_8));
    }

    /** The items of an array or map share their schema, so they become text together. */
    private void retype(List<Leaf> leaves) {
        Set<JsonNode> toText = Collections.newSetFromMap(new IdentityHashMap<>());
        // A transform may compute with a value, so there 2.10 stays a number.
        boolean spellingCounts = isKey || !transformed;
        for (Leaf leaf : leaves) {
            if (isLeftOut(leaf) || !(spellingCounts ? leaf.isKept() : leaf.fits())) {
                if (leaf.schema().isObject()) {
                    toText.add(leaf.schema());
                } else {
                    leaf.replace().accept(OwnJson.NODES.stringNode(textOf(leaf)));
                }
            }
        }
        for (Leaf leaf : leaves) {
            if (toText.contains(leaf.schema()) && (leaf.isPresent() || isLeftOut(leaf))) {
                leaf.replace().accept(OwnJson.NODES.stringNode(textOf(leaf)));
            }
        }
        toText.forEach(schema -> ((ObjectNode) schema).put("type", "string").remove("name"));
    }

    /** Whether its sender may have meant either null or the default. */
    private boolean isLeftOut(Leaf leaf) {
        boolean leftOut = leaf.sent().isMissingNode() && leaf.schema().hasNonNull("default");
        if (leftOut && CONTAINERS.contains(leaf.schema().path("type").asString(""))) {
            // A transform would find no fields in the doubt, and a table takes those for nulls.
            throw new DataException("the field " + leaf.field() + " is " + Doubt.TEXT);
        }
        return leftOut;
    }

    /** The number of one of Connect's days or times has a unit of its own, which its text would lack. */
    private static String textOf(Leaf leaf) {
        String text = leaf.text();
        return text == null || leaf.schema().path("name").asString("").startsWith("org.apache.kafka.")
                ? Doubt.TEXT
                : text;
    }

    private static void undefault(JsonNode schema) {
        if (schema instanceof ObjectNode object) {
            if (object.remove("default") != null) {
                object.put("optional", true);
            }
            object.path("fields").forEach(ExactJson::undefault);
            List.of("items", "keys", "values").forEach(part -> undefault(object.path(part)));
        }
    }
}
