package io.surety.storage.block;

import io.surety.protocol.keys.KeyedRows;
import io.surety.protocol.keys.Run;
import java.util.Arrays;
import java.util.List;

/**
 * Lays a slide's runs out as its block wants them, with no sort: a key's first reading belongs at the rank of its id in
 * the slide's bitmap. An orderly sender's run is unpacked straight into its place. Further readings of a key follow in the
 * order of their ids, and then as they were saved, so the block does not depend on how they were grouped into runs.
 */
final class RunCollector {
    /** With fewer readings than one for so many ids, listing them takes less than a bitmap. */
    private static final int MOST_IDS_A_ROW = 16;

    private final RowBuffers buffers;
    private final int size;
    private final long[] keyBits;
    private final int[] ranks;
    private final int keys;
    private final boolean timed;
    private final KeyedRows rows;
    private final KeyedRows further;

    /** The keys that have had their first reading. Empty if none has a second. */
    private final long[] placed;

    private RunCollector(int columnCount, Presence presence, List<Run> runs, RowBuffers buffers) {
        this.buffers = buffers;
        size = runs.stream().mapToInt(Run::rows).sum();
        int lastId = runs.stream().mapToInt(Run::lastId).max().orElse(0);
        keyBits = new long[lastId / MOST_IDS_A_ROW > size ? 0 : lastId / Long.SIZE + 1];
        ranks = new int[keyBits.length];
        int rank = 0;
        for (int word = 0; word < keyBits.length; word++) {
            keyBits[word] = presence.word(word);
            ranks[word] = rank;
            rank += Long.bitCount(keyBits[word]);
        }
        keys = rank;
        placed = new long[keys < size ? keyBits.length : 0];
        timed = runs.stream().anyMatch(run -> run.commonMs() != 0);
        rows = buffers.forSlide(columnCount, size);
        further = new KeyedRows(columnCount).resize(size - keys).resize(0);
    }

    /** The result holds until the loop collects another slide. A key's runs must be in the order saved. */
    static SlideRows collect(int columnCount, Presence presence, List<Run> runs, RowBuffers buffers) {
        RunCollector collector = new RunCollector(columnCount, presence, runs, buffers);
        runs.forEach(collector::add);
        return collector.finish();
    }

    private void add(Run run) {
        if (keys == size && rankOf(run.lastId()) - rankOf(run.firstId()) == run.rows() - 1) {
            run.decodeValues(rows, rankOf(run.firstId()), timed);
            return;
        }
        KeyedRows decoded = run.decode(buffers.forRun(rows.columnCount()));
        if (keys == 0) {
            further.addAll(decoded, 0, decoded.size());
            return;
        }
        int[] places = decoded.ids();
        int count = keys == size ? decoded.size() : setRepeatsAside(decoded);
        for (int row = 0; row < count; row++) {
            places[row] = rankOf(places[row]);
        }
        if (timed) {
            scatter(decoded.milliseconds(), places, count, rows.milliseconds());
        }
        for (int position = 0; position < rows.columnCount(); position++) {
            scatter(decoded.column(position), places, count, rows.column(position));
        }
    }

    /** Returns how many rows are left. */
    private int setRepeatsAside(KeyedRows decoded) {
        int left = 0;
        for (int row = 0; row < decoded.size(); row++) {
            int id = decoded.ids()[row];
            if ((placed[id >>> 6] & 1L << id) != 0) {
                further.add(decoded, row);
            } else if (left++ < row) {
                decoded.set(left - 1, decoded, row);
            }
            placed[id >>> 6] |= 1L << id;
        }
        return left;
    }

    private SlideRows finish() {
        further.copyByKey(buffers.sorter(), rows, keys);
        long[][] columns = new long[rows.columnCount()][];
        Arrays.setAll(columns, rows::column);
        return new SlideRows(
                size, keyBits, Arrays.copyOfRange(rows.ids(), keys, size), columns, timed ? rows.milliseconds() : null);
    }

    private int rankOf(int id) {
        return ranks[id >>> 6] + Long.bitCount(keyBits[id >>> 6] & (1L << id) - 1);
    }

    private static void scatter(long[] values, int[] places, int count, long[] target) {
        for (int row = 0; row < count; row++) {
            target[places[row]] = values[row];
        }
    }
}
