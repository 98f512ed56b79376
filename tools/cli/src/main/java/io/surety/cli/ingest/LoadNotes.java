package io.surety.cli.ingest;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.surety.api.ClockMove;
import io.surety.api.ClockState;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;

/**
 * Writes what one replay has saved, for {@link EarlierLoads} to read. A stream recognizes a reading only for its {@code
 * remember}, which a replay passes in moments. Losing the file loses no data.
 *
 * <p>It holds a {@link NotesHead}, then each batch's first and last time, a count, and so many {@link #digest}s, in order of
 * time. Each call of the clock has the cluster record the file's length as the load's position.
 */
final class LoadNotes implements Closeable {
    static final String SUFFIX = ".v3";
    static final int BATCH_HEAD_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** The lowest bit of a digest, which is set if the row was a conflict. */
    static final long CONFLICT = 1;

    /** From one time to another, both included. */
    record Period(long firstMs, long lastMs) {
        static final Period NONE = new Period(Long.MAX_VALUE, Long.MIN_VALUE);

        boolean contains(long timeMs) {
            return firstMs <= timeMs && timeMs <= lastMs;
        }

        Period spanning(Period other) {
            return new Period(Math.min(firstMs, other.firstMs), Math.max(lastMs, other.lastMs));
        }
    }

    /** A call of the clock, which returns once the cluster has answered. */
    interface Call {
        void make(ClockMove.Progress load) throws InterruptedException;
    }

    private final Path directory;
    private final Consumer<String> warnings;
    private final CRC32C batches = new CRC32C();
    private final LastRows lastRows;
    private NotesHead head;
    private @Nullable FileChannel file;
    private long endBytes;
    private boolean broken;

    LoadNotes(Path directory, ClockState clock, Consumer<String> warnings) {
        this.directory = directory;
        this.warnings = warnings;
        head = new NotesHead(new SecureRandom().nextLong() >>> 1, clock.nowMs(), 0, Period.NONE, clock.loads());
        endBytes = head.bytes();
        lastRows = new LastRows(directory, head.id());
    }

    /** Of a row's values alone, so that it is found whatever file or batch it comes in. */
    static long digest(Batch batch, int row) {
        long hash = 0;
        for (int column = 0; column < batch.readings.schema().columns().size(); column++) {
            if (column < batch.readings.schema().requiredColumns()) {
                hash = mixField(hash, batch.readings, row, column);
            } else if (!batch.readings.isNull(row, column)) {
                // A null leaves it as it was before the column was appended.
                hash = mix(mix(hash, column), batch.readings.longs(column)[row]);
            }
        }
        return hash & ~CONFLICT;
    }

    static long keyDigest(ReadingBatch readings, int row) {
        long hash = 0;
        for (int column : readings.schema().keyColumns()) {
            hash = mixField(hash, readings, row, column);
        }
        return hash;
    }

    private static long mixField(long before, ReadingBatch readings, int row, int column) {
        String[] texts = readings.strings(column);
        if (texts.length == 0) {
            return mix(before, readings.longs(column)[row]);
        }
        long hash = mix(before, texts[row].length());
        for (int index = 0; index < texts[row].length(); index++) {
            hash = mix(hash, texts[row].charAt(index));
        }
        return hash;
    }

    private static long mix(long hash, long value) {
        return HashCommon.murmurHash3((hash ^ value) + 0x9E37_79B9_7F4A_7C15L);
    }

    /** Call it before the batch is sent. */
    void sending(Batch batch) {
        setHead(head.with(
                head.confirmed(),
                head.unanswered().spanning(new Period(batch.timeMs(0), batch.timeMs(batch.size() - 1)))));
    }

    void add(Batch batch, Verdicts verdicts) {
        ByteBuffer out = ByteBuffer.allocate(BATCH_HEAD_BYTES + Long.BYTES * batch.size())
                .putLong(batch.timeMs(0))
                .putLong(batch.timeMs(batch.size() - 1))
                .putInt(0);
        for (int row = 0; row < batch.size(); row++) {
            Verdict verdict = verdicts.of(row);
            if (verdict == Verdict.CONFLICT || !verdict.refused()) {
                out.putLong(digest(batch, row) | (verdict.refused() ? CONFLICT : 0));
            }
        }
        int rows = (out.position() - BATCH_HEAD_BYTES) / Long.BYTES;
        if (rows > 0) {
            writeHead();
            write(out.putInt(2 * Long.BYTES, rows), endBytes);
            endBytes += out.limit();
            batches.update(out.rewind());
            keep(() -> lastRows.add(
                    verdicts.refused() == 0
                            ? batch
                            : batch.select(row -> !verdicts.of(row).refused())));
        }
    }

    /** Whether the cluster knows of this load. */
    boolean isRecorded() {
        return head.confirmed() > 0;
    }

    /** Has a call record the load's position. Every batch must have been added. */
    void record(Call call) throws InterruptedException {
        head = head.with(head.confirmed(), Period.NONE);
        writeHead();
        call.make(new ClockMove.Progress(head.id(), endBytes));
        setHead(head.with(endBytes, Period.NONE));
        keep(lastRows::clear);
    }

    private void setHead(NotesHead next) {
        if (!next.equals(head)) {
            head = next;
            writeHead();
        }
    }

    /** It vouches for the batches so far. The rows of a later one are still among its unanswered ones. */
    private void writeHead() {
        write(head.encode(endBytes, batches), 0);
    }

    private void write(ByteBuffer bytes, long position) {
        bytes.flip();
        keep(() -> {
            while (bytes.hasRemaining()) {
                if (file == null) {
                    Files.createDirectories(directory);
                    file = FileChannel.open(directory.resolve(head.id() + SUFFIX), CREATE_NEW, WRITE);
                }
                file.write(bytes, position + bytes.position());
            }
        });
    }

    /** A load goes on without its notes. */
    private void keep(IORunnable write) {
        try {
            if (!broken) {
                write.run();
            }
        } catch (IOException e) {
            broken = true;
            warnings.accept("Cannot note the load's progress in " + directory + " (" + e
                    + "). To resume it would take --skip-old. XDG_STATE_HOME names another place.");
        }
    }

    static ByteBuffer read(FileChannel in, long position, int bytes) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(bytes);
        while (buffer.hasRemaining()) {
            if (in.read(buffer, position + buffer.position()) < 0) {
                throw new IOException("the notes of an earlier load have just been cut short");
            }
        }
        return buffer.flip();
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}
