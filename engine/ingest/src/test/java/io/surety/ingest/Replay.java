package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.machine.PartitionMachine;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockSource;
import java.util.List;

/** Checks that a replica which replays a leader's log, restarting from old snapshots as it goes, ends up the same. */
final class Replay {
    private Replay() {}

    static void check(TestStream stream, int partition) {
        PartitionSpec spec = stream.specs.get(partition);
        FakeGroup leader = stream.groups.get(partition);
        List<byte[]> entries = List.copyOf(leader.log);
        var leaderSnapshot = leader.machine.snapshot();
        SlideLog log = SlideLog.open(stream.host.disk(), "replay-" + partition, stream.host.loop());
        SlideLog spills = SlideLog.open(stream.host.disk(), "replay-spills-" + partition, stream.host.loop());
        PartitionMachine replica = new PartitionMachine(spec, () -> log, () -> spills, stream, 0);
        byte[] snapshot = stream.host.await(replica.snapshot());
        int snapshotIndex = 0;
        for (int index = 0; index < entries.size(); index++) {
            int dice = stream.random.nextInt(30);
            if (dice < 3) {
                snapshot = stream.host.await(replica.snapshot());
                snapshotIndex = index;
            } else if (dice == 3) {
                replica = new PartitionMachine(spec, () -> log, () -> spills, stream, stream.random.nextLong());
                replica.restore(snapshot);
                index = snapshotIndex;
                assertThat(replica.store().nextBlock(replica.store().closedThrough()))
                        .isEqualTo(Long.MAX_VALUE);
            }
            replica.apply(index + 1, entries.get(index));
        }
        String seed = "seed " + stream.host.simulation().seed();
        assertThat(stream.host.await(replica.snapshot())).as(seed).isEqualTo(stream.host.await(leaderSnapshot));
        BlockSource blocks = replica.store();
        for (long slide = blocks.nextBlock(spec.origin()); slide != Long.MAX_VALUE; slide = blocks.nextBlock(slide)) {
            assertThat(log.get(slide))
                    .as(seed)
                    .isEqualTo(stream.logs.get(partition).get(slide));
        }
    }
}
