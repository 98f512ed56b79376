package io.surety.kafka;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.ConnectSchema;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** Copies a converted value with no default for anything optional, so that no transform can put one for a null. */
final class Undefaulted {
    private boolean anyNullHadDefault;

    private Undefaulted() {}

    /** Null if it has no null that a default could fill. */
    static @Nullable SchemaAndValue of(SchemaAndValue given) {
        if (given.schema() == null) {
            return null;
        }
        Undefaulted copier = new Undefaulted();
        Schema schema = copyOf(given.schema());
        Object value = copier.copyOf(given.value(), given.schema(), schema);
        return copier.anyNullHadDefault ? new SchemaAndValue(schema, value) : null;
    }

    private static Schema copyOf(Schema old) {
        Schema.Type type = old.type();
        return new ConnectSchema(
                type,
                old.isOptional(),
                old.isOptional() ? null : old.defaultValue(),
                old.name(),
                old.version(),
                old.doc(),
                old.parameters(),
                type == Schema.Type.STRUCT ? fieldsOf(old) : null,
                type == Schema.Type.MAP ? old.keySchema() : null,
                type == Schema.Type.MAP || type == Schema.Type.ARRAY ? copyOf(old.valueSchema()) : null);
    }

    private static List<Field> fieldsOf(Schema old) {
        return old.fields().stream()
                .map(field -> new Field(field.name(), field.index(), copyOf(field.schema())))
                .toList();
    }

    private @Nullable Object copyOf(@Nullable Object value, Schema old, Schema schema) {
        anyNullHadDefault |= value == null && old.defaultValue() != null;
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
