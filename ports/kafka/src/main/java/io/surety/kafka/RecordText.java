package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.text.TextReader;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A record's value as text, whichever converter made it, so that one set of rules reads them all. */
record RecordText(TextReader.Format format, byte[] bytes) {
    /**
     * What a connector's settings say of its values.
     *
     * @param format of those that are already text
     */
    record Form(TextReader.Format format, Stages stages) {}

    /** The text that a value gives way to, such as a {@link Doubt}, or null if it stays. */
    interface StandIns {
        StandIns NONE = (_, _, _) -> null;

        @Nullable
        String of(String field, @Nullable Object value, @Nullable Schema schema);
    }

    static RecordText of(Object value, @Nullable Schema schema, TextReader.Format format) {
        return of(value, schema, format, StandIns.NONE);
    }

    static RecordText of(Object value, @Nullable Schema schema, TextReader.Format format, StandIns standIns) {
        try {
            return switch (value) {
                case RecordText own -> own;
                case byte[] bytes -> new RecordText(format, bytes);
                case String text -> new RecordText(format, text.getBytes(UTF_8));
                default ->
                    new RecordText(
                            TextReader.Format.NDJSON,
                            JsonMapper.shared().writeValueAsBytes(plain("", value, schema, standIns)));
            };
        } catch (JacksonException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the value has no JSON form: " + e.getOriginalMessage());
        }
    }

    private static @Nullable Schema schemaOfItems(@Nullable Schema container) {
        return container == null ? null : container.valueSchema();
    }

    /** As maps, lists and scalars. A null stays one, since a schema's default would pass for a value that was measured. */
    static @Nullable Object plain(String name, @Nullable Object value, @Nullable Schema schema, StandIns standIns) {
        String standIn = standIns.of(name, value, schema);
        if (standIn != null) {
            return standIn;
        }
        return switch (value) {
            case Struct struct -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                for (Field field : struct.schema().fields()) {
                    Object given = struct.getWithoutDefault(field.name());
                    fields.put(field.name(), plain(field.name(), given, field.schema(), standIns));
                }
                yield fields;
            }
            case Map<?, ?> map -> {
                Map<String, @Nullable Object> entries = new LinkedHashMap<>();
                map.forEach((key, each) -> entries.put(
                        String.valueOf(key), plain(String.valueOf(key), each, schemaOfItems(schema), standIns)));
                yield entries;
            }
            case List<?> list -> {
                List<@Nullable Object> items = new ArrayList<>();
                list.forEach(each -> items.add(plain(name, each, schemaOfItems(schema), standIns)));
                yield items;
            }
            // Connect holds a day as its midnight in UTC, but it begins in the stream's zone.
            case Date day
            when schema != null && org.apache.kafka.connect.data.Date.LOGICAL_NAME.equals(schema.name()) ->
                LocalDate.ofInstant(day.toInstant(), ZoneOffset.UTC).toString();
            // As a number, it would be read in the stream's time_unit.
            case Date time -> time.toInstant().toString();
            case null, default -> value;
        };
    }
}
