package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** An external merge sort of readings by time. Those of one time keep their order, so the earlier line still wins. */
final class TimeSorter implements Closeable {
    /** Takes rows one at a time. The batch is only lent. */
    interface RowSink {
        void add(Batch batch, int row) throws IOException, InterruptedException;
    }

    /** A merge holds a block of each run, so a block is this small a part of the memory. */
    private static final int MAX_RUNS = 512;

    /** Sorted blocks, each after its length, in a part of the file. */
    private record Run(long start, long end) {}

    private final StreamSchema schema;
    private final long memoryBytes;
    private final Path directory;
    private final FileChannel file;
    private final List<Run> runs = new ArrayList<>();
    private Batch held;
    private long heldBytes;
    private int blockRows = Integer.MAX_VALUE;

    TimeSorter(StreamSchema schema, long memoryBytes, Path directory) throws IOException {
        this.schema = schema;
        this.memoryBytes = memoryBytes;
        this.directory = directory;
        file = FileChannel.open(Files.createTempFile(directory, "surety-sort-", ""), READ, WRITE, DELETE_ON_CLOSE);
        held = new Batch(schema);
    }

    void add(Batch batch) throws IOException, InterruptedException {
        for (int row = 0; row < batch.size(); row++) {
            held.add(batch, row);
        }
        heldBytes += batch.heapBytes();
        if (heldBytes >= memoryBytes) {
            spill();
        }
    }

    /** Gives up every row, oldest first. */
    void drainTo(RowSink sink) throws IOException, InterruptedException {
        if (runs.isEmpty()) {
            drainHeldTo(sink);
        } else {
            spill();
            mergeTo(sink);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void drainHeldTo(RowSink sink) throws IOException, InterruptedException {
        long[] timesMs = held.readings.longs(schema.timeColumn());
        int[] order = IntStream.range(0, held.size()).toArray();
        IntArrays.stableSort(order, (one, other) -> Long.compare(timesMs[one], timesMs[other]));
        for (int row : order) {
            sink.add(held, row);
        }
        held = new Batch(schema);
        heldBytes = 0;
    }

    private void spill() throws IOException, InterruptedException {
        if (heldBytes >= memoryBytes) {
            blockRows = Math.clamp(held.size() / MAX_RUNS, 1, blockRows);
        }
        RunWriter sorted = new RunWriter();
        drainHeldTo(sorted);
        runs.add(sorted.finish());
        if (runs.size() == MAX_RUNS) {
            RunWriter merged = new RunWriter();
            mergeTo(merged);
            runs.add(merged.finish());
        }
    }

    private void mergeTo(RowSink sink) throws IOException, InterruptedException {
        PriorityQueue<RunReader> readers = new PriorityQueue<>();
        for (Run run : runs) {
            RunReader reader = new RunReader(run);
            if (reader.advance()) {
                readers.add(reader);
            }
        }
        runs.clear();
        while (!readers.isEmpty()) {
            RunReader oldest = readers.remove();
            RunReader rival = readers.peek();
            boolean more;
            do {
                sink.add(oldest.block, oldest.row);
                more = oldest.advance();
            } while (more && (rival == null || oldest.compareTo(rival) < 0));
            if (more) {
                readers.add(oldest);
            }
        }
    }

    private final class RunWriter implements RowSink {
        private final long start = file.position();
        private Batch block = new Batch(schema);

        RunWriter() throws IOException {}

        @Override
        public void add(Batch batch, int row) throws IOException {
            block.add(batch, row);
            if (block.size() == blockRows) {
                write();
            }
        }

        Run finish() throws IOException {
            if (block.size() > 0) {
                write();
            }
            return new Run(start, file.position());
        }

        private void write() throws IOException {
            byte[] encoded = block.encode();
            ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + encoded.length)
                    .putInt(encoded.length)
                    .put(encoded)
                    .flip();
            try {
                while (bytes.hasRemaining()) {
                    file.write(bytes);
                }
            } catch (IOException e) {
                throw new IOException(
                        "cannot sort in " + directory + " (TMPDIR names another place): " + e.getMessage(), e);
            }
            block = new Batch(schema);
        }
    }

    private final class RunReader implements Comparable<RunReader> {
        private final long end;
        private long position;
        Batch block = new Batch(schema);
        int row = -1;
        private long timeMs;

        RunReader(Run run) {
            position = run.start;
            end = run.end;
        }

        boolean advance() throws IOException {
            if (++row == block.size()) {
                if (position == end) {
                    return false;
                }
                block = new Batch(
                        schema,
                        new ByteReader(read(read(Integer.BYTES).getInt(0)).array()));
                row = 0;
            }
            timeMs = block.timeMs(row);
            return true;
        }

        /** Earlier runs lie earlier in the file. */
        @Override
        public int compareTo(RunReader other) {
            return timeMs != other.timeMs ? Long.compare(timeMs, other.timeMs) : Long.compare(end, other.end);
        }

        private ByteBuffer read(int length) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            while (bytes.hasRemaining()) {
                if (file.read(bytes, position + bytes.position()) < 0) {
                    throw new EOFException("the sort's file in " + directory + " ends too soon");
                }
            }
            position += length;
            return bytes;
        }
    }
}
