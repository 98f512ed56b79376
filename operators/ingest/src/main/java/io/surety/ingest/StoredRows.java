package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.RowSet;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Valid rows whose identities the leader must look for on its disk, a slide at a time. What is stored there never changes,
 * so one replica can tell by itself whether each is a duplicate or a conflict.
 */
abstract sealed class StoredRows permits LateRows, SpilledRows {
    final PartitionMachine machine;
    final Details details;
    private final ReadingBatch batch;

    /** The batch's row for each of these, in slide order. */
    private final int[] rows;

    private final int[] requestRows;
    private final long[] timesMs;
    private int next;

    /** It keeps the batch, and may reorder the array. */
    StoredRows(PartitionMachine machine, Details details, ReadingBatch batch, int[] rows, IntUnaryOperator requestRow) {
        this.machine = machine;
        this.details = details;
        this.batch = batch;
        this.rows = rows;
        timesMs = batch.longs(batch.schema().timeColumn());
        for (int index = 1; index < rows.length; index++) {
            if (slideOf(rows[index]) < slideOf(rows[index - 1])) {
                IntArrays.stableSort(rows, (one, other) -> Long.compare(slideOf(one), slideOf(other)));
                break;
            }
        }
        requestRows = Arrays.stream(rows).map(requestRow).toArray();
    }

    /** A slide's stored readings of these keys at least, or null if it no longer has them to search. */
    abstract @Nullable RowSet search(long slide, BitSet keyIds, long arrivalMs);

    /** Deals with the rows of one slide that have no match. */
    interface Rest {
        void take(int row, int requestRow);
    }

    abstract Rest restOf(long slide, long arrivalMs, Receipt.Builder receipt);

    long newestSlide() {
        return slideOf(rows[rows.length - 1]);
    }

    boolean done() {
        return next == rows.length;
    }

    /** @throws MissingSlidesException if the next slide's readings await repair */
    void judgeNextSlide(long arrivalMs, Receipt.Builder receipt) {
        long slide = slideOf(rows[next]);
        int from = next;
        while (next < rows.length && timesMs[rows[next]] < slide * 1000) {
            next++;
        }
        ReadingBatch readings = batch.select(Arrays.copyOfRange(rows, from, next));
        int[] ids = new int[readings.size()];
        BitSet suspects = findSuspects(readings, ids);
        RowSet saved = suspects.isEmpty() ? null : search(slide, suspects, arrivalMs);
        Rest rest = restOf(slide, arrivalMs, receipt);
        for (int row = 0; row < ids.length; row++) {
            boolean known = ids[row] != HashKeyTable.ABSENT;
            Verdict earlier = saved != null && known ? saved.compare(ids[row], readings, row) : null;
            if (earlier != null) {
                receipt.give(requestRows[from + row], earlier, earlier == Verdict.CONFLICT ? details.conflict : "");
            } else if (known || machine.spec().keys().contains(readings.hashOf(row))) {
                rest.take(rows[from + row], requestRows[from + row]);
            } else {
                receipt.give(requestRows[from + row], Verdict.INVALID, details.wrongPartition);
            }
        }
    }

    /** Finds the rows' ids, and returns those of the keys that may have these readings already. */
    private BitSet findSuspects(ReadingBatch readings, int[] ids) {
        HashKeyTable keys = machine.store().keys();
        keys.findAll(readings, ids);
        long[] times = readings.longs(readings.schema().timeColumn());
        BitSet suspects = new BitSet();
        for (int row = 0; row < ids.length; row++) {
            if (ids[row] != HashKeyTable.ABSENT
                    && !keys.isAfterNewest(ids[row], times[row], readings.sequenceOf(row))) {
                suspects.set(ids[row]);
            }
        }
        return suspects;
    }

    private long slideOf(int row) {
        return StreamSchema.slideOf(timesMs[row]);
    }
}
