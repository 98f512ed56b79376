package io.surety.ingest.leader;

import io.surety.ingest.Receipt;
import io.surety.ingest.log.SentBatch;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.kernels.Kernels;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.HashKeyTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Valid rows that came too late to be saved. A closed slide never changes, so one replica can tell by itself whether each
 * is a duplicate, a conflict or late.
 */
final class LateRows {
    private static final long YEAR_SECONDS = 366 * 86_400;

    private final PartitionMachine machine;
    private final Details details;
    /** In slide order. */
    private final ReadingBatch readings;

    private final long[] timesMs;
    private final int[] requestRows;
    private final int[] ids;
    private int next;

    /** Takes some rows of a batch, given its times and a way to copy them with their keys. It may reorder the array. */
    LateRows(
            PartitionMachine machine,
            Details details,
            long[] batchTimesMs,
            int[] rows,
            IntUnaryOperator requestRow,
            Function<int[], ReadingBatch> copy) {
        this.machine = machine;
        this.details = details;
        sortBySlide(rows, batchTimesMs);
        readings = copy.apply(rows);
        timesMs = readings.longs(readings.schema().timeColumn());
        requestRows = new int[rows.length];
        Arrays.setAll(requestRows, index -> requestRow.applyAsInt(rows[index]));
        ids = new int[rows.length];
    }

    /**
     * The verdicts of a batch whose slides have closed, if each row comes after its key's newest reading; otherwise null. A
     * sender that has fallen behind sends only such, and catches up only if they cost far less than saving. So nothing is copied.
     *
     * @param sent has rows, all valid
     */
    static @Nullable Verdicts ifAllLate(PartitionMachine machine, Details details, SentBatch sent, long clockMs) {
        ReadingBatch batch = sent.readings();
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long[] extremes = new long[2];
        Kernels.best().extremes(timesMs, 0, batch.size(), extremes);
        long oldest = StreamSchema.slideOf(extremes[0]);
        long newest = StreamSchema.slideOf(extremes[1]);
        String detail = lateDetail(machine, details, oldest, clockMs);
        if (newest > Math.min(oldest + 1, machine.store().closedThrough())
                || !detail.equals(lateDetail(machine, details, newest, clockMs))) {
            return null;
        }
        HashKeyTable keys = machine.store().keys();
        int[] ids = sent.findIds(keys);
        for (int row = 0; row < batch.size(); row++) {
            if (ids[row] == HashKeyTable.ABSENT
                    ? !machine.spec().keys().contains(batch.hashOf(row))
                    : !keys.isAfterNewest(ids[row], timesMs[row], batch.sequenceOf(row))) {
                return null;
            }
        }
        return new Verdicts(batch.size(), List.of(new Verdicts.Run(0, batch.size() - 1, Verdict.LATE, detail)));
    }

    private static void sortBySlide(int[] rows, long[] timesMs) {
        for (int index = 1; index < rows.length; index++) {
            if (StreamSchema.slideOf(timesMs[rows[index]]) < StreamSchema.slideOf(timesMs[rows[index - 1]])) {
                IntArrays.stableSort(
                        rows,
                        (one, other) ->
                                Long.compare(StreamSchema.slideOf(timesMs[one]), StreamSchema.slideOf(timesMs[other])));
                return;
            }
        }
    }

    long newestSlide() {
        return StreamSchema.slideOf(timesMs[readings.size() - 1]);
    }

    boolean done() {
        return next == readings.size();
    }

    /**
     * Gives the rows of the next slide their verdicts.
     *
     * @throws MissingSlidesException if its block awaits repair
     */
    void judgeNextSlide(long clockMs, Receipt.Builder receipt) {
        long slide = StreamSchema.slideOf(timesMs[next]);
        int from = next;
        while (next < readings.size() && timesMs[next] < slide * 1000) {
            next++;
        }
        BlockStore store = machine.store();
        if (slide > store.closedThrough()) {
            // It is a child's, by a fence that came before the close, or is still open for a loan or under new terms.
            Arrays.stream(requestRows, from, next).forEach(receipt::handBack);
            return;
        }
        boolean forgotten = isForgotten(machine, slide, clockMs);
        String lateDetail = lateDetail(machine, details, slide, clockMs);
        int[] suspects = findSuspects(from, next, forgotten);
        @Nullable Verdict[] found = new Verdict[next - from];
        if (suspects.length > 0) {
            store.search(slide, readings, suspects, ids, (verdict, row) -> found[row - from] = verdict);
        }
        for (int row = from; row < next; row++) {
            Verdict verdict = verdictOf(row, found[row - from]);
            String detail = switch (verdict) {
                case LATE -> lateDetail;
                case CONFLICT -> details.conflict;
                case INVALID -> details.wrongPartition;
                default -> "";
            };
            receipt.give(requestRows[row], verdict, detail);
        }
    }

    private static boolean isForgotten(PartitionMachine machine, long slide, long clockMs) {
        // The floor starts at the origin. Before a child's, its parent may have saved readings.
        return slide <= machine.forgottenThrough(clockMs)
                || (slide <= machine.store().floor() && slide > machine.spec().streamOrigin());
    }

    private static String lateDetail(PartitionMachine machine, Details details, long slide, long clockMs) {
        if (!isForgotten(machine, slide, clockMs)) {
            return details.late(machine.timetable().latenessMs(slide));
        }
        boolean misdated = slide <= machine.spec().streamOrigin() - YEAR_SECONDS;
        return misdated ? details.beforeStart((slide - 1) * 1000) : details.forgotten;
    }

    /** Finds the rows' ids, and returns the rows that may have been saved already. */
    private int[] findSuspects(int from, int to, boolean forgotten) {
        HashKeyTable keys = machine.store().keys();
        IntArrayList suspects = new IntArrayList();
        for (int row = from; row < to; row++) {
            if ((row - from) % HashKeyTable.LOOKUP_ROWS == 0) {
                keys.findAll(readings, row, Math.min(HashKeyTable.LOOKUP_ROWS, to - row), ids);
            }
            if (!forgotten
                    && ids[row] != HashKeyTable.ABSENT
                    && !keys.isAfterNewest(ids[row], timesMs[row], readings.sequenceOf(row))) {
                suspects.add(row);
            }
        }
        return suspects.toIntArray();
    }

    private Verdict verdictOf(int row, @Nullable Verdict earlier) {
        if (ids[row] == HashKeyTable.ABSENT) {
            return machine.spec().keys().contains(readings.hashOf(row)) ? Verdict.LATE : Verdict.INVALID;
        }
        Verdict byRank = earlier == null ? null : machine.verdictByRank(readings, row);
        if (byRank != null) {
            return byRank == Verdict.SAVED ? Verdict.LATE : byRank;
        }
        return earlier == null ? Verdict.LATE : earlier;
    }
}
