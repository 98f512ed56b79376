package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.text.Decoding;
import io.surety.text.TextReader;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.kafka.connect.sink.SinkRecord;
import tools.jackson.databind.json.JsonMapper;

/** Turns a record with no value into the row that deletes its key from a table, as of the record's timestamp. */
final class Tombstone {

    private Tombstone() {}

    static RecordText rowOf(SinkRecord record, StreamSchema table, Stages stages) {
        if (record.key() == null || record.timestamp() == null) {
            throw refusal("a tombstone needs a key and a timestamp");
        } else if (record.key() instanceof byte[]
                && stages.key().kind() == Parsing.Kind.PLAIN
                && stages.value().kind() == Parsing.Kind.UNKNOWN) {
            // Avro writes 25 as the text 2.
            throw refusal("a tombstone's raw key may be binary, as the values may: set the key.converter that reads it,"
                    + " which is StringConverter for text");
        }
        List<String> names =
                table.keyColumns().stream().map(column -> nameOf(table, column)).toList();
        String key = keyOf(record);
        Map<String, String> row = new LinkedHashMap<>();
        if (key.startsWith("{")) {
            row.putAll(JsonText.fieldsOf(key));
            // Any other field could be taken for a value, and the row would then delete nothing.
            row.keySet().removeIf(field -> names.stream().noneMatch(field.strip()::equalsIgnoreCase));
        } else if (names.size() == 1) {
            row.put(names.getFirst(), key);
        }
        if (row.size() != names.size()) {
            throw refusal("a tombstone's key must have the fields " + String.join(", ", names));
        }

        row.put(
                nameOf(table, table.timeColumn()),
                quoted(Instant.ofEpochMilli(record.timestamp()).toString()));
        if (table.sequenceColumn() >= 0) {
            row.put(nameOf(table, table.sequenceColumn()), Long.toString(Long.MAX_VALUE));
        }
        StringJoiner json = new StringJoiner(",", "{", "}");
        row.forEach((field, value) -> json.add(quoted(field) + ":" + value));
        return new RecordText(TextReader.Format.NDJSON, json.toString().getBytes(UTF_8));
    }

    /**
     * As JSON whose numbers are spelt as they were sent, since a text column keeps the spelling. Text is the key itself,
     * unless it begins as a JSON object or string does.
     */
    private static String keyOf(SinkRecord record) {
        RecordText key = RecordText.of(record.key(), record.keySchema(), TextReader.Format.NDJSON);
        String text = new String(key.bytes(), UTF_8);
        if (record.key() instanceof byte[]
                ? !Arrays.equals(text.getBytes(UTF_8), key.bytes())
                : Decoding.mayHaveLostBytes(text)) {
            throw notText();
        }
        text = text.startsWith("\uFEFF") ? text.substring(1) : text;
        String json = text.strip();
        if (json.startsWith("{") || json.startsWith("\"")) {
            OwnJson parsed = OwnJson.of(json.getBytes(UTF_8), Parsing.PLAIN);
            if (parsed == null || parsed.hasMore()) {
                throw refusal("a tombstone's key is not JSON, though it begins as JSON does");
            }
            return json;
        } else if (text.chars().anyMatch(Character::isISOControl)) {
            throw notText();
        }
        return quoted(text);
    }

    /** A binary key, such as Avro's, would otherwise pass for a text that no row has. */
    private static SuretyException notText() {
        return refusal("a tombstone's key is not text: set the key.converter that reads it");
    }

    private static String quoted(String text) {
        return JsonMapper.shared().writeValueAsString(text);
    }

    private static String nameOf(StreamSchema table, int column) {
        return table.columns().get(column).name();
    }

    private static SuretyException refusal(String reason) {
        return new SuretyException(ErrorCode.BAD_REQUEST, reason);
    }
}
