package io.surety.storage.block;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.storage.HeapSize;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a partition's keys, and remembers each one's newest reading. Ids depend only on the order of the calls, never
 * on the hash, so replicas agree while each has a seed that senders cannot guess.
 */
public final class HashKeyTable implements KeyTable {
    public static final int MAX_KEYS = 4_000_000;
    public static final int ABSENT = KeySlots.ABSENT;

    /** The most rows for one {@link #findAll}: what it loads is still in the cache when the caller gets to them. */
    public static final int LOOKUP_ROWS = 256;

    /** Ids examined for reuse before a new one is taken. It finds one only in old logs, where no key is ever freed. */
    private static final int SWEEP_IDS = 4;

    private static final int SWEEP_IDS_WHEN_FULL = 256;
    private static final int TEXT_BYTES_LIKE_A_KEY = 120;

    /** A free id below one in use keeps its place in the arrays. */
    private static final int FREE_IDS_LIKE_A_KEY = 4;

    /** The newest reading of an id that has no key. */
    private static final long FREE = Long.MIN_VALUE;

    // Searching for one row waits for each cache miss in turn, so it pays only between long runs.
    private static final int FREE_SEARCHES = 4;
    private static final int ROWS_A_SEARCH = 6;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int[] keyColumns;
    private final boolean[] isText;
    private final boolean anyText;
    private final boolean sequenced;
    private final long seed;
    private final int parts;
    private final KeySlots slots = new KeySlots(this::hashOfId);
    private final long[] hashes = new long[LOOKUP_ROWS];

    /** Each id's parts; for text, a hash. */
    private long[] records = new long[0];

    // Of each id's newest reading. Apart from the keys, which a follower seldom needs.
    private long[] newestMs = new long[0];
    private long[] newestSequences = new long[0];

    private final @Nullable String[][] texts;
    private final IntHeapPriorityQueue freeIds = new IntHeapPriorityQueue();
    private int idLimit;

    /** No key's newest reading is in an older slide. It only spares searches, so replicas may differ in it. */
    private long oldestNewest = Long.MIN_VALUE;

    private int expectedId;
    private int sweepHand;
    private long reuses;
    private long textBytes;

    HashKeyTable(StreamSchema schema, long seed) {
        this.seed = seed;
        keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
        parts = keyColumns.length;
        isText = new boolean[parts];
        boolean any = false;
        for (int part = 0; part < parts; part++) {
            isText[part] = schema.columns().get(keyColumns[part]).type().kind() == ColumnType.Kind.VARCHAR;
            any |= isText[part];
        }
        anyText = any;
        sequenced = schema.sequenceColumn() >= 0;
        texts = new String[parts][0];
    }

    @Override
    public int idLimit() {
        return idLimit;
    }

    @Override
    public long longPart(int id, int keyPosition) {
        return records[Objects.checkIndex(id, idLimit) * parts + keyPosition];
    }

    @Override
    public String stringPart(int id, int keyPosition) {
        return Objects.requireNonNull(texts[keyPosition][Objects.checkIndex(id, idLimit)], "the key was freed");
    }

    public int size() {
        return idLimit - freeIds.size();
    }

    /** Its size on the heap, in keys: those that it has, and as many more as its free ids and texts are worth. */
    public int weight() {
        return Math.toIntExact(size() + freeIds.size() / FREE_IDS_LIKE_A_KEY + textBytes / TEXT_BYTES_LIKE_A_KEY);
    }

    public long heapBytes() {
        return slots.heapBytes()
                + (long) Integer.BYTES * freeIds.size()
                + HeapSize.of(records)
                + HeapSize.of(newestMs)
                + HeapSize.of(newestSequences)
                + (anyText ? HeapSize.ofArray(records.length, HeapSize.REFERENCE) : 0)
                + textBytes;
    }

    /** The id of a row's key, or {@link #ABSENT}. */
    public int find(ReadingBatch batch, int row) {
        long hash = seed;
        for (int part = 0; part < parts; part++) {
            hash = mix(hash, partOf(batch, row, part));
        }
        for (int slot = slots.first(hash); slot != ABSENT; slot = slots.next(hash, slot)) {
            if (matches(slots.idAt(slot), batch, row)) {
                return slots.idAt(slot);
            }
        }
        return ABSENT;
    }

    /** Finds rows [from, from + count) into the same places of {@code ids}. They hold until {@link #reuses} changes. */
    public void findAll(ReadingBatch batch, int from, int count, int[] ids) {
        int end = from + count;
        int followed = anyText ? from : findInOrder(batch, from, end, ids);
        findInStages(batch, followed, end - followed, ids);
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
            int id = expectedId + 1;
            if (id >= idLimit || newestMs[id] == FREE || !matches(id, batch, row)) {
                id = find(batch, row);
                searches++;
            }
            ids[row++] = id;
            // One key out of place does not end a run, but two in a row start another.
            if (id != ABSENT && (run == 0 || id == expectedId + 1)) {
                expectedId = id + 1;
            }
        }
        return row;
    }

    /** How many rows from this one on have the ids from the expected one on, up to a limit. */
    private int matchingRun(ReadingBatch batch, int row, int limit) {
        int run = limit;
        // The last part is the finest, and so finds the run's end soonest.
        for (int part = parts - 1; part >= 0; part--) {
            long[] column = batch.longs(keyColumns[part]);
            int equal = 0;
            for (int at = expectedId * parts + part; equal < run && records[at] == column[row + equal]; at += parts) {
                equal++;
            }
            run = equal;
        }
        if (!freeIds.isEmpty()) {
            for (int index = 0; index < run; index++) {
                if (newestMs[expectedId + index] == FREE) {
                    return index;
                }
            }
        }
        return run;
    }

    /** Each step is a short loop of independent loads, so that their cache misses overlap. */
    private void findInStages(ReadingBatch batch, int from, int count, int[] ids) {
        Arrays.fill(hashes, 0, count, seed);
        for (int part = 0; part < parts; part++) {
            if (isText[part]) {
                hashTexts(batch.strings(keyColumns[part]), from, count);
            } else {
                long[] column = batch.longs(keyColumns[part]);
                for (int i = 0; i < count; i++) {
                    hashes[i] = mix(hashes[i], column[from + i]);
                }
            }
        }
        slots.firstIds(hashes, count, ids, from);
        for (int part = 0; part < parts; part++) {
            long[] column = batch.longs(keyColumns[part]);
            String[] text = batch.strings(keyColumns[part]);
            boolean numeric = !isText[part];
            for (int i = 0; i < count; i++) {
                int id = ids[from + i];
                if (id != ABSENT
                        && (numeric
                                ? records[id * parts + part] != column[from + i]
                                : !text[from + i].equals(texts[part][id]))) {
                    ids[from + i] = find(batch, from + i);
                }
            }
        }
    }

    /** Among ids[from, from + count), replaces by ABSENT those whose keys have no reading past a slide. */
    public void keepActive(int[] ids, int from, int count, long slide) {
        long firstMs = BlockColumns.startMs(slide + 1);
        for (int row = from; row < from + count; row++) {
            if (ids[row] != ABSENT && newestMs[ids[row]] < firstMs) {
                ids[row] = ABSENT;
            }
        }
    }

    /** Sets the key columns of every row whose id is not ABSENT. */
    public void copyKeys(int[] ids, ReadingBatch batch) {
        for (int part = 0; part < parts; part++) {
            for (int row = 0; row < batch.size(); row++) {
                if (ids[row] != ABSENT && isText[part]) {
                    batch.strings(keyColumns[part])[row] = stringPart(ids[row], part);
                } else if (ids[row] != ABSENT) {
                    batch.longs(keyColumns[part])[row] = longPart(ids[row], part);
                }
            }
        }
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
            id = freeIds.isEmpty() ? newId() : freeIds.dequeueInt();
        }
        for (int part = 0; part < parts; part++) {
            records[id * parts + part] = partOf(batch, row, part);
            if (isText[part]) {
                setText(part, id, batch.strings(keyColumns[part])[row]);
            }
        }
        newestMs[id] = FREE + 1;
        oldestNewest = Math.min(oldestNewest, floor + 1);
        slots.add(id);
        return id;
    }

    private int newId() {
        if (idLimit * parts == records.length) {
            resize(Math.min(MAX_KEYS, Math.max(64, idLimit + idLimit / 2)));
        }
        return idLimit++;
    }

    /** Forgets every key with no reading past a slide. New keys take the lowest ids, so the table shrinks in time. */
    public void freeThrough(long floor) {
        if (floor < oldestNewest) {
            return;
        }
        long firstMs = BlockColumns.startMs(floor + 1);
        long oldestMs = Long.MAX_VALUE;
        for (int id = 0; id < idLimit; id++) {
            if (newestMs[id] >= firstMs) {
                oldestMs = Math.min(oldestMs, newestMs[id]);
            } else if (newestMs[id] != FREE) {
                free(id);
            }
        }
        oldestNewest = StreamSchema.slideOf(oldestMs);
        if (idLimit > 0 && newestMs[idLimit - 1] == FREE) {
            dropFreeTail();
        }
    }

    private void free(int id) {
        slots.remove(id);
        dropTexts(id);
        newestMs[id] = FREE;
        freeIds.enqueue(id);
        reuses++;
    }

    private void dropTexts(int id) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]) {
                setText(part, id, null);
            }
        }
    }

    private void dropFreeTail() {
        while (idLimit > 0 && newestMs[idLimit - 1] == FREE) {
            idLimit--;
        }
        expectedId = 0;
        sweepHand = 0;
        if (idLimit < newestMs.length / 2) {
            resize(idLimit);
        }
        index();
    }

    private void index() {
        slots.clear();
        freeIds.clear();
        for (int id = 0; id < idLimit; id++) {
            if (newestMs[id] == FREE) {
                dropTexts(id);
                freeIds.enqueue(id);
            } else {
                slots.add(id);
            }
        }
        freeIds.trim();
    }

    /** How often an id has lost its key. */
    public long reuses() {
        return reuses;
    }

    /** Whether this time and sequence come after all the key's readings, which proves that the identity is new. */
    public boolean isAfterNewest(int id, long timeMs, long sequence) {
        return timeMs > newestMs[id] || (sequenced && timeMs == newestMs[id] && sequence > newestSequences[id]);
    }

    /** Must be told of every reading that is saved. */
    public void noteReading(int id, long timeMs, long sequence) {
        if (isAfterNewest(id, timeMs, sequence)) {
            setNewest(id, timeMs, sequence);
        }
    }

    /**
     * Notes rows from {@code from} on for as long as each is in the slide and after its known key's newest reading, and
     * returns the first that is not.
     */
    public int noteWhileNewest(ReadingBatch batch, int from, int to, long slide, int[] ids) {
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long startMs = BlockColumns.startMs(slide);
        for (int row = from; row < to; row++) {
            int id = ids[row];
            long timeMs = timesMs[row];
            long sequence = sequenced ? batch.sequenceOf(row) : 0;
            if (id == ABSENT || timeMs < startMs || timeMs >= startMs + 1000 || !isAfterNewest(id, timeMs, sequence)) {
                return row;
            }
            setNewest(id, timeMs, sequence);
        }
        return to;
    }

    private void setNewest(int id, long timeMs, long sequence) {
        newestMs[id] = timeMs;
        if (sequenced) {
            newestSequences[id] = sequence;
        }
    }

    void write(ByteWriter out) {
        out.putVarint(idLimit).putVarint(sweepHand);
        long[] column = new long[idLimit];
        for (int part = 0; part < parts; part++) {
            boolean text = isText[part];
            for (int id = 0; id < idLimit; id++) {
                if (text) {
                    out.putString(Objects.requireNonNullElse(texts[part][id], ""));
                } else {
                    column[id] = records[id * parts + part];
                }
            }
            PackedLongs.write(out, column, 0, text ? 0 : idLimit);
        }
        PackedLongs.write(out, newestMs, 0, idLimit);
        PackedLongs.write(out, newestSequences, 0, sequenced ? idLimit : 0);
    }

    static HashKeyTable read(StreamSchema schema, long seed, ByteReader in) {
        HashKeyTable keys = new HashKeyTable(schema, seed);
        keys.idLimit = in.getCount(MAX_KEYS);
        keys.sweepHand = in.getCount(keys.idLimit);
        keys.resize(keys.idLimit);
        for (int part = 0; part < keys.parts; part++) {
            keys.readPart(in, part);
        }
        PackedLongs.read(in, keys.newestMs, 0, keys.idLimit);
        PackedLongs.read(in, keys.newestSequences, 0, keys.sequenced ? keys.idLimit : 0);
        keys.index();
        return keys;
    }

    private void readPart(ByteReader in, int part) {
        long[] column = new long[idLimit];
        if (isText[part]) {
            for (int id = 0; id < idLimit; id++) {
                setText(part, id, in.getString());
                column[id] = hashOfText(stringPart(id, part));
            }
        } else {
            PackedLongs.read(in, column, 0, idLimit);
        }
        for (int id = 0; id < idLimit; id++) {
            records[id * parts + part] = column[id];
        }
    }

    private void setText(int part, int id, @Nullable String text) {
        textBytes += heapBytesOf(text) - heapBytesOf(texts[part][id]);
        texts[part][id] = text;
    }

    private static int heapBytesOf(@Nullable String text) {
        return text == null ? 0 : 40 + Character.BYTES * text.length();
    }

    private int reclaim(long floor, int sweepIds) {
        for (int left = Math.min(idLimit, sweepIds); left > 0; left--) {
            int id = sweepHand;
            sweepHand = (id + 1) % idLimit;
            if (StreamSchema.slideOf(newestMs[id]) <= floor) {
                slots.remove(id);
                reuses++;
                return id;
            }
        }
        return ABSENT;
    }

    private void resize(int ids) {
        records = Arrays.copyOf(records, Math.multiplyExact(ids, parts));
        newestMs = Arrays.copyOf(newestMs, ids);
        newestSequences = Arrays.copyOf(newestSequences, sequenced ? ids : 0);
        for (int part = 0; anyText && part < parts; part++) {
            texts[part] = Arrays.copyOf(texts[part], isText[part] ? ids : 0);
        }
    }

    private boolean matches(int id, ReadingBatch batch, int row) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]
                    ? !batch.strings(keyColumns[part])[row].equals(texts[part][id])
                    : records[id * parts + part] != batch.longs(keyColumns[part])[row]) {
                return false;
            }
        }
        return true;
    }

    private long partOf(ReadingBatch batch, int row, int part) {
        return isText[part] ? hashOfText(batch.strings(keyColumns[part])[row]) : batch.longs(keyColumns[part])[row];
    }

    private void hashTexts(String[] column, int from, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = mix(hashes[i], hashOfText(column[from + i]));
        }
    }

    /** Not String.hashCode, whose collisions are easy to come by. */
    private long hashOfText(String text) {
        long hash = seed + text.length();
        long word = 0;
        for (int i = 0; i < text.length(); i++) {
            word = word << Character.SIZE | text.charAt(i);
            if ((i & 3) == 3) {
                hash = mix(hash, word);
            }
        }
        return mix(hash, word);
    }

    private long hashOfId(int id) {
        long hash = seed;
        for (int part = 0; part < parts; part++) {
            hash = mix(hash, records[id * parts + part]);
        }
        return hash;
    }

    private static long mix(long hash, long value) {
        long input = hash ^ value;
        return (Math.multiplyHigh(input, MULTIPLIER) ^ (input * MULTIPLIER)) * MULTIPLIER;
    }
}
