package io.surety.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Links;
import io.surety.mesh.Mesh;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.storage.SegmentLimits;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node with so many feeds that each is forced at every third survey. */
class FeedStoreTest implements FeedDirectory {
    private final Mesh mesh = new Mesh(1, 3);
    private FeedStore store;
    private List<Feed> feeds;
    private Loop loop;
    private long safe;

    @BeforeEach
    void forceTenSlides() {
        mesh.simulation.runFor(2_000);
        Mesh.Node node = mesh.node(0);
        Platform platform = node.platform();
        loop = platform.workerLoop(0);
        store = new FeedStore(
                new Links(platform, node.peers(), node.rpc(), null, null, node.clock(), null),
                this,
                SegmentLimits.DEFAULT,
                new BackgroundPace(platform.clock(), 1));
        feeds = IntStream.range(0, 120)
                .mapToObj(part -> store.open(FeedId.rows(7, part), loop, loop, () -> 0))
                .toList();
        forEachFeed(feed -> feed.append(Span.empty(0, 10)));
        assertThat(survey(false)).containsOnly(10L);
    }

    @Test
    void aFeedReportsOnlyWhatItsLastTurnForced() {
        forEachFeed(feed -> feed.append(Span.empty(10, 20)));
        assertThat(survey(false)).containsOnly(10L, 20L);
        assertThat(survey(false)).containsOnly(10L, 20L);
        assertThat(survey(false)).containsOnly(20L);
    }

    @Test
    void allAreForcedOnDemand() {
        forEachFeed(feed -> feed.append(Span.empty(10, 20)));
        assertThat(survey(true)).containsOnly(20L);
    }

    @Test
    void andOnceTheSafeMarkHasPassedThem() {
        forEachFeed(feed -> feed.append(Span.empty(10, 20)));
        safe = 11;
        assertThat(survey(false)).containsOnly(20L);
    }

    @Test
    void andAfterACut() {
        forEachFeed(feed -> feed.log().cutAfter(5));
        assertThat(survey(false)).containsOnly(5L);
    }

    private void forEachFeed(Consumer<Feed> action) {
        mesh.simulation.await(CompletableFuture.runAsync(() -> feeds.forEach(action), loop));
    }

    private List<Long> survey(boolean all) {
        return mesh.simulation.await(store.secure(all)).stream()
                .map(Holding::durableThrough)
                .toList();
    }

    @Override
    public List<String> replicas(FeedId feed) {
        return List.of("n0");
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
}
