package io.surety.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ShortLogTest {
    private final TestCluster cluster = new TestCluster(1);

    @Test
    void aReplicaThatHasShortenedItsLogStartsFromASnapshot() {
        cluster.snapshotAfterBytes = 400 << 10;
        cluster.found().run(5_000);
        long applied = cluster.node("a").chain().count;
        assertThat(countAtAStartAfterShortening()).isGreaterThanOrEqualTo(applied);
    }

    @Test
    void aShortLogIsLeftAsItIs() {
        cluster.snapshotAfterBytes = 400 << 10;
        cluster.found().run(500);
        long applied = cluster.node("a").chain().count;
        assertThat(countAtAStartAfterShortening()).isLessThan(applied);
    }

    /** With no peer running, it cannot learn that any more is committed. */
    private long countAtAStartAfterShortening() {
        CompletableFuture<?> done = cluster.node("a").group().shortenLog();
        cluster.await("the snapshot", done::isDone);
        cluster.founders.forEach(id -> cluster.machine(id).kill());
        TestCluster.Node again = cluster.start("a", false);
        cluster.run(100);
        return again.chain().count;
    }
}
