package io.surety.dataflow.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.feed.FeedDirectory;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Links;
import io.surety.mesh.Mesh;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Output;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HashRange;
import io.surety.storage.SegmentLimits;
import io.surety.storage.block.BlockSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas of an operator that takes 5 s to load its window, in slices. */
class FeedPartTest implements FeedDirectory, LocalBlocks {
    private static final FeedId ROWS = FeedId.rows(7, 0);
    private static final long START = 100;

    private final Mesh mesh = new Mesh(1, 3);
    private long safe = START;
    private long closed = START;

    @BeforeEach
    void connect() {
        mesh.simulation.runFor(2_000);
    }

    @Test
    void itIsNotReadyAtTheNewestSlideUntilItHasLoaded() {
        Replica replica = new Replica(0);

        replica.run(4, List.of());
        assertThat(replica.isReady()).isFalse();
        replica.run(2, List.of());
        assertThat(replica.isReady()).isTrue();
    }

    /** A restarted replica is current once it has applied what was committed when it joined. */
    @Test
    void aPartitionThatItsPeersHavePassedIsNotTakenForHeld() {
        closed = START - 1;
        Replica replica = new Replica(0);
        safe = START + 5;

        replica.run(1, List.of());

        assertThat(replica.isReady()).isFalse();
    }

    @Test
    void afterAnOverloadItLoadsInTheBackgroundUnlessItsSourceIsLost() {
        new Replica(1).run(6, List.of());
        Replica replica = new Replica(0);
        replica.run(1, List.of("n1"));

        replica.run(6, List.of());
        assertThat(replica.isLoaded()).isFalse();
        mesh.machine(1).kill();
        replica.run(7, List.of());
        assertThat(replica.isLoaded()).isTrue();
    }

    private final class Replica {
        private final PartLoop loop;
        private final FeedPart part;
        private int slicesLeft;

        Replica(int index) {
            Mesh.Node node = mesh.node(index);
            Platform platform = node.platform();
            mesh.machine(index).setTaskCostUs(50_000);
            Links links = new Links(platform, node.peers(), node.rpc(), null, null, node.clock(), null);
            BackgroundPace pace = new BackgroundPace(platform.clock(), 1);
            pace.setCeilingNear(true);
            FeedDirectory directory = FeedPartTest.this;
            FeedStore feeds =
                    on(platform.mainLoop(), () -> new FeedStore(links, directory, SegmentLimits.DEFAULT, pace));
            Hosting hosting = new Hosting(
                    links,
                    feeds,
                    directory,
                    new OperatorHeap(platform),
                    new Guards(platform),
                    new Lacks(),
                    on(
                            platform.mainLoop(),
                            () -> new CrossCheck(links, directory, pace, CompletableFuture::completedFuture)));
            loop = new LoadMeter(platform, pace).loopOf("part", new Work.Ingest(1), List.of());
            Wiring wiring = new Wiring(_ -> new Loader(), null, (_, _, _) -> null);
            Job job = new Job(7, "the rows", HashRange.ALL, 0);
            part = on(loop, () -> new FeedPart(hosting, loop, ROWS, job, FeedPartTest.this, wiring, dutyOf(List.of())));
        }

        void run(int seconds, List<String> copiesFrom) {
            for (int second = 0; second < seconds; second++) {
                loop.execute(() -> part.update(dutyOf(copiesFrom), new Copiers()));
                mesh.simulation.runFor(1_000);
                var _ = isReady();
            }
        }

        boolean isReady() {
            return on(loop, () -> part.waitingFor("the task") == null);
        }

        boolean isLoaded() {
            return slicesLeft == 0;
        }

        private final class Loader implements Operator {
            Loader() {
                slicesLeft = 100;
            }

            @Override
            public boolean advance(Inputs in, Output out) {
                return in.closedThrough() >= START && slicesLeft > 0 && --slicesLeft > 0;
            }

            @Override
            public long position() {
                return START;
            }

            @Override
            public long heapBytes() {
                return 0;
            }
        }
    }

    private static Duty dutyOf(List<String> copiesFrom) {
        return new Duty(0, Long.MAX_VALUE, false, false, false, !copiesFrom.isEmpty(), false, copiesFrom);
    }

    private <T> T on(Loop loop, Supplier<T> work) {
        return mesh.simulation.await(CompletableFuture.supplyAsync(work, loop));
    }

    @Override
    public List<String> replicas(FeedId feed) {
        return List.of("n1", "n0");
    }

    @Override
    public List<String> hosts(FeedId feed) {
        return replicas(feed);
    }

    @Override
    public boolean taskWasDeleted(FeedId feed) {
        return false;
    }

    @Override
    public boolean isGivenUp(FeedId feed, String node) {
        return false;
    }

    @Override
    public Mark mark(FeedId feed) {
        return new Mark(safe, safe);
    }

    @Override
    public long sharedThrough(FeedId feed) {
        return Long.MAX_VALUE;
    }

    @Override
    public BlockSource blocks() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long origin() {
        return 0;
    }

    @Override
    public long closedThrough() {
        return closed;
    }

    @Override
    public long floor() {
        return 0;
    }

    @Override
    public boolean isCurrent() {
        return true;
    }
}
