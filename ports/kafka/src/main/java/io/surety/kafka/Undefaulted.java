package io.surety.kafka;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** Copies a converted value with no default for anything optional, so that no transform can put one for a null. */
final class Undefaulted {
    private static final int MAX_DEPTH = 64;

    private final Set<String> sentAsDefault = new HashSet<>();
    private final Set<String> sentAsNull = new HashSet<>();
    private boolean seen;
    private boolean anyNullHadDefault;

    /** Null if it has no null that a default could fill. */
    @Nullable
    SchemaAndValue of(SchemaAndValue given) {
        note(given.value(), given.schema());
        seen = true;
        if (!anyNullHadDefault) {
            return null;
        }
        Schema schema = copyOf(given.schema(), 0);
        return new SchemaAndValue(schema, copyOf(given.value(), given.schema(), schema));
    }

    /** Whether the value alone, if it was given one, shows that a field of this name was sent with its default. */
    boolean showsSent(String field) {
        return seen && (!anyNullHadDefault || (sentAsDefault.contains(field) && !sentAsNull.contains(field)));
    }

    private void note(@Nullable Object value, @Nullable Schema schema) {
        if (schema == null) {
            return;
        }
        switch (value) {
            case null -> anyNullHadDefault |= schema.defaultValue() != null;
            case Struct struct -> {
                for (Field field : schema.fields()) {
                    Object sent = struct.getWithoutDefault(field.name());
                    if (sent == null) {
                        sentAsNull.add(field.name());
                    } else if (sent.equals(field.schema().defaultValue())) {
                        sentAsDefault.add(field.name());
                    }
                    note(sent, field.schema());
                }
            }
            case Map<?, ?> map -> map.values().forEach(each -> note(each, schema.valueSchema()));
            case List<?> list -> list.forEach(each -> note(each, schema.valueSchema()));
            default -> {}
        }
    }

    private static Schema copyOf(Schema old, int depth) {
        if (depth > MAX_DEPTH) {
            throw new IllegalArgumentException("the schema may contain itself");
        }
        Schema.Type type = old.type();
        return new ConnectSchema(
                type,
                old.isOptional(),
                old.isOptional() ? null : old.defaultValue(),
                old.name(),
                old.version(),
                old.doc(),
                old.parameters(),
                type == Schema.Type.STRUCT ? fieldsOf(old, depth + 1) : null,
                type == Schema.Type.MAP ? old.keySchema() : null,
                type == Schema.Type.MAP || type == Schema.Type.ARRAY ? copyOf(old.valueSchema(), depth + 1) : null);
    }

    private static List<Field> fieldsOf(Schema old, int depth) {
        return old.fields().stream()
                .map(field -> new Field(field.name(), field.index(), copyOf(field.schema(), depth)))
                .toList();
    }

    private static @Nullable Object copyOf(@Nullable Object value, Schema old, Schema schema) {
        return switch (value) {
            case null -> schema.defaultValue();
            case Struct struct -> {
                Struct copy = new Struct(schema);
                for (Field field : schema.fields()) {
                    String name = field.name();
                    copy.put(
                            field,
                            copyOf(
                                    struct.getWithoutDefault(name),
                                    old.field(name).schema(),
                                    field.schema()));
                }
                yield copy;
            }
            case Map<?, ?> map -> {
                Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
                map.forEach((key, each) -> copy.put(key, copyOf(each, old.valueSchema(), schema.valueSchema())));
                yield copy;
            }
            case List<?> list -> {
                List<@Nullable Object> copy = new ArrayList<>();
                list.forEach(each -> copy.add(copyOf(each, old.valueSchema(), schema.valueSchema())));
                yield copy;
            }
            default -> value;
        };
    }
}
