package io.surety.ingest.replica;

import io.surety.consensus.store.CopiedLog;
import io.surety.ingest.PartitionListener;
import io.surety.ingest.PartitionSpec;
import io.surety.ingest.Terms;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.protocol.StreamSchema;
import io.surety.storage.SlideLog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A partition as a copied log leaves it, outside any cluster. */
public final class ReplayedPartition {
    private static final PartitionListener NOBODY = new PartitionListener() {
        @Override
        public void slidesClosed() {}

        @Override
        public void restored() {}
    };

    private final PartitionMachine machine;

    /** The slides that the log closes, and the pages that it spills, are written to their logs. */
    public ReplayedPartition(PartitionSpec spec, CopiedLog log, SlideLog blocks, SlideLog spills) {
        machine = new PartitionMachine(spec, () -> blocks, () -> spills, NOBODY, 1);
        log.replayInto(machine);
    }

    public PartitionImage image() {
        return PartitionImage.of(machine);
    }

    /** Why it has left out the end of its log, or null. */
    public @Nullable String flaw() {
        return machine.flaw();
    }

    public long clockMs() {
        return machine.clockMs();
    }

    /** See {@link Partition#floor}. */
    public long floor() {
        return machine.store().floor();
    }

    /** Whether it has taken over just the slides (after, through]. */
    public boolean answersFor(long after, long through) {
        return machine.tenure().after() == after && machine.tenure().through() == through;
    }

    public boolean knowsMoreColumnsThan(StreamSchema schema) {
        return machine.store().schema().columns().size() > schema.columns().size();
    }

    public boolean knowsLaterTermsThan(List<Terms> terms) {
        return Terms.isNewer(machine.allowances().terms(), terms);
    }
}
