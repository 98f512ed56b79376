package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import java.util.Arrays;

/**
 * The time and sequence of each key's newest reading, by its id. Noting a reading as it comes costs a cache miss, so a few slides
 * may put that off until they are sealed. Their bitmaps answer meanwhile, so every replica says the same.
 */
final class NewestTimes {
    private static final int MOST_DEFERRING = 4;

    private final boolean sequenced;
    private final TimesById timesMs = new TimesById();
    private long[] sequences = {};
    private DenseRows[] deferring = {};

    NewestTimes(boolean sequenced) {
        this.sequenced = sequenced;
    }

    int capacity() {
        return timesMs.capacity();
    }

    void resize(int ids) {
        timesMs.resize(ids);
        sequences = Arrays.copyOf(sequences, sequenced ? ids : 0);
    }

    long heapBytes() {
        return timesMs.heapBytes() + HeapSize.of(sequences);
    }

    boolean isFree(int id) {
        return timesMs.get(id) == TimesById.FREE;
    }

    void free(int id) {
        timesMs.set(id, TimesById.FREE);
    }

    /** For a key that has no reading yet. */
    void take(int id) {
        timesMs.set(id, TimesById.NONE_YET);
    }

    boolean hasReadingPast(int id, long slide) {
        return timesMs.get(id) >= BlockColumns.startMs(slide + 1)
                || isDeferredFrom(id, BlockColumns.startMs(slide + 1));
    }

    /** A bit for each id that {@link #hasReadingPast} a slide. */
    long[] keysPast(long slide, int idLimit) {
        long[] bits = timesMs.markFrom(BlockColumns.startMs(slide + 1), idLimit);
        for (DenseRows rows : deferring) {
            int words = rows.slide() > slide ? Math.min(bits.length, rows.keyBits().length) : 0;
            for (int word = 0; word < words; word++) {
                bits[word] |= rows.keyBits()[word];
            }
        }
        return bits;
    }

    /** It is false, whatever the time, in a slide that defers and has the key. */
    boolean isAfterNewest(int id, long timeMs, long sequence) {
        return !isDeferredFrom(id, timeMs) && isAfterNoted(id, timeMs, sequence);
    }

    private boolean isAfterNoted(int id, long timeMs, long sequence) {
        long newestMs = timesMs.get(id);
        return timeMs > newestMs || (sequenced && timeMs == newestMs && sequence > sequences[id]);
    }

    /** Whether a slide that defers has the key, and ends after a time. */
    private boolean isDeferredFrom(int id, long timeMs) {
        for (DenseRows rows : deferring) {
            if (BlockColumns.startMs(rows.slide() + 1) > timeMs && rows.hasKey(id)) {
                return true;
            }
        }
        return false;
    }

    /** Says whether it is the newest that has been noted. */
    boolean note(int id, long timeMs, long sequence) {
        if (!isAfterNoted(id, timeMs, sequence)) {
            return false;
        }
        timesMs.set(id, timeMs);
        if (sequenced) {
            sequences[id] = sequence;
        }
        return true;
    }

    /** For readings with no sequence, as {@link ListedRows#stampOf} has them. */
    void noteAll(int[] stamps, int count, long startMs) {
        timesMs.raiseAll(stamps, count, startMs);
    }

    /**
     * Notes rows of [from, to) for as long as each is in a slide and after its known key's newest reading, and returns the first that
     * is not. The slide must not defer.
     */
    int noteWhileNewest(ReadingBatch batch, int from, int to, long slide, int[] ids) {
        long[] rowsMs = batch.longs(batch.schema().timeColumn());
        long startMs = BlockColumns.startMs(slide);
        int row = from;
        while (row < to
                && ids[row] != HashKeyTable.ABSENT
                && rowsMs[row] >= startMs
                && rowsMs[row] < startMs + 1000
                && note(ids[row], rowsMs[row], batch.sequenceOf(row))) {
            row++;
        }
        return row;
    }

    /**
     * The same for rows that are all of one slide, whose keys it marks.
     *
     * @param unmarkedAreNew whether a row also passes if its key had no mark
     */
    int noteWhileNew(ReadingBatch batch, int from, int to, int[] ids, long[] keyBits, boolean unmarkedAreNew) {
        long[] rowsMs = batch.longs(batch.schema().timeColumn());
        for (int row = from; row < to; row++) {
            int id = ids[row];
            int word = id >>> 6;
            if (word >= keyBits.length
                    || !(note(id, rowsMs[row], sequenced ? batch.sequenceOf(row) : 0)
                            || (unmarkedAreNew && (keyBits[word] & 1L << id) == 0))) {
                return row;
            }
            keyBits[word] |= 1L << id;
        }
        return to;
    }

    /** Says whether a slide may leave its rows unnoted, until it says that it has {@link #caughtUp}. */
    boolean defer(DenseRows rows) {
        if (deferring.length == MOST_DEFERRING) {
            return false;
        }
        deferring = Arrays.copyOf(deferring, deferring.length + 1);
        deferring[deferring.length - 1] = rows;
        return true;
    }

    void caughtUp(DenseRows rows) {
        deferring = Arrays.stream(deferring).filter(each -> each != rows).toArray(DenseRows[]::new);
    }

    /** Has every reading noted. */
    void catchUp() {
        for (DenseRows rows : deferring) {
            rows.catchUp();
        }
    }

    void write(ByteWriter out, int idLimit) {
        catchUp();
        timesMs.write(out, idLimit);
        PackedLongs.write(out, sequences, 0, sequenced ? idLimit : 0);
    }

    void read(ByteReader in, int idLimit) {
        timesMs.read(in, idLimit);
        PackedLongs.read(in, sequences, 0, sequenced ? idLimit : 0);
    }
}
