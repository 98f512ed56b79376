package io.surety.ingest.leader;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.PickedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a batch's identities among the readings that have spilled, at the leader, since applying an entry reads no file.
 * A saved reading never changes, so a row that is found has its verdict.
 */
final class SpillSearch {
    private static final int MOST_SLIDES_AT_ONCE = 32;
    private static final int MOST_ROWS_AT_ONCE = 1 << 12;

    private final PartitionMachine machine;
    private final int @Nullable [] sentIds;
    private final NavigableMap<Long, IntArrayList> suspects = new TreeMap<>();
    private final BitSet found = new BitSet();
    private int suspectRows;

    /** @param ids of the rows that came with one in place of their key, and otherwise ABSENT. Null if all rows have their keys. */
    SpillSearch(PartitionMachine machine, ReadingBatch batch, int @Nullable [] ids, IntPredicate isValid) {
        this.machine = machine;
        this.sentIds = ids;
        long oldest = machine.spills().oldestSlide();
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        long lastSlide = Long.MIN_VALUE;
        boolean spilled = false;
        for (int row = 0; oldest != Long.MAX_VALUE && row < batch.size(); row++) {
            long slide = StreamSchema.slideOf(timesMs[row]);
            spilled = slide == lastSlide ? spilled : machine.spills().hasAnyOf(slide);
            lastSlide = slide;
            if (spilled && isValid.test(row) && suspectId(batch, row, slide) != HashKeyTable.ABSENT) {
                suspects.computeIfAbsent(slide, _ -> new IntArrayList()).add(row);
                suspectRows++;
            }
        }
    }

    /** Whether all of it would not hold up the loop. */
    boolean isShort() {
        return suspects.size() <= MOST_SLIDES_AT_ONCE && suspectRows <= MOST_ROWS_AT_ONCE;
    }

    boolean foundAny() {
        return !found.isEmpty();
    }

    boolean done() {
        return suspects.isEmpty();
    }

    /**
     * Searches one slide, so that reading many does not hold up the loop.
     *
     * @throws MissingSlidesException if a spill awaits repair
     */
    void searchNextSlide(ReadingBatch batch, ObjIntConsumer<Verdict> onFound) {
        Map.Entry<Long, IntArrayList> next = suspects.pollFirstEntry();
        long slide = next.getKey();
        int[] rows = next.getValue().toIntArray();
        // Its pages may have come back since the batch did.
        int[] ids = IntStream.of(rows).map(row -> suspectId(batch, row, slide)).toArray();
        BitSet wanted = new BitSet();
        IntStream.of(ids).filter(id -> id != HashKeyTable.ABSENT).forEach(wanted::set);
        if (wanted.isEmpty()) {
            return;
        }
        PickedRows saved = machine.spills().search(slide, wanted);
        for (int index = 0; index < rows.length; index++) {
            Verdict verdict = ids[index] == HashKeyTable.ABSENT ? null : saved.compare(ids[index], batch, rows[index]);
            if (verdict != null) {
                found.set(rows[index]);
                onFound.accept(verdict, rows[index]);
            }
        }
    }

    int[] rowsNotFound(ReadingBatch batch) {
        return IntStream.range(0, batch.size()).filter(row -> !found.get(row)).toArray();
    }

    private int suspectId(ReadingBatch batch, int row, long slide) {
        if (machine.verdictByRank(batch, row) != null) {
            return HashKeyTable.ABSENT;
        }
        HashKeyTable keys = machine.store().keys();
        int id = sentIds != null && sentIds[row] != HashKeyTable.ABSENT ? sentIds[row] : keys.find(batch, row);
        return id != HashKeyTable.ABSENT && machine.spills().mayHold(slide, id, 0) ? id : HashKeyTable.ABSENT;
    }
}
