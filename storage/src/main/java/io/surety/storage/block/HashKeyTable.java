package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.keys.KeyIndex;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a partition's keys in the order that they first come, and remembers each one's newest reading. Ids depend only
 * on the order of the calls, never on the hash, so replicas agree while each has a seed that senders cannot guess.
 */
public final class HashKeyTable implements KeyTable {
    public static final int MAX_KEYS = KeyIndex.MAX_KEYS;
    public static final int ABSENT = KeyIndex.ABSENT;

    /** Ids examined for reuse before a new one is taken. Dead keys then stay near a quarter of the table. */
    private static final int SWEEP_IDS = 4;

    private static final int SWEEP_IDS_WHEN_FULL = 256;
    private static final int TEXT_BYTES_LIKE_A_KEY = 120;

    private final KeyIndex index;
    private final boolean sequenced;
    private final NewestTimes newest = new NewestTimes();
    private long[] newestSequences = {};

    /** The keys as the last snapshot had them, until one is added. Packing them was a third of a snapshot's work. */
    private byte @Nullable [] packedKeys;

    private int sweepHand;
    private long reuses;

    HashKeyTable(StreamSchema schema, long seed) {
        index = new KeyIndex(schema, seed);
        sequenced = schema.sequenceColumn() >= 0;
    }

    @Override
    public int idLimit() {
        return index.size();
    }

    @Override
    public long longPart(int id, int keyPosition) {
        return index.longPart(id, keyPosition);
    }

    @Override
    public String stringPart(int id, int keyPosition) {
        return index.stringPart(id, keyPosition);
    }

    /** Its size on the heap, in keys: the ids, and as many more as its texts are worth. */
    public int weight() {
        return Math.toIntExact(index.size() + index.textBytes() / TEXT_BYTES_LIKE_A_KEY);
    }

    public long heapBytes() {
        return index.heapBytes() + newest.heapBytes() + HeapSize.of(newestSequences) + HeapSize.of(packedKeys);
    }

    /** The id of a row's key, or {@link #ABSENT}. */
    public int find(ReadingBatch batch, int row) {
        return index.find(batch, row);
    }

    /** Finds every row, into the same place of {@code ids}. They hold until {@link #reuses} changes. */
    public void findAll(ReadingBatch batch, int[] ids) {
        index.findAll(batch, ids);
    }

    /** Sets a row's key columns. */
    public void copyKey(int id, ReadingBatch batch, int row) {
        index.copyKey(id, batch, row);
    }

    /** Adds a key that is absent, perhaps under the id of one with no reading past {@code floor}. ABSENT if full. */
    public int add(ReadingBatch batch, int row, long floor) {
        return add(batch, row, floor, Integer.MAX_VALUE);
    }

    /** Like {@link #add(ReadingBatch, int, long)}, in a table that is full at a {@link #weight}. */
    public int add(ReadingBatch batch, int row, long floor, int maxWeight) {
        boolean full = index.size() >= MAX_KEYS || weight() >= maxWeight;
        int id = reclaim(floor, full ? SWEEP_IDS_WHEN_FULL : SWEEP_IDS);
        if (id == ABSENT && full) {
            return ABSENT;
        }
        id = id == ABSENT ? index.size() : id;
        index.put(id, batch, row);
        packedKeys = null;
        reserve();
        newest.forget(id);
        return id;
    }

    /** How often an id has passed to another key, in this process. */
    public long reuses() {
        return reuses;
    }

    /** The slide of a key's newest reading. Its id is its own until the floor reaches that. */
    public long newestSlide(int id) {
        return StreamSchema.slideOf(newest.of(id));
    }

    /** Those of a word's 64 ids that have a reading at or after a time. */
    public long reaching(int word, long ids, long timeMs) {
        return newest.reaching(word, ids, timeMs);
    }

    /** Whether this time and sequence come after all the key's readings, which proves that the identity is new. */
    public boolean isAfterNewest(int id, long timeMs, long sequence) {
        long newestMs = newest.of(id);
        return timeMs > newestMs || (sequenced && timeMs == newestMs && sequence > newestSequences[id]);
    }

    /** Must be told of every reading that is saved. */
    public void noteReading(int id, long timeMs, long sequence) {
        if (sequenced && isAfterNewest(id, timeMs, sequence)) {
            newestSequences[id] = sequence;
        }
        newest.note(id, timeMs);
    }

    /** Like {@link #noteReading}, for some of a word's ids, in a stream with no sequence. */
    void noteReadings(int word, long ids, long timeMs) {
        newest.note(word, ids, timeMs);
    }

    void write(ByteWriter out) {
        byte[] keys = packedKeys();
        out.putVarint(index.size()).putVarint(sweepHand).putRaw(keys, 0, keys.length);
        long[] timesMs = new long[index.size()];
        Arrays.setAll(timesMs, newest::of);
        PackedLongs.write(out, timesMs, 0, timesMs.length);
        PackedLongs.write(out, newestSequences, 0, sequenced ? timesMs.length : 0);
    }

    /** About what a snapshot takes for it. */
    public long writtenBytes() {
        return packedKeys().length + 2L * index.size();
    }

    private byte[] packedKeys() {
        if (packedKeys == null) {
            ByteWriter out = new ByteWriter();
            index.write(out);
            packedKeys = out.toBytes();
        }
        return packedKeys;
    }

    static HashKeyTable read(StreamSchema schema, long seed, ByteReader in) {
        HashKeyTable keys = new HashKeyTable(schema, seed);
        int size = in.getCount(MAX_KEYS);
        keys.sweepHand = in.getCount(size);
        keys.index.read(in, size);
        keys.reserve();
        long[] timesMs = new long[size];
        PackedLongs.read(in, timesMs, 0, size);
        for (int id = 0; id < size; id++) {
            keys.newest.note(id, timesMs[id]);
        }
        PackedLongs.read(in, keys.newestSequences, 0, keys.sequenced ? size : 0);
        return keys;
    }

    private int reclaim(long floor, int sweepIds) {
        for (int left = Math.min(index.size(), sweepIds); left > 0; left--) {
            int id = sweepHand;
            sweepHand = (id + 1) % index.size();
            if (newestSlide(id) <= floor) {
                reuses++;
                return id;
            }
        }
        return ABSENT;
    }

    private void reserve() {
        int capacity = index.capacity();
        newest.reserve(capacity);
        if (sequenced && newestSequences.length < capacity) {
            newestSequences = Arrays.copyOf(newestSequences, capacity);
        }
    }
}
