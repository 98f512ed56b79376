package io.surety.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.server.text.TextReader;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.connect.sink.SinkRecord;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Turns a record with no value into the row that deletes its key from a table, as of the record's timestamp. */
final class Tombstone {

    private Tombstone() {}

    static RecordText rowOf(SinkRecord record, StreamSchema table) {
        if (record.key() == null || record.timestamp() == null) {
            throw refusal("a tombstone needs a key and a timestamp");
        } else if (Defaults.mayFillKeyOf(record)) {
            throw refusal("a tombstone's key lacks a value, and its schema's default could name another row");
        }
        List<String> names =
                table.keyColumns().stream().map(column -> nameOf(table, column)).toList();
        ObjectNode row = JsonMapper.shared().createObjectNode();
        JsonNode key = keyOf(record);
        if (!key.isContainer() && names.size() == 1) {
            row.set(names.getFirst(), key);
        }
        // Any other field could be taken for a value, and the row would then delete nothing.
        key.forEachEntry((field, value) -> {
            if (names.stream().anyMatch(field::equalsIgnoreCase)) {
                row.set(field, value);
            }
        });
        if (row.size() != names.size()) {
            throw refusal("a tombstone's key must have the fields " + String.join(", ", names));
        }

        row.put(
                nameOf(table, table.timeColumn()),
                Instant.ofEpochMilli(record.timestamp()).toString());
        if (table.sequenceColumn() >= 0) {
            row.put(nameOf(table, table.sequenceColumn()), Long.MAX_VALUE);
        }
        return new RecordText(TextReader.Format.NDJSON, JsonMapper.shared().writeValueAsBytes(row));
    }

    /** Text is the key itself, unless it begins as a JSON object or string does. */
    private static JsonNode keyOf(SinkRecord record) {
        RecordText key = RecordText.of(record.key(), TextReader.Format.NDJSON, new Defaults(record, Stages.TRUSTED));
        String text = new String(key.bytes(), UTF_8);
        try {
            return text.startsWith("{") || text.startsWith("\"")
                    ? JsonMapper.shared().readTree(text)
                    : plain(text);
        } catch (JacksonException e) {
            throw refusal("a tombstone's key is not JSON: " + e.getOriginalMessage());
        }
    }

    /** A binary key, such as Avro's, would otherwise pass for a text that no row has. */
    private static JsonNode plain(String text) {
        if (text.chars().anyMatch(Character::isISOControl)) {
            throw refusal("a tombstone's key is not text: set the key.converter that reads it");
        }
        return StringNode.valueOf(text);
    }

    private static String nameOf(StreamSchema table, int column) {
        return table.columns().get(column).name();
    }

    private static SuretyException refusal(String reason) {
        return new SuretyException(ErrorCode.BAD_REQUEST, reason);
    }
}
