package io.surety.cluster.partition;

import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.host.LocalBlocks;
import io.surety.ingest.replica.Partition;
import io.surety.storage.block.BlockSource;

/** A partition's replica, as the operators beside it see it. */
record LocalPartition(Partition partition, Feed feed, long origin) implements LocalBlocks {
    @Override
    public boolean isRefilling() {
        return feed.isRefilling();
    }

    @Override
    public BlockSource blocks() {
        return partition.blocks();
    }

    @Override
    public long closedThrough() {
        return partition.closedThrough();
    }

    @Override
    public boolean hasClosedEarly() {
        return partition.earlyBlocks().newestSilence() != null;
    }

    @Override
    public long floor() {
        return partition.floor();
    }

    @Override
    public boolean isCurrent() {
        return partition.group().status().waitingFor() == null;
    }
}
