package io.surety.server.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one message for one stream. Each of its JSON objects goes to the first mapping that fits, or else to the format that the topic names. */
public final class MessageReader {
    /** The rows that are read in one way, and the place of each among those of the whole message. */
    private record Part(RowBuilder rows, List<Integer> places) {}

    private final DeviceJson json = new DeviceJson();
    private final StreamSchema schema;
    private final List<MappedMessages> forJson;
    private final @Nullable MappedMessages forCsv;
    private final TextReader.@Nullable Format ownFormat;
    private final String[] topic;
    private final Map<MappedMessages, Part> parts = new LinkedHashMap<>();
    private @Nullable Part unmapped;
    private final BitSet needTime = new BitSet(0);
    private int rows;

    /**
     * @param mappings those whose filter matches the topic, in the stream's order
     * @param ownFormat that which the topic names, for whatever no mapping takes
     */
    public MessageReader(
            StreamSchema schema, List<MappedMessages> mappings, TextReader.@Nullable Format ownFormat, String[] topic) {
        this.schema = schema;
        this.forJson =
                mappings.stream().takeWhile(mapping -> !mapping.readsCsv()).toList();
        this.forCsv = forJson.size() < mappings.size() ? mappings.get(forJson.size()) : null;
        this.ownFormat = ownFormat;
        this.topic = topic;
    }

    /** Up to so many rows; null if nothing takes the payload. It may be called once. */
    public @Nullable MessageRows read(byte[] sent, int maxRows) throws IOException {
        byte[] payload = withoutFinalNuls(sent);
        boolean jsonTakesAll =
                forJson.stream().anyMatch(mapping -> !mapping.json().hasConditions());
        // Another reader would pass over the mappings, and could find other values in it.
        boolean meantAsJson = !forJson.isEmpty()
                && (opensAsJson(payload) || (forCsv == null && ownFormat == TextReader.Format.NDJSON));
        int documents = DeviceJson.MISSING;
        try {
            documents = forJson.isEmpty() ? documents : json.parse(payload, 0, payload.length);
        } catch (SuretyException notJson) {
            if (jsonTakesAll || meantAsJson) {
                throw notJson;
            }
        }
        for (int index = 0; index < json.size(documents); index++) {
            readDocument(json.child(documents, index), maxRows);
        }
        if (!parts.isEmpty() || jsonTakesAll) {
            return new MessageRows(joinParts(), needTime);
        } else if (forCsv != null && !meantAsJson) {
            Chunk chunk = forCsv.readCsv(topic, payload, maxRows);
            needTime.set(0, chunk.rows(), forCsv.arrivalTime());
            return new MessageRows(chunk, needTime);
        }
        return ownFormat == null
                ? null
                : new MessageRows(
                        TextReader.ofMessage(ownFormat, payload, schema).read(maxRows), needTime);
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

    private void readDocument(int document, int maxRows) {
        // On a device's topic the rest are statuses. On the stream's own, everything gets a verdict.
        List<MappedJson.Row> found = MappedJson.rowsOf(json, document, forJson, ownFormat != null);
        for (MappedJson.Row row : found.subList(0, Math.min(found.size(), maxRows - rows))) {
            MappedMessages mapping = row.mapping();
            if (mapping == null) {
                addUnmapped(row.document());
            } else {
                add(mapping, row);
            }
        }
    }

    private void add(MappedMessages mapping, MappedJson.Row row) {
        Part part = parts.computeIfAbsent(mapping, _ -> new Part(mapping.newRows(topic), new ArrayList<>()));
        mapping.json().read(json, row, part.rows);
        needTime.set(rows, mapping.arrivalTime());
        part.places.add(rows++);
    }

    private void addUnmapped(int item) {
        if (unmapped == null) {
            unmapped = new Part(new RowBuilder(schema, TextOptions.DEFAULTS, 0), new ArrayList<>());
        }
        unmapped.places.add(rows++);
        unmapped.rows.begin(rows);
        if (ownFormat == TextReader.Format.CSV) {
            unmapped.rows.refuseRow("the row is JSON that fits no mapping, on a topic for CSV", "");
        } else if (json.isObject(item)) {
            MappedJson.fillByNames(json, unmapped.rows, item);
        } else {
            unmapped.rows.refuseRow("the row is not a JSON object", "");
        }
        unmapped.rows.end();
    }

    private Chunk joinParts() {
        @Nullable ReadingBatch[] source = new ReadingBatch[rows];
        int[] indexInSource = new int[rows];
        List<Verdicts.Run> invalid = new ArrayList<>();
        for (Part part : Stream.concat(parts.values().stream(), Stream.ofNullable(unmapped))
                .toList()) {
            Chunk chunk = part.rows.takeChunk();
            for (int reading = 0; reading < chunk.readings().size(); reading++) {
                int row = part.places.get(chunk.rowOfReading()[reading]);
                source[row] = chunk.readings();
                indexInSource[row] = reading;
            }
            for (Verdicts.Run run : chunk.invalid()) {
                int row = part.places.get(run.first());
                invalid.add(new Verdicts.Run(row, row, run.verdict(), run.detail()));
            }
        }
        ReadingBatch readings = new ReadingBatch(schema, rows);
        int[] rowOfReading = new int[rows];
        for (int row = 0; row < rows; row++) {
            ReadingBatch from = source[row];
            if (from != null) {
                rowOfReading[readings.size()] = row;
                readings.addRow(from, indexInSource[row]);
            }
        }
        return new Chunk(
                readings, rowOfReading, invalid, LongStream.rangeClosed(1, rows).toArray(), List.of());
    }
}
