package io.surety.protocol.keys;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sorts a batch's rows by slide and key id, and packs them as runs. One object serves batch after batch of a stream. */
public final class RunPacker {
    private static final int ID_BITS = 22;

    /** So many slides, 36 hours, fit the sort. Rows outside them stay strangers. */
    private static final int SLIDES = 1 << (Long.SIZE - 1 - ID_BITS - RadixSort.ROW_BITS);

    /** Where the batch's middle row lies among them. Its bits alternate, so that nearby slides differ in few. */
    private static final int MIDDLE_SLIDE = SLIDES / 3 * 2;

    /**
     * A batch's rows in a new order: those of the runs, then the strangers.
     *
     * @param sourceRows where each of them was in the batch
     */
    public record Packed(List<Run> runs, ReadingBatch strangers, int[] sourceRows) {}

    private final int[] stored;
    private final KeyedRows rows;
    private final RadixSort sorter = new RadixSort();

    public RunPacker(StreamSchema schema) {
        stored = KeyedRows.columnsOf(schema);
        rows = new KeyedRows(stored.length);
    }

    /** Rows of one key and slide keep their order. Those whose id is {@link KeyIndex#ABSENT} are strangers. */
    public Packed pack(ReadingBatch batch, int[] ids) {
        int size = batch.size();
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long firstSlide = size == 0 ? 0 : StreamSchema.slideOf(timesMs[size / 2]) - MIDDLE_SLIDE;
        long[] order = sorter.entries(size);
        int[] sourceRows = new int[size];
        int numbered = 0;
        for (int row = 0; row < size; row++) {
            long slide = StreamSchema.slideOf(timesMs[row]) - firstSlide;
            if (ids[row] != KeyIndex.ABSENT && slide >= 0 && slide < SLIDES) {
                order[numbered++] = (slide << ID_BITS | ids[row]) << RadixSort.ROW_BITS | row;
            } else {
                sourceRows[row - numbered] = row;
            }
        }
        int[] strangerRows = Arrays.copyOf(sourceRows, size - numbered);
        System.arraycopy(strangerRows, 0, sourceRows, numbered, strangerRows.length);
        order = sorter.sort(numbered);
        List<Run> runs = new ArrayList<>();
        for (int from = 0, end = 0; from < numbered; from = end) {
            long slide = order[from] >>> (ID_BITS + RadixSort.ROW_BITS);
            while (end < numbered && order[end] >>> (ID_BITS + RadixSort.ROW_BITS) == slide) {
                sourceRows[end] = RadixSort.rowOf(order[end]);
                end++;
            }
            gather(batch, ids, sourceRows, from, end - from, firstSlide + slide);
            runs.addAll(Run.allOf(firstSlide + slide, rows));
        }
        return new Packed(runs, batch.select(strangerRows), sourceRows);
    }

    /** Adds a run's rows to a batch, with all but their keys. Returns their ids, which hold until the next call. */
    public int[] unpack(Run run, ReadingBatch batch) {
        run.decode(rows);
        int at = batch.size();
        batch.resize(at + run.rows());
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long startMs = StreamSchema.startMs(run.slide());
        for (int row = 0; row < run.rows(); row++) {
            timesMs[at + row] = startMs + rows.milliseconds()[row];
        }
        for (int position = 0; position < stored.length; position++) {
            System.arraycopy(rows.column(position), 0, batch.longs(stored[position]), at, run.rows());
        }
        return rows.ids();
    }

    private void gather(ReadingBatch batch, int[] ids, int[] sourceRows, int from, int count, long slide) {
        int[] sortedIds = rows.resize(count).ids();
        long[] milliseconds = rows.milliseconds();
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long startMs = StreamSchema.startMs(slide);
        for (int row = 0; row < count; row++) {
            sortedIds[row] = ids[sourceRows[from + row]];
            milliseconds[row] = timesMs[sourceRows[from + row]] - startMs;
        }
        for (int position = 0; position < stored.length; position++) {
            long[] source = batch.longs(stored[position]);
            long[] target = rows.column(position);
            for (int row = 0; row < count; row++) {
                target[row] = source[sourceRows[from + row]];
            }
        }
    }
}
