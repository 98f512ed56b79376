package io.surety.client;

import static io.surety.protocol.numbered.NumberedFormat.ID_BITS;
import static io.surety.protocol.numbered.NumberedFormat.NO_ID;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.protocol.numbered.NumberedWriter.Written;
import io.surety.protocol.numbered.Proof;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Puts the ids that leaders have told a writer in place of its keys. Owned by the client's loop.
 *
 * <p>A key's lease is its partition, its id and the second of its latest reading, in one long, or 0. A partition frees the id
 * of a key that has long been silent, so the lease ends somewhat sooner. That only spares resends: the {@link Proof} is what
 * keeps a stale id from being believed.
 */
final class LearnedIds {
    private static final int SECOND_BITS = 22;
    private static final long SECOND_MASK = (1L << SECOND_BITS) - 1;
    private static final int ID_MASK = (1 << ID_BITS) - 1;
    private static final int PARTITION_SHIFT = SECOND_BITS + ID_BITS;

    /** If its keys do not fit, it sends them all for so long. A batch with many strangers costs both ends more than one with no ids. */
    private static final long CROWDED_SECONDS = 3600;

    /** What is fetched for so many rows is still in the cache when it is used. */
    private static final int STEP_ROWS = 256;

    private final StreamSchema schema;
    private final NumberedWriter writer;
    private final long mostBytes;
    private final long secret = ThreadLocalRandom.current().nextLong();
    private final long[] hashes = new long[STEP_ROWS];
    private Leases leases;

    /** Until this second, by the readings, keys without handles are neither looked up nor learned. */
    private long crowdedUntil = Long.MIN_VALUE;

    private long leaseSeconds;
    private int[] ids = {};
    private long[] digests = {};

    /** Only stops the compiler from dropping a fetch. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private long fetched;

    LearnedIds(StreamSchema schema, long mostBytes) {
        this.schema = schema;
        writer = new NumberedWriter(schema);
        this.mostBytes = mostBytes;
        leases = new Leases(mostBytes);
        follow(schema);
    }

    /** The stream's times may have changed. */
    void follow(StreamSchema latest) {
        long keptSeconds = (latest.rememberMs() + latest.latenessMs()) / 1000;
        leaseSeconds = schema.ofTable() ? 0 : Math.min(keptSeconds * 3 / 4, SECOND_MASK / 2);
    }

    boolean areWantedFor(Outgoing batch) {
        long timeMs = batch.readings.longs(schema.timeColumn())[0];
        return leaseSeconds > 1 && (batch.hasHandles() || Math.floorDiv(timeMs, 1000) >= crowdedUntil);
    }

    Written encode(Outgoing batch, int partition) {
        if (!areWantedFor(batch)) {
            return withKeys(batch);
        }
        int rows = batch.size();
        if (ids.length < rows) {
            ids = new int[Math.min(ReadingBatch.MAX_ROWS, 2 * rows)];
            digests = new long[ids.length];
        }
        for (int from = 0, to; from < rows; from = to) {
            to = endOfStep(batch, from);
            if (batch.handleOf(from) == null) {
                lookUp(batch.readings, from, to, partition);
            } else {
                readHandles(batch, from, to, partition);
            }
        }
        unnumberKeysOfStrangers(rows);
        long proof = 0;
        for (int row = 0; row < rows; row++) {
            if (ids[row] == NO_ID) {
                fillKey(batch, row);
            } else {
                proof += Proof.of(digests[row], ids[row]);
            }
        }
        return writer.write(batch.readings, ids, proof);
    }

    /** For a batch whose ids were stale. The leader does not say which. */
    Written forgetAndEncode(Outgoing batch, int partition) {
        Written written = withKeys(batch);
        int[] none = new int[batch.size()];
        Arrays.fill(none, NO_ID);
        learn(batch, partition, written, none);
        return written;
    }

    /** Takes the ids of a batch's strangers, if the reply has them. */
    void learn(Outgoing batch, int partition, Written written, int[] told) {
        if (told.length != batch.size() - written.numbered()) {
            return;
        }
        long[] timesMs = batch.readings.longs(schema.timeColumn());
        for (int stranger = 0; stranger < told.length; stranger++) {
            int row = written.sourceRow().applyAsInt(written.numbered() + stranger);
            long second = Math.floorDiv(timesMs[row], 1000);
            long lease = told[stranger] < 0 || told[stranger] >= ID_MASK
                    ? 0
                    : (long) partition << PARTITION_SHIFT
                            | (told[stranger] + 1L) << SECOND_BITS
                            | (second & SECOND_MASK);
            KeyHandle handle = batch.handleOf(row);
            if (handle != null) {
                handle.lease = lease;
            } else if (lease == 0 || second >= crowdedUntil) {
                hashKeys(batch.readings, row, row + 1, secret, hashes, 0);
                if (!leases.put(hashes[0], lease, other -> other != 0 && ageOf(other, second) < leaseSeconds)) {
                    leases = new Leases(mostBytes);
                    crowdedUntil = second + CROWDED_SECONDS;
                }
            }
        }
    }

    long heapBytes() {
        return leases.heapBytes();
    }

    private static Written withKeys(Outgoing batch) {
        for (int row = 0; batch.hasHandles() && row < batch.size(); row++) {
            fillKey(batch, row);
        }
        return Written.withKeys(batch.readings.encode());
    }

    private static void fillKey(Outgoing batch, int row) {
        KeyHandle handle = batch.handleOf(row);
        if (handle != null) {
            handle.copyKeyTo(batch.readings, row);
        }
    }

    /** All rows of a step have handles, or none has. */
    private static int endOfStep(Outgoing batch, int from) {
        int end = Math.min(batch.size(), from + STEP_ROWS);
        boolean keyed = batch.handleOf(from) == null;
        for (int row = from + 1; batch.hasHandles() && row < end; row++) {
            if ((batch.handleOf(row) == null) != keyed) {
                return row;
            }
        }
        return end;
    }

    @SuppressWarnings("NullAway") // See endOfStep.
    private void readHandles(Outgoing batch, int from, int to, int partition) {
        long sum = 0;
        for (int row = from; row < to; row++) {
            KeyHandle handle = batch.handleOf(row);
            digests[row] = handle.digest;
            sum += handle.lease;
        }
        fetched = sum;
        long[] timesMs = batch.readings.longs(schema.timeColumn());
        for (int row = from; row < to; row++) {
            KeyHandle handle = batch.handleOf(row);
            handle.lease = use(handle.lease, partition, timesMs[row], row);
        }
    }

    private void lookUp(ReadingBatch readings, int from, int to, int partition) {
        hashKeys(readings, from, to, secret, hashes, 0);
        leases.fetch(hashes, to - from);
        hashKeys(readings, from, to, Proof.SEED, digests, from);
        long[] timesMs = readings.longs(schema.timeColumn());
        for (int row = from; row < to; row++) {
            long[] table = leases.tableOf(hashes[row - from]);
            int place = Leases.placeOf(hashes[row - from], table);
            table[place] = use(table[place], partition, timesMs[row], row);
        }
    }

    /** Gives a row its id, and returns what becomes of the lease. */
    private long use(long lease, int partition, long timeMs, int row) {
        long second = Math.floorDiv(timeMs, 1000);
        long age = ageOf(lease, second);
        if (lease == 0
                || (lease ^ (long) partition << PARTITION_SHIFT) >>> PARTITION_SHIFT != 0
                || age >= leaseSeconds) {
            ids[row] = NO_ID;
            return 0;
        }
        ids[row] = ((int) (lease >>> SECOND_BITS) & ID_MASK) - 1;
        return age > 0 ? (lease & ~SECOND_MASK) | (second & SECOND_MASK) : lease;
    }

    /** Negative for a second before the lease's. */
    private static long ageOf(long lease, long second) {
        return (second - lease) << (Long.SIZE - SECOND_BITS) >> (Long.SIZE - SECOND_BITS);
    }

    private void hashKeys(ReadingBatch readings, int from, int to, long seed, long[] into, int at) {
        Arrays.fill(into, at, at + to - from, seed);
        for (int column : schema.keyColumns()) {
            if (schema.columns().get(column).type().kind() == ColumnType.Kind.VARCHAR) {
                String[] texts = readings.strings(column);
                for (int i = 0; i < to - from; i++) {
                    into[at + i] = Proof.fold(into[at + i], Proof.partOf(seed, texts[from + i]));
                }
            } else {
                long[] numbers = readings.longs(column);
                for (int i = 0; i < to - from; i++) {
                    into[at + i] = Proof.fold(into[at + i], numbers[from + i]);
                }
            }
        }
    }

    /**
     * Strangers are judged last, so a key that has an id in only some of its rows could lose its order. That happens with two
     * handles for it, or one and none.
     */
    private void unnumberKeysOfStrangers(int rows) {
        int strangers = 0;
        for (int row = 0; row < rows; row++) {
            strangers += ids[row] >>> 31;
        }
        if (strangers == 0 || strangers == rows) {
            return;
        }
        // Mostly empty, so that the branch on a slot is seldom mistaken.
        int[] strangerRows = new int[Integer.highestOneBit(Math.min(64 * strangers, 2 * strangers + 8192)) * 2];
        for (int row = 0; row < rows; row++) {
            if (ids[row] == NO_ID) {
                strangerRows[slotOf(digests[row], strangerRows)] = row + 1;
            }
        }
        for (int row = 0; row < rows; row++) {
            if (strangerRows[slotOf(digests[row], strangerRows)] != 0) {
                ids[row] = NO_ID;
            }
        }
    }

    /** Each slot holds a row, plus one. */
    private int slotOf(long digest, int[] slots) {
        int slot = (int) ((digest * (secret | 1)) >>> 40) & (slots.length - 1);
        while (slots[slot] != 0 && digests[slots[slot] - 1] != digest) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
