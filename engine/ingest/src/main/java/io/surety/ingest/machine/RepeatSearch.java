package io.surety.ingest.machine;

import io.surety.ingest.log.NumberedBatch;
import io.surety.ingest.machine.Ruling.Finding;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.storage.block.BlockStore;
import io.surety.storage.block.FirstsSearch;
import io.surety.storage.block.HashKeyTable;
import io.surety.storage.block.PackedSearch;
import io.surety.storage.block.SlideReadings;
import io.surety.storage.block.Spills;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Finds the rows of one batch that repeat the identity of a reading in an open slide. */
final class RepeatSearch {
    private final BlockStore store;
    private final Spills spills;
    private final Tenure tenure;
    private final ReadingBatch batch;
    private final int[] ids;
    private final FirstsSearch ahead;
    private final long searchedSpills;
    private final @Nullable TopicOrder topics;

    /** It serves the rows before {@link #stepEnd}, from the first that needs it. */
    private @Nullable PackedSearch packedSearch;

    private int stepEnd;

    RepeatSearch(
            BlockStore store,
            Spills spills,
            Tenure tenure,
            NumberedBatch numbered,
            long searchedSpills,
            @Nullable TopicOrder topics) {
        this.store = store;
        this.spills = spills;
        this.tenure = tenure;
        this.searchedSpills = searchedSpills;
        this.topics = topics;
        batch = numbered.readings();
        ids = numbered.ids();
        ahead = store.buffers().of(FirstsSearch.class, FirstsSearch::new);
    }

    /** The rows before this one come next. */
    void beginStep(int end) {
        stepEnd = end;
        packedSearch = null;
        ahead.clear();
    }

    /** Null unless the row's identity is among a slide's readings, or may be in a spill that the leader has not searched. */
    @Nullable
    Finding lookUp(int row, int id, @Nullable SlideReadings readings) {
        HashKeyTable keys = store.keys();
        long timeMs = batch.longs(batch.schema().timeColumn())[row];
        if (id == HashKeyTable.ABSENT || readings == null) {
            return null;
        } else if (readings.isQuickToSearch(batch)) {
            Verdict saved = readings.compareFirstOf(id, batch, row, stepEnd, ids, ahead);
            return saved == null ? null : findingOf(saved);
        } else if (keys.isAfterNewest(id, timeMs, batch.sequenceOf(row))) {
            return null;
        }
        Verdict saved = topics == null ? null : topics.verdictOn(batch, row, store.closedThrough() < tenure.after());
        if (saved == Verdict.SAVED) {
            return null;
        }
        saved = saved != null ? saved : readings.compareLoose(id, batch, row);
        if (saved == null && readings.hasPacked(id)) {
            saved = packedSearchFrom(keys, row).compare(readings, id, batch, row);
        }
        if (saved == null) {
            return spills.mayHold(StreamSchema.slideOf(timeMs), id, searchedSpills) ? Finding.ELSEWHERE : null;
        }
        return findingOf(saved);
    }

    private static Finding findingOf(Verdict saved) {
        return saved == Verdict.DUPLICATE ? Finding.DUPLICATE : Finding.CONFLICT;
    }

    private PackedSearch packedSearchFrom(HashKeyTable keys, int from) {
        if (packedSearch == null) {
            BitSet wanted = new BitSet();
            for (int row = from; row < stepEnd; row++) {
                int id = ids[row] == HashKeyTable.ABSENT ? keys.find(batch, row) : ids[row];
                if (id != HashKeyTable.ABSENT) {
                    wanted.set(id);
                }
            }
            packedSearch = new PackedSearch(wanted);
        }
        return packedSearch;
    }
}
