package io.surety.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.query.manifest.StreamDefinition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one stream's messages. Each JSON object goes to the first mapping that fits, or else to the format that the topic names.
 * It keeps what it has set up for the next message. Not thread-safe.
 */
public final class MessageReader {
    private final StreamSchema schema;
    private final @Nullable LiveHour hour;
    private final DeviceJson json = new DeviceJson();
    private final Map<MappedMessages, Messages> csvReaders = new HashMap<>();
    /** Under null is the one for JSON that no mapping takes. */
    private final Map<@Nullable MappedMessages, RowBuilder> jsonBuilders = new HashMap<>();

    private @Nullable Messages ownReader;

    // Of the message in hand: the mappings that have rows of it, and which has each row.
    private final List<@Nullable MappedMessages> parts = new ArrayList<>();
    private final List<@Nullable MappedMessages> partOfRow = new ArrayList<>();
    private final BitSet needTime = new BitSet(0);

    public MessageReader(StreamSchema schema) {
        this.schema = schema;
        hour = null;
    }

    /** @param clockMs the stream's, by which it places local times that occur twice */
    public MessageReader(StreamDefinition stream, LongSupplier clockMs) {
        schema = stream.schema();
        hour = new LiveHour(stream, clockMs);
    }

    /**
     * Up to so many rows, which the next call overwrites; null if nothing takes the payload.
     *
     * @param mappings those whose filter matches the topic, in the stream's order
     * @param ownFormat that which the topic names, for whatever no mapping takes
     */
    public @Nullable MessageRows read(
            List<MappedMessages> mappings,
            TextReader.@Nullable Format ownFormat,
            String[] topic,
            byte[] sent,
            int maxRows)
            throws IOException {
        parts.clear();
        partOfRow.clear();
        needTime.clear();
        byte[] payload = withoutFinalNuls(sent);
        int forJson = 0;
        boolean jsonTakesAll = false;
        while (forJson < mappings.size() && !mappings.get(forJson).readsCsv()) {
            jsonTakesAll |= !mappings.get(forJson++).json().hasConditions();
        }
        MappedMessages forCsv = forJson < mappings.size() ? mappings.get(forJson) : null;
        // Another reader would pass over the mappings, and could find other values in it.
        boolean ownJson = forCsv == null && ownFormat == TextReader.Format.NDJSON;
        int documents = DeviceJson.MISSING;
        try {
            documents = forJson == 0 ? documents : json.parse(payload);
        } catch (SuretyException notJson) {
            if (jsonTakesAll || ownJson || opensAsJson(payload)) {
                throw notJson;
            }
        }
        for (int index = 0; index < json.size(documents); index++) {
            // On a device's topic the rest are statuses. On the stream's own, everything gets a verdict.
            for (MappedJson.Row row :
                    MappedJson.rowsOf(json, json.child(documents, index), mappings, ownFormat != null)) {
                if (partOfRow.size() < maxRows) {
                    add(row, ownFormat, topic);
                }
            }
        }
        boolean anyMapped = parts.size() > (parts.contains(null) ? 1 : 0);
        if (anyMapped || jsonTakesAll) {
            return new MessageRows(parts.size() == 1 ? chunkOf(parts.getFirst()) : joinParts(), needTime);
        } else if (forCsv != null && !(forJson > 0 && opensAsJson(payload))) {
            Chunk chunk = csvReaders
                    .computeIfAbsent(forCsv, _ -> new Messages(schema, forCsv.options(topic), hour))
                    .read(TextReader.Format.CSV, payload, maxRows, rows -> forCsv.supply(topic, rows));
            needTime.set(0, chunk.rows(), forCsv.arrivalTime());
            return new MessageRows(chunk, needTime);
        } else if (ownFormat == null) {
            return null;
        }
        ownReader = ownReader != null ? ownReader : new Messages(schema, TextOptions.DEFAULTS, hour);
        return new MessageRows(ownReader.read(ownFormat, payload, maxRows), needTime);
    }

    /** A program in C may send its string's final NUL, or the rest of its buffer. Text with NULs inside may be UTF-16. */
    private static byte[] withoutFinalNuls(byte[] payload) {
        int end = payload.length;
        while (end > 0 && payload[end - 1] == 0) {
            end--;
        }
        return end == payload.length || IntStream.range(0, end).anyMatch(at -> payload[at] == 0)
                ? payload
                : Arrays.copyOf(payload, end);
    }

    /** Such a payload may be a damaged reading. Any other, such as `Online`, just fits no condition. */
    private static boolean opensAsJson(byte[] payload) {
        String text = Decoding.message(payload).stripLeading();
        return text.startsWith("{") || text.startsWith("[");
    }

    private void add(MappedJson.Row row, TextReader.@Nullable Format ownFormat, String[] topic) {
        MappedMessages mapping = row.mapping();
        RowBuilder rows = partFor(mapping, topic);
        if (mapping != null) {
            mapping.json().read(json, row, rows);
            needTime.set(partOfRow.size(), mapping.arrivalTime());
        } else {
            rows.begin(partOfRow.size() + 1L);
            if (ownFormat == TextReader.Format.CSV) {
                rows.refuseRow("the row is JSON that fits no mapping, on a topic for CSV", "");
            } else if (json.isObject(row.document())) {
                MappedJson.fillByNames(json, rows, row.document());
            } else {
                rows.refuseRow("the row is not a JSON object", "");
            }
            rows.end();
        }
        partOfRow.add(mapping);
    }

    private RowBuilder partFor(@Nullable MappedMessages mapping, String[] topic) {
        RowBuilder rows = jsonBuilders.get(mapping);
        if (rows == null) {
            rows = new RowBuilder(schema, mapping == null ? TextOptions.DEFAULTS : mapping.options(topic), hour);
            jsonBuilders.put(mapping, rows);
        }
        if (!parts.contains(mapping)) {
            parts.add(mapping);
            rows.restart(new DecimalMarks(TextOptions.DecimalMark.UNSTATED, null, schema));
            if (mapping != null) {
                mapping.supply(topic, rows);
            }
        }
        return rows;
    }

    private Chunk chunkOf(@Nullable MappedMessages part) {
        return Objects.requireNonNull(jsonBuilders.get(part)).takeChunk();
    }

    private Chunk joinParts() {
        int rows = partOfRow.size();
        List<Chunk> chunks = parts.stream().map(this::chunkOf).toList();
        int[] rowsTaken = new int[parts.size()];
        int[] readingsTaken = new int[parts.size()];
        ReadingBatch readings = new ReadingBatch(schema, rows);
        int[] rowOfReading = new int[rows];
        List<Verdicts.Run> invalid = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            int part = parts.indexOf(partOfRow.get(row));
            Chunk chunk = chunks.get(part);
            int ownRow = rowsTaken[part]++;
            int reading = readingsTaken[part];
            if (reading < chunk.readings().size() && chunk.rowOfReading()[reading] == ownRow) {
                rowOfReading[readings.size()] = row;
                readings.addRow(chunk.readings(), readingsTaken[part]++);
            } else {
                Verdicts.Run run = chunk.invalid().get(ownRow - reading);
                invalid.add(new Verdicts.Run(row, row, run.verdict(), run.detail()));
            }
        }
        return new Chunk(
                readings, rowOfReading, invalid, LongStream.rangeClosed(1, rows).toArray(), List.of());
    }
}
