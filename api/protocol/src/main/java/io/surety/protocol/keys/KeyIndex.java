package io.surety.protocol.keys;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keys numbered from 0, and the way back from a key to its number. The seed changes no number. */
public final class KeyIndex {
    public static final int MAX_KEYS = 4_000_000;
    public static final int ABSENT = KeySlots.ABSENT;

    /** What the stages load for so many rows is still in the cache for the next stage. */
    private static final int STAGE_ROWS = 256;

    // Searching for one row waits for each cache miss in turn, so it pays only between long runs.
    private static final int FREE_SEARCHES = 4;
    private static final int ROWS_A_SEARCH = 6;

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int[] keyColumns;
    private final boolean[] isText;
    private final long seed;
    private final int parts;
    private final KeySlots slots = new KeySlots(this::hashOfId);
    private final long[] hashes = new long[STAGE_ROWS];

    /** Each id's parts; for text, a hash. */
    private long[] records = {};

    private final String[][] texts;
    private int size;
    private int expectedId;
    private long textBytes;

    public KeyIndex(StreamSchema schema, long seed) {
        this.seed = seed;
        keyColumns = schema.keyColumns().stream().mapToInt(Integer::intValue).toArray();
        parts = keyColumns.length;
        isText = new boolean[parts];
        for (int part = 0; part < parts; part++) {
            isText[part] = schema.columns().get(keyColumns[part]).type().kind() == ColumnType.Kind.VARCHAR;
        }
        texts = new String[parts][0];
    }

    public int size() {
        return size;
    }

    /** How many keys fit before its arrays grow. */
    public int capacity() {
        return records.length / parts;
    }

    public long longPart(int id, int keyPosition) {
        return records[Objects.checkIndex(id, size) * parts + keyPosition];
    }

    public String stringPart(int id, int keyPosition) {
        return texts[keyPosition][Objects.checkIndex(id, size)];
    }

    public long textBytes() {
        return textBytes;
    }

    public long heapBytes() {
        long references = 0;
        for (String[] part : texts) {
            references += part.length;
        }
        return slots.heapBytes() + (long) Long.BYTES * records.length + Integer.BYTES * references + textBytes;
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

    /** Finds every row, into the same place of {@code ids}. */
    public void findAll(ReadingBatch batch, int[] ids) {
        for (int from = 0; from < batch.size(); from += STAGE_ROWS) {
            int end = Math.min(from + STAGE_ROWS, batch.size());
            int followed = findInOrder(batch, from, end, ids);
            findInStages(batch, followed, end - followed, ids);
        }
    }

    /** Gives an absent key the next id, or that of a key which is thereby forgotten. */
    public void put(int id, ReadingBatch batch, int row) {
        if (id < size) {
            slots.remove(id);
        } else if (size++ == capacity()) {
            resize(Math.min(MAX_KEYS, Math.max(64, size + size / 4)));
        }
        for (int part = 0; part < parts; part++) {
            records[id * parts + part] = partOf(batch, row, part);
            if (isText[part]) {
                setText(part, id, batch.strings(keyColumns[part])[row]);
            }
        }
        slots.add(id);
    }

    /** Sets a row's key columns. */
    public void copyKey(int id, ReadingBatch batch, int row) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]) {
                batch.strings(keyColumns[part])[row] = stringPart(id, part);
            } else {
                batch.longs(keyColumns[part])[row] = longPart(id, part);
            }
        }
    }

    /** Writes the keys, but not their number. */
    public void write(ByteWriter out) {
        long[] column = new long[size];
        for (int part = 0; part < parts; part++) {
            boolean text = isText[part];
            for (int id = 0; id < size; id++) {
                if (text) {
                    out.putString(texts[part][id]);
                } else {
                    column[id] = records[id * parts + part];
                }
            }
            PackedLongs.write(out, column, 0, text ? 0 : size);
        }
    }

    /** Fills an empty index. */
    public void read(ByteReader in, int keys) {
        size = keys;
        resize(keys);
        long[] column = new long[size];
        for (int part = 0; part < parts; part++) {
            PackedLongs.read(in, column, 0, isText[part] ? 0 : size);
            for (int id = 0; id < size; id++) {
                if (isText[part]) {
                    setText(part, id, in.getString());
                }
                records[id * parts + part] = isText[part] ? hashOfText(texts[part][id]) : column[id];
            }
        }
        slots.refill(size);
    }

    /**
     * Senders tend to repeat their order, which is that of the ids, so a row's id is mostly the one after the last. Returns
     * the row at which that has failed too often, or the end.
     */
    private int findInOrder(ReadingBatch batch, int from, int end, int[] ids) {
        int row = from;
        for (int searches = 0; row < end && searches <= FREE_SEARCHES + (row - from) / ROWS_A_SEARCH; ) {
            int run = matchingRun(batch, row, Math.min(end - row, size - expectedId));
            for (int i = 0; i < run; i++) {
                ids[row + i] = expectedId + i;
            }
            row += run;
            expectedId += run;
            if (row == end) {
                break;
            }
            int id = expectedId + 1;
            if (id >= size || !matches(id, batch, row)) {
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
            int equal = 0;
            if (isText[part]) {
                String[] column = batch.strings(keyColumns[part]);
                while (equal < run && texts[part][expectedId + equal].equals(column[row + equal])) {
                    equal++;
                }
            } else {
                long[] column = batch.longs(keyColumns[part]);
                for (int at = expectedId * parts + part; equal < run && records[at] == column[row + equal]; ) {
                    equal++;
                    at += parts;
                }
            }
            run = equal;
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
                                : !texts[part][id].equals(text[from + i]))) {
                    ids[from + i] = find(batch, from + i);
                }
            }
        }
    }

    private void setText(int part, int id, String text) {
        textBytes += heapBytesOf(text) - heapBytesOf(texts[part][id]);
        texts[part][id] = text;
    }

    private static int heapBytesOf(@Nullable String text) {
        return text == null ? 0 : 40 + Character.BYTES * text.length();
    }

    private void resize(int ids) {
        records = Arrays.copyOf(records, Math.multiplyExact(ids, parts));
        for (int part = 0; part < parts; part++) {
            texts[part] = Arrays.copyOf(texts[part], isText[part] ? ids : 0);
        }
    }

    private boolean matches(int id, ReadingBatch batch, int row) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]
                    ? !texts[part][id].equals(batch.strings(keyColumns[part])[row])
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
