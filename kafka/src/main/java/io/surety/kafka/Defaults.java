package io.surety.kafka;

import io.surety.protocol.StreamSchema;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Tells whether a value that equals its schema's default was sent. JsonConverter and Connect's transforms put the default
 * for a null unless told not to, and a task cannot see its worker's settings. So the record's own JSON decides.
 */
final class Defaults {
    private final SinkRecord record;
    private final Stages stages;
    private @Nullable JsonPointer unsent;
    private @Nullable JsonNode original;
    private boolean lacksNothing;
    private final Set<String> inDoubt = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    Defaults(SinkRecord record, Stages stages) {
        this.record = record;
        this.stages = stages;
    }

    /** Whether its own JSON has a null in the key where the schema has a default. */
    static boolean mayFillKeyOf(SinkRecord record) {
        JsonNode key = parse(Originals.keyOf(record));
        return needsDefault(key.path("schema"), key.path("payload"));
    }

    /** For a field whose value equals its default. */
    boolean wasSent(JsonPointer field) {
        if (stages.keepNulls()) {
            return true;
        }
        if (original == null) {
            JsonNode whole = parse(Originals.valueOf(record));
            boolean hasSchema = whole.has("schema") && whole.has("payload");
            original = hasSchema ? whole.path("payload") : whole;
            // A transform may have moved or renamed the field, which matters only if some default was put in.
            lacksNothing = !whole.isContainer() || (hasSchema && !needsDefault(whole.path("schema"), original));
        }
        JsonNode there = stages.mayHaveMoved(field) ? MissingNode.getInstance() : original.at(field);
        boolean sent = lacksNothing || isPresent(there);
        if (!sent) {
            unsent = field;
            if (there.isMissingNode()) {
                inDoubt.add(field.last().getMatchingProperty().strip());
            }
        }
        return sent;
    }

    /** Whether a value would be saved as a null that the record does not show, as it would not if a transform had moved it. */
    boolean inDoubt(StreamSchema schema) {
        return !inDoubt.isEmpty()
                && (schema.ofTable() || schema.nullable().stream().anyMatch(column -> inDoubt.contains(column.name())));
    }

    /** To follow a refusal's detail. Empty unless some value was taken for a null. */
    String remark() {
        return unsent == null
                ? ""
                : "; the record has no value at " + unsent + ", and a schema's default does not count. If a"
                        + " transform moved it there, set " + Stages.NULLS_SETTING
                        + "=false for the converter and each transform."
                        + " Flatten has no such setting, and needs a schema with no defaults";
    }

    private static JsonNode parse(byte @Nullable [] bytes) {
        try {
            return bytes == null
                    ? MissingNode.getInstance()
                    : JsonMapper.shared().readTree(bytes);
        } catch (JacksonException _) {
            // Only its converter can read it.
            return MissingNode.getInstance();
        }
    }

    /** The schema is in JsonConverter's form. */
    private static boolean needsDefault(JsonNode schema, JsonNode value) {
        if (!isPresent(value)) {
            return schema.hasNonNull("default");
        }
        JsonNode each = schema.has("items") ? schema.path("items") : schema.path("values");
        return each.isObject()
                ? value.valueStream().anyMatch(item -> needsDefault(each, item))
                : schema.path("fields")
                        .valueStream()
                        .anyMatch(field -> needsDefault(
                                field, value.path(field.path("field").asString())));
    }

    private static boolean isPresent(JsonNode value) {
        return !value.isNull() && !value.isMissingNode();
    }
}
