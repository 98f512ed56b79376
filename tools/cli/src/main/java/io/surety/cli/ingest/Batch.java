package io.surety.cli.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.text.Chunk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Readings that know which file and line they came from, and their text if it was kept. */
final class Batch {
    final ReadingBatch readings;
    private final LongArrayList files = new LongArrayList();
    private final LongArrayList lines = new LongArrayList();
    private final List<List<String>> texts = new ArrayList<>();

    Batch(StreamSchema schema) {
        readings = new ReadingBatch(schema, 0);
    }

    /** A chunk's valid rows. */
    Batch(int file, Chunk chunk) {
        readings = chunk.readings();
        for (int reading = 0; reading < readings.size(); reading++) {
            int row = chunk.rowOfReading()[reading];
            files.add(file);
            lines.add(chunk.lineOfRow()[row]);
            if (!chunk.textOfRow().isEmpty()) {
                texts.add(chunk.textOfRow().get(row));
            }
        }
    }

    Batch(StreamSchema schema, ByteReader in) {
        readings = new ReadingBatch(schema, 0);
        readings.resize(in.getCount(Integer.MAX_VALUE));
        for (int column = 0; column < schema.columns().size(); column++) {
            readings.readColumn(in, column);
        }
        for (LongArrayList numbers : List.of(files, lines)) {
            numbers.size(size());
            PackedLongs.read(in, numbers.elements(), 0, size());
        }
        for (int row = in.getCount(size()); row > 0; row--) {
            String[] text = new String[schema.columns().size() + 1];
            for (int column = 0; column < text.length; column++) {
                text[column] = in.getString();
            }
            texts.add(List.of(text));
        }
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter().putVarint(size());
        for (int column = 0; column < readings.schema().columns().size(); column++) {
            readings.writeColumn(out, column);
        }
        PackedLongs.write(out, files.elements(), 0, size());
        PackedLongs.write(out, lines.elements(), 0, size());
        out.putVarint(texts.size());
        texts.forEach(text -> text.forEach(out::putString));
        return out.toBytes();
    }

    void add(Batch from, int row) {
        readings.addRow(from.readings, row);
        files.add(from.files.getLong(row));
        lines.add(from.lines.getLong(row));
        if (!from.texts.isEmpty()) {
            texts.add(from.texts.get(row));
        }
    }

    Batch select(IntPredicate wanted) {
        Batch chosen = new Batch(readings.schema());
        IntStream.range(0, size()).filter(wanted).forEach(row -> chosen.add(this, row));
        return chosen;
    }

    int size() {
        return readings.size();
    }

    long timeMs(int row) {
        return readings.longs(readings.schema().timeColumn())[row];
    }

    int file(int row) {
        return (int) files.getLong(row);
    }

    long line(int row) {
        return lines.getLong(row);
    }

    List<String> text(int row) {
        return texts.get(row);
    }

    /** About how much of the heap it holds. */
    long heapBytes() {
        int columns = readings.schema().columns().size();
        long bytes = (long) size() * (columns + 2) * Long.BYTES;
        for (int column = 0; column < columns; column++) {
            String[] keys = readings.strings(column);
            for (int row = 0; row < Math.min(size(), keys.length); row++) {
                bytes += heapBytes(keys[row]);
            }
        }
        return bytes
                + texts.stream()
                        .flatMap(List::stream)
                        .mapToLong(Batch::heapBytes)
                        .sum();
    }

    private static long heapBytes(String text) {
        return 48 + 2L * text.length();
    }
}
