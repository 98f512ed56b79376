package io.surety.ingest.leader;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.ingest.machine.RowChecks;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.MissingSlidesException;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.ListedRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Looks for a batch's identities among the readings that have spilled, at the leader, since applying an entry reads no file.
 * A saved reading never changes, so a row that is found has its verdict.
 */
final class SpillSearch {
    private final PartitionMachine machine;
    private final NavigableMap<Long, IntArrayList> suspects = new TreeMap<>();
    private final BitSet found = new BitSet();

    SpillSearch(PartitionMachine machine, RowChecks checks, ReadingBatch batch) {
        this.machine = machine;
        long oldest = machine.spills().oldestSlide();
        long[] timesMs = batch.longs(batch.schema().timeColumn());
        for (int row = 0; oldest != Long.MAX_VALUE && row < batch.size(); row++) {
            long slide = StreamSchema.slideOf(timesMs[row]);
            if (slide >= oldest
                    && checks.problem(batch, row) == null
                    && suspectId(batch, row, slide) != HashKeyTable.ABSENT) {
                suspects.computeIfAbsent(slide, _ -> new IntArrayList()).add(row);
            }
        }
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
        ListedRows saved = machine.spills().search(slide, wanted);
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
        int id = keys.find(batch, row);
        return id != HashKeyTable.ABSENT && machine.spills().mayHold(slide, id, 0) ? id : HashKeyTable.ABSENT;
    }
}
