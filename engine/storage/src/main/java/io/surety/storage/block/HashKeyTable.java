package io.surety.storage.block;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.numbered.Proof;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Numbers a partition's keys, and remembers each one's newest reading. Ids depend only on the order of the calls, never
 * on the hash, so replicas agree while each has a seed that senders cannot guess.
 */
public final class HashKeyTable implements KeyTable {
    /** The most that senders may add. */
    public static final int MAX_KEYS = 4_000_000;

    /** What a stamp and a slot can number. The ids past {@link #MAX_KEYS} are for imports, which nobody can be refused for. */
    public static final int MAX_IDS = (1 << 22) - 1;

    public static final int ABSENT = KeySlots.ABSENT;

    /** The most rows for one {@link #findAll}: what it loads is still in the cache when the caller gets to them. */
    public static final int LOOKUP_ROWS = 256;

    /** Ids examined for reuse before a new one is taken. It finds one only in old logs, where no key is ever freed. */
    private static final int SWEEP_IDS = 4;

    private static final int SWEEP_IDS_WHEN_FULL = 256;
    private static final int TEXT_BYTES_LIKE_A_KEY = 120;

    /** A free id below one in use keeps its place in the arrays. */
    private static final int FREE_IDS_LIKE_A_KEY = 4;

    // Searching for one row waits for each cache miss in turn, so it pays only between long runs.
    private static final int FREE_SEARCHES = 4;
    private static final int ROWS_A_SEARCH = 6;
    private static final int MOST_SKIPPED_IDS = 8;

    private final KeyIndex index;
    private final StreamSchema schema;

    /** Apart from the keys, which a follower seldom needs. */
    private final NewestTimes newest;

    private final IntHeapPriorityQueue freeIds = new IntHeapPriorityQueue();
    private int idLimit;

    /** No key's newest reading is in an older slide. It only spares searches, so replicas may differ in it. */
    private long oldestNewest = Long.MIN_VALUE;

    private int expectedId;

    /** Keys that joined later are out of place, but mostly in order among themselves. */
    private int lastStrayId;

    private int sweepHand;
    private long reuses;
    private long digest;

    HashKeyTable(StreamSchema schema, long seed) {
        this.schema = schema;
        index = new KeyIndex(schema, seed);
        newest = new NewestTimes(schema.sequenceColumn() >= 0);
    }

    @Override
    public int idLimit() {
        return idLimit;
    }

    @Override
    public long longPart(int id, int keyPosition) {
        return index.longPart(Objects.checkIndex(id, idLimit), keyPosition);
    }

    @Override
    public String stringPart(int id, int keyPosition) {
        return index.stringPart(Objects.checkIndex(id, idLimit), keyPosition);
    }

    public int size() {
        return idLimit - freeIds.size();
    }

    /** Its size on the heap, in keys: those that it has, and as many more as its free ids and texts are worth. */
    public int weight() {
        return Math.toIntExact(
                size() + freeIds.size() / FREE_IDS_LIKE_A_KEY + index.textBytes() / TEXT_BYTES_LIKE_A_KEY);
    }

    public long heapBytes() {
        return index.heapBytes() + (long) Integer.BYTES * freeIds.size() + newest.heapBytes();
    }

    /** The id of a row's key, or {@link #ABSENT}. */
    public int find(ReadingBatch batch, int row) {
        return index.find(batch, row);
    }

    /** Finds rows [from, from + count) into the same places of {@code ids}. They hold until {@link #reuses} changes. */
    public void findAll(ReadingBatch batch, int from, int count, int[] ids) {
        int end = from + count;
        int followed = findInOrder(batch, from, end, ids);
        index.findInStages(batch, followed, end - followed, ids);
    }

    /**
     * Senders tend to repeat their order, which is that of the ids, so a row's id is mostly the one after the last. Returns
     * the row at which that has failed too often, or the end.
     */
    private int findInOrder(ReadingBatch batch, int from, int end, int[] ids) {
        int row = from;
        for (int searches = 0; row < end && searches <= FREE_SEARCHES + (row - from) / ROWS_A_SEARCH; ) {
            int run = matchingRun(batch, row, Math.min(end - row, idLimit - expectedId));
            for (int i = 0; i < run; i++) {
                ids[row + i] = expectedId + i;
            }
            row += run;
            expectedId += run;
            if (row == end) {
                break;
            }
            int id = findSoonAfter(expectedId, batch, row);
            boolean skipped = id != ABSENT;
            if (!skipped) {
                id = findSoonAfter(lastStrayId, batch, row);
                if (id == ABSENT) {
                    id = find(batch, row);
                    searches++;
                }
                lastStrayId = id;
            }
            ids[row++] = id;
            // One key out of place does not end a run, but two in a row start another.
            if (id != ABSENT && (run == 0 || skipped)) {
                expectedId = id + 1;
            }
        }
        return row;
    }

    private int findSoonAfter(int passedId, ReadingBatch batch, int row) {
        for (int id = passedId + 1; id <= passedId + MOST_SKIPPED_IDS && id < idLimit; id++) {
            if (index.matches(id, batch, row) && (freeIds.isEmpty() || !newest.isFree(id))) {
                return id;
            }
        }
        return ABSENT;
    }

    /** How many rows from this one on have the ids from the expected one on, up to a limit. */
    private int matchingRun(ReadingBatch batch, int row, int limit) {
        int run = index.matchingRun(batch, row, expectedId, limit);
        if (!freeIds.isEmpty()) {
            for (int ahead = 0; ahead < run; ahead++) {
                if (newest.isFree(expectedId + ahead)) {
                    return ahead;
                }
            }
        }
        return run;
    }

    /** The {@link Proof} of a batch that means the present keys by its first ids, which are below the limit. */
    public long proofOf(int[] ids, int count) {
        return index.proofOf(ids, count);
    }

    /** Sets the key columns of every row whose id is not ABSENT. */
    public void copyKeys(int[] ids, ReadingBatch batch) {
        index.copyKeys(ids, batch);
    }

    /** Adds an imported key, which {@link #hasIdsFor} has allowed. */
    int addImported(ReadingBatch batch, int row, long floor) {
        int id = add(batch, row, floor);
        return id == ABSENT ? put(unusedId(), batch, row, floor) : id;
    }

    /** Whether there are ids for all the new keys of some encoded batches. */
    boolean hasIdsFor(StreamSchema schema, List<byte[]> batches) {
        int spare = MAX_IDS - size();
        if (batches.stream().mapToLong(ReadingBatch::rowCount).sum() <= spare) {
            return true;
        }
        KeyOfRows key = new KeyOfRows(schema.keyColumns());
        Set<Object> unknown = new HashSet<>();
        for (byte[] encoded : batches) {
            ReadingBatch batch = ReadingBatch.decode(schema, encoded);
            for (int row = 0; row < batch.size(); row++) {
                if (find(batch, row) == ABSENT && unknown.add(key.of(batch, row)) && unknown.size() > spare) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Adds a key that is absent, perhaps under the id of one with no reading past {@code floor}. ABSENT if full. */
    public int add(ReadingBatch batch, int row, long floor) {
        return add(batch, row, floor, Integer.MAX_VALUE);
    }

    /** Like {@link #add(ReadingBatch, int, long)}, in a table that is full at a {@link #weight}. */
    public int add(ReadingBatch batch, int row, long floor, int maxWeight) {
        boolean full = size() >= MAX_KEYS || weight() >= maxWeight;
        int id = freeIds.isEmpty() ? reclaim(floor, full ? SWEEP_IDS_WHEN_FULL : SWEEP_IDS) : ABSENT;
        if (id == ABSENT) {
            if (full) {
                return ABSENT;
            }
            id = unusedId();
        }
        return put(id, batch, row, floor);
    }

    private int put(int id, ReadingBatch batch, int row, long floor) {
        index.put(id, batch, row);
        digest += digestOf(id);
        newest.take(id);
        oldestNewest = Math.min(oldestNewest, floor + 1);
        return id;
    }

    private int unusedId() {
        if (!freeIds.isEmpty()) {
            return freeIds.dequeueInt();
        }
        if (idLimit == newest.capacity()) {
            resize(Math.min(MAX_IDS, Math.max(64, idLimit + idLimit / 4)));
        }
        return idLimit++;
    }

    /** Forgets every key with no reading past a slide. New keys take the lowest ids, so the table shrinks in time. */
    public void freeThrough(long floor) {
        if (floor < oldestNewest) {
            return;
        }
        BitSet active = BitSet.valueOf(newest.keysPast(floor, idLimit));
        for (int id = active.nextClearBit(0); id < idLimit; id = active.nextClearBit(id + 1)) {
            if (!newest.isFree(id)) {
                free(id);
            }
        }
        oldestNewest = floor + 1;
        if (idLimit > 0 && newest.isFree(idLimit - 1)) {
            dropFreeTail();
        }
    }

    private void free(int id) {
        digest -= digestOf(id);
        index.remove(id);
        index.dropTexts(id);
        newest.free(id);
        freeIds.enqueue(id);
        reuses++;
    }

    private void dropFreeTail() {
        while (idLimit > 0 && newest.isFree(idLimit - 1)) {
            idLimit--;
        }
        expectedId = 0;
        sweepHand = 0;
        if (idLimit < newest.capacity() / 2) {
            resize(idLimit);
            reindex();
        } else {
            listFreeIds();
        }
    }

    private void reindex() {
        listFreeIds();
        int[] used =
                IntStream.range(0, idLimit).filter(id -> !newest.isFree(id)).toArray();
        index.replaceAll(used);
        digest = 0;
        for (int id : used) {
            digest += digestOf(id);
        }
    }

    private void listFreeIds() {
        freeIds.clear();
        for (int id = 0; id < idLimit; id++) {
            if (newest.isFree(id)) {
                index.dropTexts(id);
                freeIds.enqueue(id);
            }
        }
        freeIds.trim();
    }

    /** Of which key has which id. It is the same at replicas that agree on that. */
    public long digest() {
        return digest;
    }

    private long digestOf(int id) {
        long hash = HashCommon.murmurHash3(id + 1L);
        for (int position = 0; position < schema.keyColumns().size(); position++) {
            ColumnType type =
                    schema.columns().get(schema.keyColumns().get(position)).type();
            long part = type.kind() == ColumnType.Kind.VARCHAR
                    ? Routing.hashOf(index.stringPart(id, position))
                    : index.longPart(id, position);
            hash = HashCommon.murmurHash3(hash + part);
        }
        return hash;
    }

    /** How often an id has lost its key. */
    public long reuses() {
        return reuses;
    }

    /**
     * If this time and sequence come after all the key's readings, the identity is new. In a slide that is open and has no packed
     * readings, it may miss that they do.
     */
    public boolean isAfterNewest(int id, long timeMs, long sequence) {
        return newest.isAfterNewest(id, timeMs, sequence);
    }

    /** False of an id that has no key. */
    public boolean hasReadingPast(int id, long slide) {
        return newest.hasReadingPast(id, slide);
    }

    /** Must be told of every reading that is saved by itself. */
    public void noteReading(int id, long timeMs, long sequence) {
        var _ = newest.note(id, timeMs, sequence);
    }

    NewestTimes newest() {
        return newest;
    }

    void write(ByteWriter out) {
        out.putVarint(idLimit).putVarint(sweepHand);
        index.write(out, idLimit);
        newest.write(out, idLimit);
    }

    static HashKeyTable read(StreamSchema schema, long seed, ByteReader in) {
        HashKeyTable keys = new HashKeyTable(schema, seed);
        keys.idLimit = in.getCount(Math.min(MAX_IDS, PackedLongs.mostValuesIn(in.remaining())));
        keys.sweepHand = in.getCount(keys.idLimit);
        keys.resize(keys.idLimit);
        keys.index.read(in, keys.idLimit);
        keys.newest.read(in, keys.idLimit);
        keys.reindex();
        return keys;
    }

    private int reclaim(long floor, int sweepIds) {
        for (int left = Math.min(idLimit, sweepIds); left > 0; left--) {
            int id = sweepHand;
            sweepHand = (id + 1) % idLimit;
            if (!hasReadingPast(id, floor)) {
                digest -= digestOf(id);
                index.remove(id);
                reuses++;
                return id;
            }
        }
        return ABSENT;
    }

    private void resize(int ids) {
        index.resize(ids);
        newest.resize(ids);
    }
}
