package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.text.TextReader;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.Struct;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** A record's value as text, whichever converter made it, so that one set of rules reads them all. */
record RecordText(TextReader.Format format, byte[] bytes) {
    /** @param format of a value that is already text */
    static RecordText of(Object value, TextReader.Format format) {
        try {
            return switch (value) {
                case byte[] bytes -> new RecordText(format, bytes);
                case String text -> new RecordText(format, text.getBytes(UTF_8));
                default ->
                    new RecordText(TextReader.Format.NDJSON, JsonMapper.shared().writeValueAsBytes(plain(value)));
            };
        } catch (JacksonException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the value has no JSON form: " + e.getOriginalMessage());
        }
    }

    private static @Nullable Object plain(@Nullable Object value) {
        return switch (value) {
            case Struct struct -> {
                Map<String, @Nullable Object> fields = new LinkedHashMap<>();
                for (Field field : struct.schema().fields()) {
                    // A schema's default would pass for a value that was measured.
                    fields.put(field.name(), plain(struct.getWithoutDefault(field.name())));
                }
                yield fields;
            }
            case Map<?, ?> map -> {
                Map<String, @Nullable Object> entries = new LinkedHashMap<>();
                map.forEach((key, each) -> entries.put(String.valueOf(key), plain(each)));
                yield entries;
            }
            case List<?> list ->
                list.stream().<@Nullable Object>map(RecordText::plain).toList();
            // As a number, it would be read in the stream's time_unit.
            case Date time -> time.toInstant().toString();
            case null, default -> value;
        };
    }
}
