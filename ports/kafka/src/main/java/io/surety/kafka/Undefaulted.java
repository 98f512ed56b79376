package io.surety.kafka;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;

/** Copies converted values with no default in their schemas, so that no transform can put one for a null. */
final class Undefaulted {
    private static final int MAX_SCHEMAS = 10_000;

    /** A copy that is under way is here as its builder, since a schema may contain itself. */
    private final IdentityHashMap<Schema, Schema> copies = new IdentityHashMap<>();

    SchemaAndValue of(SchemaAndValue given) {
        if (given.schema() == null) {
            return given;
        } else if (copies.size() > MAX_SCHEMAS) {
            copies.clear();
        }
        Schema schema = copyOf(given.schema());
        return new SchemaAndValue(schema, copyOf(given.value(), schema));
    }

    private Schema copyOf(Schema old) {
        Schema known = copies.get(old);
        if (known != null) {
            return known;
        }
        SchemaBuilder copy = switch (old.type()) {
            case ARRAY -> SchemaBuilder.array(copyOf(old.valueSchema()));
            case MAP -> SchemaBuilder.map(old.keySchema(), copyOf(old.valueSchema()));
            default -> SchemaBuilder.type(old.type());
        };
        copy.name(old.name()).version(old.version()).doc(old.doc());
        if (old.parameters() != null) {
            copy.parameters(old.parameters());
        }
        if (old.isOptional() || old.defaultValue() != null) {
            copy.optional();
        }
        copies.put(old, copy);
        if (old.type() == Schema.Type.STRUCT) {
            old.fields().forEach(field -> copy.field(field.name(), copyOf(field.schema())));
        }
        Schema built = copy.build();
        copies.put(old, built);
        return built;
    }

    private static @Nullable Object copyOf(@Nullable Object value, Schema schema) {
        return switch (value) {
            case Struct struct -> {
                Struct copy = new Struct(schema);
                for (Field field : schema.fields()) {
                    copy.put(field, copyOf(struct.getWithoutDefault(field.name()), field.schema()));
                }
                yield copy;
            }
            case Map<?, ?> map -> {
                Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
                map.forEach((key, each) -> copy.put(key, copyOf(each, schema.valueSchema())));
                yield copy;
            }
            case List<?> list -> {
                List<@Nullable Object> copy = new ArrayList<>();
                list.forEach(each -> copy.add(copyOf(each, schema.valueSchema())));
                yield copy;
            }
            case null, default -> value;
        };
    }
}
