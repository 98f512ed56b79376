package io.surety.kafka;

import io.surety.protocol.StreamSchema;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * Tells whether a value that may be its schema's default was sent. JsonConverter and Connect's transforms put the default
 * for a null unless told not to. So the record's own JSON decides.
 */
final class Defaults {
    private final SinkRecord record;
    private final Stages stages;
    private final Rerun rerun;
    private @Nullable JsonPointer unsent;
    private boolean parsed;
    private boolean reran;
    private @Nullable OwnJson own;
    private boolean lacksNothing;
    /** What the transforms make of it if its schema has none. */
    private @Nullable OwnJson withoutDefaults;

    /** The names of its own fields that need their default, and of those that have a value. */
    private final Set<String> defaulted = new HashSet<>();

    private final Set<String> valued = new HashSet<>();
    private final Undefaulted undefaulted = new Undefaulted();
    private final Set<String> inDoubt = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    Defaults(SinkRecord record, Stages stages) {
        this(record, stages, Rerun.NONE);
    }

    Defaults(SinkRecord record, Stages stages, Rerun rerun) {
        this.rerun = rerun;
        this.record = record;
        this.stages = stages;
    }

    /** Whether a default may stand for a null in its key. */
    static boolean mayFillKeyOf(SinkRecord record, Stages stages) {
        byte[] bytes = Originals.keyOf(record);
        OwnJson own = OwnJson.of(bytes, stages.key().parsing());
        return own != null
                ? own.needsDefault()
                : bytes != null && !stages.keepKeyNulls() && mayBeFilled(record.keySchema(), record.key());
    }

    private static boolean mayBeFilled(@Nullable Schema schema, @Nullable Object value) {
        return value instanceof Struct struct
                ? struct.schema().fields().stream()
                        .anyMatch(field -> mayBeFilled(field.schema(), struct.getWithoutDefault(field.name())))
                : schema != null && schema.isOptional() && value != null && value.equals(schema.defaultValue());
    }

    /** Whether a field's value must be taken for a null. */
    boolean mayBeFilledIn(Object value, @Nullable Schema schema, Supplier<JsonPointer> field) {
        if (schema != null && value.equals(schema.defaultValue())) {
            return !wasSent(field.get(), schema.isOptional());
        }
        // A transform may have changed the default, or taken it out of the schema.
        return stages.value().transformed()
                && stages.value().parsing().mayHaveSchema()
                && hadOnlyDefault(field)
                && !wasSent(field.get(), true);
    }

    /** Whether the record's JSON has a default under the field's name, or an earlier name of it, and no value. */
    private boolean hadOnlyDefault(Supplier<JsonPointer> field) {
        parse();
        if (defaulted.isEmpty()) {
            return false;
        }
        Set<String> names = stages.sourcesOf(field.get().last().getMatchingProperty());
        return defaulted.stream().anyMatch(names::contains) && valued.stream().noneMatch(names::contains);
    }

    private void parse() {
        if (!parsed) {
            parsed = true;
            own = OwnJson.of(Originals.valueOf(record), stages.value().parsing());
            if (own != null && own.hasSchema()) {
                own.defaulted().forEach(place -> defaulted.add(place.field()));
                own.values().stream()
                        .filter(value -> OwnJson.isPresent(value.sent()))
                        .forEach(value -> valued.add(value.place().field()));
                // A transform may have moved or renamed a field, which matters only if some default was put in.
                lacksNothing = defaulted.isEmpty();
            }
        }
    }

    private boolean wasSent(JsonPointer field, boolean optional) {
        byte[] bytes = Originals.valueOf(record);
        if (bytes == null || (stages.keepNulls() && !(stages.foreign() && optional && rerun.isPossible()))) {
            return true;
        }
        parse();
        if (stages.keepNulls()) {
            if (!reran && !lacksNothing) {
                reran = true;
                // Another maker's transform may ignore the setting.
                withoutDefaults = new Trial(record, rerun).resultOf(bytes, undefaulted::of);
            }
            JsonNode again = withoutDefaults == null
                    ? MissingNode.getInstance()
                    : withoutDefaults.payload().at(field);
            return noted(
                    field,
                    again,
                    lacksNothing
                            || OwnJson.isPresent(again)
                            || (again.isMissingNode()
                                    && undefaulted.showsSent(field.last().getMatchingProperty())));
        }
        JsonNode there = own == null || stages.mayHaveMoved(field)
                ? MissingNode.getInstance()
                : own.payload().at(field);
        // Binary data shows nothing, but it has no null where its schema allows none.
        return noted(field, there, lacksNothing || OwnJson.isPresent(there) || (own == null && !optional));
    }

    /** @param there what the record shows of the field */
    private boolean noted(JsonPointer field, JsonNode there, boolean sent) {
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
                && (schema.ofTable() ? schema.columns() : schema.nullable())
                        .stream().anyMatch(column -> inDoubt.contains(column.name()));
    }

    /** To follow a refusal's detail. Empty unless some value was taken for a null. */
    String remark() {
        if (unsent != null && stages.keepNulls()) {
            return "; a transform may have put a schema's default for a null at " + unsent
                    + (withoutDefaults == null ? ", and " + Rerun.FAILURE + ": use a schema with no defaults" : "");
        }
        return unsent == null
                ? ""
                : "; the record shows no value at " + unsent + ", and a schema's default does not count. If the record"
                        + " is binary, or a transform moved it there, set " + Stages.NULLS_SETTING
                        + "=false for the converter and each transform, or " + Stages.AVRO_NULLS_SETTING
                        + "=true for Avro's."
                        + " Flatten has no such setting, and needs a schema with no defaults";
    }
}
