package io.surety.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.query.Json;
import io.surety.text.Chunk;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Keeps a token's readings and results to one value of the first key column. */
record OneKey(String key) {
    /** A field that is not listed is left out. The globals and {@code slide_readings} are of the whole fleet. */
    private static final Set<String> SHOWN = Set.of(
            "task",
            "window_end",
            "revision",
            "decided_at",
            "columns",
            "rows",
            "removed",
            "withheld",
            "task_id",
            "from",
            "zone");

    private static final Set<String> SHOWN_OF_QUALITY =
            Set.of("level", "rank_error", "complete", "coverage", "degraded", "delayed", "inputs", "gap", "doubts");

    /** Programs go by these beginnings of a cause. The rest may name other keys. */
    private static final List<String> KINDS_OF_CAUSE = List.of("outage", "backfill");

    /** The leading key columns to read, for those that were asked for. */
    List<String> narrow(List<String> asked) {
        if (!asked.isEmpty() && !asked.getFirst().equals(key)) {
            throw new SuretyException(ErrorCode.FORBIDDEN, "this token is only for the key " + key);
        }
        return asked.isEmpty() ? List.of(key) : asked;
    }

    /** The rows that have its key. */
    int[] rowsIn(ReadingBatch readings) {
        int column = readings.schema().keyColumns().getFirst();
        boolean text = readings.schema().columns().get(column).type().equals(ColumnType.VARCHAR);
        return IntStream.range(0, readings.size())
                .filter(row ->
                        key.equals(text ? readings.strings(column)[row] : Long.toString(readings.longs(column)[row])))
                .toArray();
    }

    /** Others see details as examples, so it names neither key. */
    static String refusalIn(StreamSchema schema) {
        return schema.columns().get(schema.keyColumns().getFirst()).name() + ": the token is for another key";
    }

    Chunk confine(Chunk chunk) {
        ReadingBatch readings = chunk.readings();
        int[] own = rowsIn(readings);
        if (own.length == readings.size()) {
            return chunk;
        }
        String detail = refusalIn(readings.schema());
        List<Verdicts.Run> invalid = new ArrayList<>(chunk.invalid());
        IntStream.range(0, readings.size())
                .filter(reading -> Arrays.binarySearch(own, reading) < 0)
                .map(reading -> chunk.rowOfReading()[reading])
                .forEach(row -> invalid.add(new Verdicts.Run(row, row, Verdict.INVALID, detail)));
        invalid.sort(Comparator.comparingInt(Verdicts.Run::first));
        return new Chunk(
                readings.select(own),
                Arrays.stream(own).map(reading -> chunk.rowOfReading()[reading]).toArray(),
                invalid,
                chunk.lineOfRow(),
                chunk.textOfRow());
    }

    /** Lines of results, whose rows are its own already, without what they say of other keys. */
    static byte[] censor(byte[] lines) {
        ByteArrayOutputStream out = new ByteArrayOutputStream(lines.length);
        try (JsonParser in = Json.MAPPER.createParser(lines)) {
            while (in.nextToken() == JsonToken.START_OBJECT) {
                copyObject(in, lines, SHOWN, out);
                out.write('\n');
            }
        }
        return out.toByteArray();
    }

    /** Values are copied as bytes, so that numbers keep their digits. */
    private static void copyObject(JsonParser in, byte[] source, Set<String> shown, ByteArrayOutputStream out) {
        out.write('{');
        String comma = "";
        for (String field = in.nextName(); field != null; field = in.nextName()) {
            in.nextToken();
            if (!shown.contains(field) && !field.equals("quality") && !field.equals("cause")) {
                in.skipChildren();
                continue;
            }
            out.writeBytes((comma + '"' + field + "\":").getBytes(UTF_8));
            comma = ",";
            if (field.equals("quality")) {
                copyObject(in, source, SHOWN_OF_QUALITY, out);
            } else if (field.equals("cause")) {
                out.writeBytes(('"' + kindOf(in.getString()) + '"').getBytes(UTF_8));
            } else {
                int start = (int) in.currentTokenLocation().getByteOffset();
                in.skipChildren().finishToken();
                out.write(source, start, (int) in.currentLocation().getByteOffset() - start);
            }
        }
        out.write('}');
    }

    static String kindOf(String cause) {
        return KINDS_OF_CAUSE.stream().filter(cause::startsWith).findFirst().orElse(Sight.NOT_SHOWN);
    }
}
