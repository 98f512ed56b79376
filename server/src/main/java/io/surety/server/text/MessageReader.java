package io.surety.server.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads one message for one stream. Each of its JSON objects goes to the first mapping that fits. */
public final class MessageReader {
    /** One mapping's rows, and the place of each among those of the whole message. */
    private record Part(RowBuilder rows, List<Integer> places) {}

    private final StreamSchema schema;
    private final List<MappedMessages> forJson;
    private final @Nullable MappedMessages forCsv;
    private final TextReader.@Nullable Format ownFormat;
    private final String[] topic;
    private final Map<MappedMessages, Part> parts = new LinkedHashMap<>();
    private final BitSet needTime = new BitSet(0);
    private int rows;

    /**
     * @param mappings those whose filter matches the topic, in the stream's order
     * @param ownFormat that which the topic names, for a payload that no mapping takes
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
    public @Nullable MessageRows read(byte[] payload, int maxRows) throws IOException {
        boolean jsonTakesAll =
                forJson.stream().anyMatch(mapping -> !mapping.json().hasConditions());
        List<JsonNode> documents = List.of();
        try {
            documents = forJson.isEmpty() ? documents : MappedJson.parse(payload);
        } catch (SuretyException notJson) {
            if (jsonTakesAll || (forCsv == null && ownFormat == null)) {
                throw notJson;
            }
        }
        documents.forEach(document -> readDocument(document, maxRows));
        if (rows > 0 || jsonTakesAll) {
            return new MessageRows(joinParts(), needTime);
        } else if (forCsv != null) {
            Chunk chunk = forCsv.readCsv(topic, payload, maxRows);
            needTime.set(0, chunk.rows(), forCsv.arrivalTime());
            return new MessageRows(chunk, needTime);
        }
        return ownFormat == null
                ? null
                : new MessageRows(
                        TextReader.ofMessage(ownFormat, payload, schema).read(maxRows), needTime);
    }

    private void readDocument(JsonNode document, int maxRows) {
        for (MappedMessages mapping : forJson) {
            MappedJson json = mapping.json();
            if (!document.isArray() || json.readsWholeArrays()) {
                if (json.fits(document)) {
                    add(mapping, document, maxRows);
                    return;
                }
            } else if (document.valueStream().anyMatch(json::fits)) {
                document.forEach(item -> readItem(item, maxRows));
                return;
            }
        }
    }

    private void readItem(JsonNode item, int maxRows) {
        forJson.stream()
                .filter(mapping ->
                        !mapping.json().readsWholeArrays() && mapping.json().fits(item))
                .findFirst()
                .ifPresent(mapping -> add(mapping, item, maxRows));
    }

    private void add(MappedMessages mapping, JsonNode document, int maxRows) {
        Part part = parts.computeIfAbsent(mapping, _ -> new Part(mapping.newRows(topic), new ArrayList<>()));
        mapping.json().read(document, part.rows, maxRows - rows);
        while (part.places.size() < part.rows.rows()) {
            needTime.set(rows, mapping.arrivalTime());
            part.places.add(rows++);
        }
    }

    private Chunk joinParts() {
        @Nullable ReadingBatch[] source = new ReadingBatch[rows];
        int[] indexInSource = new int[rows];
        List<Verdicts.Run> invalid = new ArrayList<>();
        for (Part part : parts.values()) {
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
