package io.surety.cli.ingest;

import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.text.Chunk;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Dates a table's rows that have no time. A load's files have one time, so that they take effect together. A pipe's rows
 * get the clock as they are sent. Each is dated once, before the first attempt, so a resend undoes no later change.
 */
public final class TableStamp implements AutoCloseable {
    /** The most to date at once from a pipe. If they all have one key, the last is a second ahead. */
    static final int PIPED_ROWS = 1_000;

    /** A slow load, into nodes that have just started. */
    private static final long BYTES_PER_MS = 1_500;

    private static final long START_MS = 1_000;

    private final TableClock clock;
    private final long leadMs;

    /** The last time of each piped key that the clock has not passed, by the key's digest. */
    private final Long2LongOpenHashMap keyTimesMs = new Long2LongOpenHashMap();

    private long prunedAtMs = Long.MIN_VALUE;
    private long beganMs = Chunk.UNDATED;
    private long newestMs = Long.MIN_VALUE;

    /** @param leadMs how far ahead of the clock files are dated */
    public TableStamp(TableClock clock, long leadMs) {
        this.clock = clock;
        this.leadMs = leadMs;
        keyTimesMs.defaultReturnValue(Long.MIN_VALUE);
    }

    /** Under a wall clock, files are dated ahead if their load may outlast the lateness. */
    public static long leadMs(List<Source> sources, Inputs inputs, StreamSchema schema) throws IOException {
        long loadMs = START_MS;
        for (Source source : sources) {
            loadMs += inputs.check(source) / BYTES_PER_MS;
        }
        return Math.clamp(loadMs - schema.latenessMs(), 0, schema.aheadMs());
    }

    void dateFileRows(ReadingBatch rows) throws InterruptedException {
        long[] timesMs = rows.longs(rows.schema().timeColumn());
        for (int row : undated(rows)) {
            if (beganMs == Chunk.UNDATED) {
                beganMs = freshClockMs();
                newestMs = Math.max(newestMs, beganMs + leadMs);
            }
            timesMs[row] = beganMs + leadMs;
            if (leadMs > 0) {
                // So that it undoes no change that is made before its time, even if this load is killed.
                rows.setRank(row, Rank.ofLoad(beganMs));
            }
        }
    }

    /** A key that has had the clock's time gets a millisecond more than its last. */
    void datePipedRows(ReadingBatch rows) throws InterruptedException {
        int[] undated = undated(rows);
        if (undated.length == 0) {
            return;
        }
        long nowMs = freshClockMs();
        if (nowMs != prunedAtMs) {
            prunedAtMs = nowMs;
            keyTimesMs.values().removeIf((long timeMs) -> timeMs < nowMs);
        }
        long[] timesMs = rows.longs(rows.schema().timeColumn());
        for (int row : undated) {
            long key = LoadNotes.keyDigest(rows, row);
            timesMs[row] = Math.max(nowMs, keyTimesMs.get(key) + 1);
            keyTimesMs.put(key, timesMs[row]);
            newestMs = Math.max(newestMs, timesMs[row]);
        }
    }

    /** Waiting keeps a key that changes over a thousand times a second from running ever further ahead. */
    private long freshClockMs() throws InterruptedException {
        clock.awaitPassing(newestMs);
        return clock.nowMs();
    }

    private static int[] undated(ReadingBatch rows) {
        long[] timesMs = rows.longs(rows.schema().timeColumn());
        return IntStream.range(0, rows.size())
                .filter(row -> timesMs[row] == Chunk.UNDATED)
                .toArray();
    }

    /** Waits until the rows have taken effect, however the load has ended. */
    @Override
    public void close() {
        try {
            clock.awaitPassing(newestMs);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
