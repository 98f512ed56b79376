package io.surety.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Links;
import io.surety.mesh.Mesh;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** The first of three nodes copies a feed from the others. Times are simulated. */
class RefillTest implements FeedDirectory {
    private static final FeedId ID = FeedId.blocks(1, 0);
    private static final int SLIDES = 100;

    private final Mesh mesh = new Mesh(1, 3);
    private final List<Feed> feeds = new ArrayList<>();
    private final List<String> nodes = new ArrayList<>();
    private IntUnaryOperator bytesOf = _ -> 400 << 10;

    @Test
    void slidesOfAnySizeArriveWholeAndInOrder() {
        bytesOf = slide -> slide == 70 ? 5 << 20 : slide % 20 < 14 ? slide % 3 : 600 << 10;
        start();

        assertFilledWithin(3_000);
        assertThat(SlideLog.filesIn(mesh.node(0).platform().disk(), FeedStore.directoryOf(ID)))
                .hasSize(1);
    }

    @Test
    void eachSenderSuppliesWhatTheOtherLacks() {
        start();
        on(1, feed -> {
            feed.log().cutAfter(40);
            return true;
        });

        assertFilledWithin(3_000);
    }

    /** One piece for each round trip would take over a second. */
    @Test
    void severalPiecesAreInFlight() {
        start();
        mesh.simulation
                .network()
                .delaySending(mesh.simulation.machines().iterator().next().address(), 20);
        on(0, feed -> {
            feed.repair();
            return true;
        });

        assertFilledWithin(600);
    }

    private void start() {
        mesh.simulation.runFor(2_000);
        for (int index = 0; index < 3; index++) {
            Mesh.Node node = mesh.node(index);
            Platform platform = node.platform();
            Loop loop = platform.workerLoop(0);
            nodes.add(node.peers().self());
            Links links = new Links(platform, node.peers(), node.rpc(), null, null, node.clock(), null);
            feeds.add(new FeedStore(links, this, SegmentLimits.DEFAULT, new BackgroundPace(platform.clock(), 1))
                    .open(ID, loop, loop, () -> SLIDES));
        }
        for (int sender = 1; sender < 3; sender++) {
            on(sender, feed -> {
                for (int slide = 1; slide <= SLIDES; slide++) {
                    feed.append(new Span(slide - 1, slide, List.of(new Span.Item(slide, valueOf(slide)))));
                }
                return true;
            });
        }
    }

    private byte[] valueOf(int slide) {
        byte[] value = new byte[bytesOf.applyAsInt(slide)];
        Arrays.fill(value, (byte) slide);
        return value;
    }

    private void assertFilledWithin(long ms) {
        mesh.simulation.runFor(ms);
        mesh.simulation.requireNoHalt();
        long held = on(0, feed -> feed.log().heldThrough(0));
        assertThat(held).isEqualTo(SLIDES);
        for (int slide = 1; slide <= SLIDES; slide++) {
            int wanted = slide;
            boolean same = on(0, feed -> Arrays.equals(feed.log().get(wanted), valueOf(wanted)));
            assertThat(same).as("slide %d", slide).isTrue();
        }
    }

    private <T> T on(int node, Function<Feed, T> step) {
        Feed feed = feeds.get(node);
        return mesh.simulation.await(CompletableFuture.supplyAsync(() -> step.apply(feed), feed.loop()));
    }

    @Override
    public List<String> replicas(FeedId feed) {
        return nodes;
    }

    @Override
    public List<String> hosts(FeedId feed) {
        return nodes;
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
        return new Mark(0, 0);
    }

    @Override
    public long sharedThrough(FeedId feed) {
        return Long.MAX_VALUE;
    }
}
