package io.surety.storage.block;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compares some resent rows with their keys' first readings in a block. A row alone waits for four cache misses in turn, so each step
 * is taken for all of them, and their misses overlap. A row that it does not find may still be among the extras.
 */
public final class FirstsSearch {
    private static final int MOST_ROWS = 32;
    private static final int LINE_BYTES = 64;
    /** A tile's bitmap of keys, and that of its first column's zeros. */
    private static final int HEAD_BYTES = 5 * LINE_BYTES;

    /** A row's way through its tile. */
    private static final class Probe {
        final TileColumn.Spot spot = new TileColumn.Spot();
        int row;
        int keyId;
        /** Of its key's first reading, or negative. */
        int rowInTile;

        int tileRows;
        int at;
        int end;
        long[] values = {};
    }

    private final Probe[] probes = new Probe[MOST_ROWS];
    private final @Nullable Verdict[] verdicts = new Verdict[MOST_ROWS];
    private int size;

    /** Only stops the compiler from dropping a fetch. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private int fetched;

    public FirstsSearch() {
        Arrays.setAll(probes, _ -> new Probe());
    }

    public void clear() {
        size = 0;
    }

    boolean isFull() {
        return size == MOST_ROWS;
    }

    void add(int row, int keyId) {
        probes[size].row = row;
        probes[size++].keyId = keyId;
    }

    /** DUPLICATE or CONFLICT if the last search found a row, with this id. Otherwise null. */
    @Nullable
    Verdict verdictOn(int row, int keyId) {
        for (int index = 0; index < size; index++) {
            if (probes[index].row == row) {
                return probes[index].keyId == keyId ? verdicts[index] : null;
            }
        }
        return null;
    }

    /** Whether the last search had this row or a later one, if its rows ascended. */
    boolean reaches(int row) {
        return size > 0 && probes[size - 1].row >= row;
    }

    /** For the rows that have been added. It moves the cursor. */
    void search(Tiles tiles, BlockColumns known, ReadingBatch batch) {
        byte[] bytes = tiles.bytes();
        for (int index = 0; index < size; index++) {
            probes[index].at = tiles.startOf(probes[index].keyId / Tiles.KEYS);
        }
        fetch(bytes, HEAD_BYTES);
        int turns = tiles.turnsOf(known);
        for (int index = 0; index < size; index++) {
            enter(probes[index], tiles, turns);
        }
        for (int turn = 0; turn < turns; turn++) {
            readColumn(bytes, turn);
        }
        for (int index = 0; index < size; index++) {
            Probe probe = probes[index];
            boolean found = probe.rowInTile >= 0 && tiles.compareMoments(probe.values, batch, probe.row) == 0;
            verdicts[index] = found ? tiles.compareValues(probe.values, known, batch, probe.row) : null;
        }
    }

    private static void enter(Probe probe, Tiles tiles, int turns) {
        probe.rowInTile = tiles.seekFirstOf(probe.keyId);
        probe.tileRows = tiles.size();
        probe.at = probe.rowInTile < 0 ? 0 : tiles.columnsStart();
        probe.end = probe.rowInTile < 0 ? 0 : tiles.end();
        probe.values = probe.values.length < turns ? new long[turns] : probe.values;
    }

    private void readColumn(byte[] bytes, int turn) {
        for (int index = 0; index < size; index++) {
            Probe probe = probes[index];
            probe.spot.clear();
            // A tile ends with the last column in which it has a value.
            if (probe.at < probe.end) {
                ByteReader in = new ByteReader(bytes, probe.at, bytes.length - probe.at);
                TileColumn.locate(in, probe.tileRows, probe.rowInTile, probe.spot);
                probe.at = in.skip(0);
            }
        }
        fetch(bytes, 1);
        for (int index = 0; index < size; index++) {
            probes[index].values[turn] = probes[index].spot.read(bytes);
        }
    }

    private void fetch(byte[] bytes, int length) {
        int sum = 0;
        for (int index = 0; bytes.length > 0 && index < size; index++) {
            Probe probe = probes[index];
            for (int ahead = 0; ahead < length; ahead += LINE_BYTES) {
                sum += bytes[Math.clamp(probe.at + ahead, 0, bytes.length - 1)];
            }
            sum += bytes[Math.min(probe.spot.firstByte(), bytes.length - 1)];
        }
        fetched = sum;
    }
}
