package io.surety.storage.block;

import static io.surety.storage.block.KeySlots.ABSENT;

import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.protocol.numbered.Proof;
import io.surety.storage.HeapSize;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Holds each id's key, and finds a key's id. Which ids are in use is for its {@link HashKeyTable} to say. */
final class KeyIndex {
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final int[] keyColumns;
    private final boolean[] isText;
    private final boolean anyText;
    private final long seed;
    private final int parts;
    private final KeySlots slots = new KeySlots(this::hashOfId);
    private final long[] hashes = new long[HashKeyTable.LOOKUP_ROWS];

    /** Each id's parts; for text, a hash. */
    private long[] records = new long[0];

    private final @Nullable String[][] texts;
    private long textBytes;

    /** Each id's key as a {@link Proof} has it, if some part is text. Others are quick to make from their records. */
    private long[] digests = new long[0];

    KeyIndex(StreamSchema schema, long seed) {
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
        texts = new String[parts][0];
    }

    long textBytes() {
        return textBytes;
    }

    long heapBytes() {
        return slots.heapBytes()
                + HeapSize.of(records)
                + HeapSize.of(digests)
                + (anyText ? HeapSize.ofArray(records.length, HeapSize.REFERENCE) : 0)
                + textBytes;
    }

    long longPart(int id, int part) {
        return records[id * parts + part];
    }

    String stringPart(int id, int part) {
        return Objects.requireNonNull(texts[part][id], "the key was freed");
    }

    /** Sets the key columns of every row whose id is not ABSENT. */
    void copyKeys(int[] ids, ReadingBatch batch) {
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

    /** Each loop is short, so that its cache misses overlap. */
    long proofOf(int[] ids, int count) {
        long proof = 0;
        for (int from = 0; from < count; from += hashes.length) {
            int size = Math.min(hashes.length, count - from);
            loadDigests(ids, from, size);
            for (int i = 0; i < size; i++) {
                proof += Proof.of(hashes[i], ids[from + i]);
            }
        }
        return proof;
    }

    private void loadDigests(int[] ids, int from, int size) {
        if (anyText) {
            for (int i = 0; i < size; i++) {
                hashes[i] = digests[ids[from + i]];
            }
            return;
        }
        for (int i = 0; i < size; i++) {
            hashes[i] = records[ids[from + i] * parts];
        }
        for (int i = 0; i < size; i++) {
            hashes[i] = Proof.fold(Proof.SEED, hashes[i]);
        }
        for (int part = 1; part < parts; part++) {
            for (int i = 0; i < size; i++) {
                hashes[i] = Proof.fold(hashes[i], records[ids[from + i] * parts + part]);
            }
        }
    }

    private void noteDigest(int id) {
        long digest = Proof.SEED;
        for (int part = 0; part < parts; part++) {
            digest = Proof.fold(
                    digest, isText[part] ? Proof.partOf(Proof.SEED, stringPart(id, part)) : longPart(id, part));
        }
        digests[id] = digest;
    }

    /** The id of a row's key, or ABSENT. */
    int find(ReadingBatch batch, int row) {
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

    /** Each step is a short loop of independent loads, so that their cache misses overlap. */
    void findInStages(ReadingBatch batch, int from, int count, int[] ids) {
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
            if (isText[part]) {
                confirmTexts(batch, part, from, count, ids);
            } else {
                confirmNumbers(batch, part, from, count, ids);
            }
        }
    }

    private void confirmNumbers(ReadingBatch batch, int part, int from, int count, int[] ids) {
        for (int i = 0; i < count && records.length > 0; i++) {
            hashes[i] = records[Math.max(0, ids[from + i]) * parts + part];
        }
        long[] column = batch.longs(keyColumns[part]);
        for (int i = 0; i < count; i++) {
            if (hashes[i] != column[from + i] && ids[from + i] != ABSENT) {
                ids[from + i] = find(batch, from + i);
            }
        }
    }

    /** A known text is three loads away. */
    private void confirmTexts(ReadingBatch batch, int part, int from, int count, int[] ids) {
        @Nullable String[] known = new String[count];
        for (int i = 0; i < count; i++) {
            known[i] = ids[from + i] == ABSENT ? null : texts[part][ids[from + i]];
        }
        for (int i = 0; i < count; i++) {
            String text = known[i];
            hashes[i] = text == null ? -1 : text.length();
        }
        String[] column = batch.strings(keyColumns[part]);
        for (int i = 0; i < count; i++) {
            String text = column[from + i];
            if (ids[from + i] != ABSENT && (hashes[i] != text.length() || !text.equals(known[i]))) {
                ids[from + i] = find(batch, from + i);
            }
        }
    }

    /** How many rows from this one on have the keys of the ids from {@code firstId} on, up to a limit. */
    int matchingRun(ReadingBatch batch, int row, int firstId, int limit) {
        int run = limit;
        // The last part is the finest, and so finds the run's end soonest.
        for (int part = parts - 1; part >= 0; part--) {
            if (isText[part]) {
                run = matchingTexts(batch.strings(keyColumns[part]), row, texts[part], firstId, run);
                continue;
            }
            long[] column = batch.longs(keyColumns[part]);
            int equal = 0;
            for (int at = firstId * parts + part; equal < run && records[at] == column[row + equal]; at += parts) {
                equal++;
            }
            run = equal;
        }
        return run;
    }

    /** Lengths are compared first, a growing number at a time, so that the cache misses of the known texts overlap. */
    private static int matchingTexts(String[] column, int row, @Nullable String[] known, int firstId, int limit) {
        for (int equal = 0, fetched = 0; equal < limit; equal++) {
            if (equal == fetched) {
                fetched = equalLengths(column, row, known, firstId, equal, Math.min(limit, 2 * equal + 1));
            }
            if (equal == fetched || !column[row + equal].equals(known[firstId + equal])) {
                return equal;
            }
        }
        return limit;
    }

    private static int equalLengths(String[] column, int row, @Nullable String[] known, int firstId, int from, int to) {
        for (int i = from; i < to; i++) {
            String text = known[firstId + i];
            if (text == null || text.length() != column[row + i].length()) {
                return i;
            }
        }
        return to;
    }

    boolean matches(int id, ReadingBatch batch, int row) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]
                    ? !batch.strings(keyColumns[part])[row].equals(texts[part][id])
                    : records[id * parts + part] != batch.longs(keyColumns[part])[row]) {
                return false;
            }
        }
        return true;
    }

    /** Gives an id a row's key, by which it is then found. */
    void put(int id, ReadingBatch batch, int row) {
        for (int part = 0; part < parts; part++) {
            records[id * parts + part] = partOf(batch, row, part);
            if (isText[part]) {
                setText(part, id, batch.strings(keyColumns[part])[row]);
            }
        }
        if (anyText) {
            noteDigest(id);
        }
        slots.add(id);
    }

    /** The id is no longer found, but keeps its key. */
    void remove(int id) {
        slots.remove(id);
    }

    /** Lets just these ids be found, by the keys that they have. */
    void replaceAll(int[] ids) {
        for (int at = 0; anyText && at < ids.length; at++) {
            noteDigest(ids[at]);
        }
        slots.replaceAll(ids);
    }

    void dropTexts(int id) {
        for (int part = 0; part < parts; part++) {
            if (isText[part]) {
                setText(part, id, null);
            }
        }
    }

    void resize(int ids) {
        records = Arrays.copyOf(records, Math.multiplyExact(ids, parts));
        digests = Arrays.copyOf(digests, anyText ? ids : 0);
        for (int part = 0; anyText && part < parts; part++) {
            texts[part] = Arrays.copyOf(texts[part], isText[part] ? ids : 0);
        }
    }

    void write(ByteWriter out, int idLimit) {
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
    }

    /** None of the ids is found until {@link #replaceAll}. */
    void read(ByteReader in, int idLimit) {
        for (int part = 0; part < parts; part++) {
            readPart(in, part, idLimit);
        }
    }

    private void readPart(ByteReader in, int part, int idLimit) {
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

    private long partOf(ReadingBatch batch, int row, int part) {
        return isText[part] ? hashOfText(batch.strings(keyColumns[part])[row]) : batch.longs(keyColumns[part])[row];
    }

    private void hashTexts(String[] column, int from, int count) {
        for (int i = 0; i < count; i++) {
            hashes[i] = mix(hashes[i], hashOfText(column[from + i]));
        }
    }

    private long hashOfText(String text) {
        return Proof.partOf(seed, text);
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
