package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.host.LocalBlocks;
import io.surety.mesh.ClusterClock;
import io.surety.storage.block.BlockSource;

/**
 * A partition's replica, as a vertex sees it that reads none of its blocks. Under the wall clock a slide counts as closed once
 * it is due, so that results which go without a held partition still reach the tasks that read them. No fence lies that early.
 */
record DuePartition(LocalPartition local, NodeServices services, long streamId, int number) implements LocalBlocks {
    @Override
    public long closedThrough() {
        long nowMs = services.links().clock().nowMs();
        long due = services.control().map().stream(streamId)
                .filter(stream -> stream.definition().wallClock() && nowMs != ClusterClock.UNKNOWN)
                .flatMap(stream -> stream.partition(number)
                        .map(entry ->
                                Math.min(entry.through(), stream.timetable().dueThrough(nowMs))))
                .orElse(Long.MIN_VALUE);
        return Math.max(local.closedThrough(), due);
    }

    @Override
    public BlockSource blocks() {
        throw new IllegalStateException("this vertex has no edge from its partition");
    }

    @Override
    public long origin() {
        return local.origin();
    }

    @Override
    public long floor() {
        return local.floor();
    }

    @Override
    public boolean isCurrent() {
        return local.isCurrent();
    }
}
