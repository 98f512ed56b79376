package io.surety.kafka;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * For another maker's converter, whose result counts. It may itself have put a default for a null, or cast a number, so a
 * value that looks so is in doubt. That refuses the record if the value is a column's, or if a transform might make it one.
 */
final class OtherFormat implements ExactConverter.Mending {
    private final Parsing parsing;
    private final boolean isKey;
    private final boolean transformed;
    private final Undefaulted undefaulted = new Undefaulted();

    OtherFormat(Parsing parsing, boolean isKey, boolean transformed) {
        this.isKey = isKey;
        this.parsing = parsing;
        this.transformed = transformed;
    }

    @Override
    public SchemaAndValue of(String topic, byte[] bytes, Supplier<SchemaAndValue> converted) {
        SchemaAndValue made = converted.get();
        Object value = made.value();
        boolean parsed = !(value == null || value instanceof String || value instanceof byte[]);
        OwnJson own = parsed ? OwnJson.of(bytes, parsing) : null;
        if (own != null
                && own.hasMore()
                && (value instanceof Map
                        || value instanceof Struct
                        || own.payload().isArray())) {
            throw new DataException(ExactJson.HAS_MORE);
        }
        Casts casts = new Casts(own == null ? List.of() : own.leaves(), isKey);
        Object plain = RecordText.plain("", value, made.schema(), (field, each, schema) -> {
            boolean doubt = casts.mayHaveMade(field, each) || mayBeFilledIn(each, schema, own != null);
            if (doubt && transformed) {
                throw new DataException("the field %.60s is %s".formatted(field, Doubt.TEXT));
            }
            return doubt ? Doubt.TEXT : null;
        });
        return transformed ? undefaulted.of(made) : new SchemaAndValue(null, plain);
    }

    /** Binary data has no null where its schema allows none. */
    private boolean mayBeFilledIn(@Nullable Object value, @Nullable Schema schema, boolean ofJson) {
        return !parsing.keepsNulls()
                && value != null
                && schema != null
                && (ofJson || schema.isOptional())
                && Objects.deepEquals(value, schema.defaultValue());
    }

    /** The values of a record's JSON that JsonConverter would cast. */
    private static final class Casts {
        private final Set<String> fields = new HashSet<>();
        private final Set<String> sent = new HashSet<>();
        private final Set<String> made = new HashSet<>();

        Casts(List<Leaf> leaves, boolean spellingCounts) {
            for (Leaf leaf : leaves) {
                if (!(spellingCounts ? leaf.isKept() : leaf.fits())) {
                    fields.add(leaf.field());
                    sent.add(leaf.field() + "=" + leaf.text());
                    if (leaf.made() instanceof Number number) {
                        made.add(number.toString());
                    }
                }
            }
        }

        /** Whether a value has the name of one without its digits, or has its cast form. */
        boolean mayHaveMade(String field, @Nullable Object value) {
            if (fields.isEmpty() || value instanceof Map || value instanceof Struct || value instanceof List) {
                return false;
            }
            String text = String.valueOf(value);
            return !sent.contains(field + "=" + text)
                    && (fields.contains(field) || (value instanceof Number && made.contains(text)));
        }
    }
}
