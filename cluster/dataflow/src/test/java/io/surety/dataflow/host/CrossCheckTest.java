package io.surety.dataflow.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.feed.FeedDirectory;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.feed.Mark;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Work;
import io.surety.mesh.Async;
import io.surety.mesh.Links;
import io.surety.mesh.Mesh;
import io.surety.operators.graph.Inputs;
import io.surety.operators.graph.Operator;
import io.surety.operators.graph.Output;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.HashRange;
import io.surety.storage.SegmentLimits;
import io.surety.storage.Span;
import io.surety.storage.block.BlockSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas of an operator that writes one value a slide, of which some go wrong. */
class CrossCheckTest implements FeedDirectory, LocalBlocks {
    private static final FeedId ROWS = FeedId.rows(7, 0);
    private static final long START = 100;
    private static final long BAD = START + 5;
    private static final Map<String, LongFunction<String>> WRONG = Map.of(
            "always", slide -> slide >= BAD ? "wrong" : right(slide),
            "once", slide -> slide == BAD ? "wrong" : right(slide),
            "by leaving out", slide -> slide == BAD ? null : right(slide));

    private final Mesh mesh = new Mesh(1, 4);
    private final List<Replica> replicas = new ArrayList<>();
    private long safe = START;
    private long closed = START;

    @BeforeEach
    void connect() {
        mesh.simulation.runFor(2_000);
    }

    @Test
    void replicasThatAgreeGoOnThoughOneFallsBehind() {
        IntStream.range(0, 3).forEach(node -> new Replica(node, CrossCheckTest::right));
        run(5);
        mesh.machine(2).pause(25_000);
        run(30);

        replicas.forEach(replica -> assertThat(replica.trouble()).isNull());
        replicas.forEach(replica -> assertThat(replica.told).isEmpty());
        replicas.forEach(Replica::assertRight);
    }

    @ParameterizedTest
    @ValueSource(strings = {"always", "once", "by leaving out"})
    void oneThatIsOutvotedStopsComputingAndTakesTheOthersRows(String how) {
        Replica odd = new Replica(0, WRONG.get(how)).expectingErrors();
        List<Replica> sound = List.of(new Replica(1, CrossCheckTest::right), new Replica(2, CrossCheckTest::right));
        run(10);
        long computed = odd.computedThrough;
        run(10);

        assertThat(odd.trouble()).contains("at slide " + BAD, "otherwise than n1, n2, which agree");
        assertThat(odd.computedThrough).isEqualTo(computed).isLessThanOrEqualTo(BAD + 2);
        assertThat(odd.told).isNotEmpty().allMatch(after -> after < BAD && after >= BAD - 3);
        sound.forEach(replica -> assertThat(replica.trouble()).isNull());
        replicas.forEach(Replica::assertRight);
    }

    @Test
    void aCopyOfItsRowsIsReplacedToo() {
        new Replica(0, WRONG.get("always")).expectingErrors();
        new Replica(1, CrossCheckTest::right);
        new Replica(2, CrossCheckTest::right);
        Replica storing = new Replica(3, CrossCheckTest::right).copying("n0");
        run(20);

        assertThat(storing.trouble()).isNull();
        assertThat(storing.told).isNotEmpty();
        replicas.forEach(Replica::assertRight);
    }

    @Test
    void twoThatDifferBothStopAndACopyIsNoThirdVote() {
        Replica odd = new Replica(0, WRONG.get("always")).expectingErrors();
        Replica sound = new Replica(1, CrossCheckTest::right).expectingErrors();
        new Replica(2, CrossCheckTest::right).copying("n0");
        run(40);

        assertThat(odd.trouble()).contains("otherwise than n1, and no third replica says which is right");
        assertThat(sound.trouble()).contains("otherwise than n0, and no third replica says which is right");
        assertThat(List.of(odd.computedThrough, sound.computedThrough)).allMatch(slide -> slide <= BAD + 2);
    }

    @Test
    void aThirdThatComesLaterDecides() {
        Replica odd = new Replica(0, WRONG.get("once")).expectingErrors();
        Replica sound = new Replica(1, CrossCheckTest::right).expectingErrors();
        new Replica(2, CrossCheckTest::right);
        run(2);
        mesh.machine(2).pause(10_000);
        run(9);
        assertThat(sound.trouble()).contains("no third replica");
        run(10);

        assertThat(odd.trouble()).contains("which agree");
        assertThat(sound.trouble()).isNull();
        replicas.forEach(Replica::assertRight);
    }

    @Test
    void silenceDecidesNothingButTheEndOfTheOthersCopyDoes() {
        Replica odd = new Replica(0, WRONG.get("always")).expectingErrors();
        Replica sound = new Replica(1, CrossCheckTest::right).expectingErrors();
        run(10);
        mesh.machine(0).pause(10_000);
        run(9);
        assertThat(sound.trouble()).contains("no third replica");
        assertThat(sound.told).containsExactly(BAD - 1);

        replicas.remove(odd);
        odd.loop.execute(odd.part::delete);
        run(5);

        assertThat(sound.trouble()).isNull();
        assertThat(sound.told).containsExactly(BAD - 1, BAD - 1);
        sound.assertRight();
    }

    @Test
    void threeThatAllDifferGiveUpNothing() {
        IntStream.range(0, 3).forEach(node -> new Replica(node, slide -> "by " + node).expectingErrors());
        run(10);

        for (Replica replica : replicas) {
            assertThat(replica.trouble()).contains("no third replica");
            assertThat(replica.stored()).contains("by " + replica.index);
        }
    }

    private static String right(long slide) {
        return slide % 4 == 0 ? null : "rows " + slide;
    }

    /** As in the cluster, the safe mark may pass a slide before it has been compared. */
    private void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            closed++;
            replicas.forEach(replica -> replica.loop.execute(() -> replica.part.update(replica.duty, new Copiers())));
            mesh.simulation.runFor(1_000);
            mesh.simulation.requireNoHalt();
            safe = replicas.stream()
                    .map(replica -> replica.part.position())
                    .sorted()
                    .toList()
                    .get(Math.max(0, replicas.size() - 2));
        }
    }

    private final class Replica {
        final int index;
        final PartLoop loop;
        final FeedPart part;
        Duty duty = new Duty(0, Long.MAX_VALUE, false, false, true, false, false, List.of());
        final List<Long> told = new ArrayList<>();
        long computedThrough;
        boolean refusedOnce;

        Replica(int index, LongFunction<String> rows) {
            this.index = index;
            Mesh.Node node = mesh.node(index);
            Platform platform = node.platform();
            Links links = new Links(platform, node.peers(), node.rpc(), null, null, node.clock(), null);
            BackgroundPace pace = new BackgroundPace(platform.clock(), 1);
            FeedDirectory directory = CrossCheckTest.this;
            Hosting hosting = on(
                    platform.mainLoop(),
                    () -> new Hosting(
                            links,
                            new FeedStore(links, directory, SegmentLimits.DEFAULT, pace),
                            directory,
                            new OperatorHeap(platform),
                            new Guards(platform),
                            new Lacks(),
                            new CrossCheck(links, directory, pace, this::hear)));
            loop = new LoadMeter(platform, pace).loopOf("part", new Work.Ingest(1), List.of());
            Wiring wiring = new Wiring(_ -> new Writer(rows), null, (_, _, _) -> null);
            Job job = new Job(7, "the rows", HashRange.ALL, 0);
            part = on(loop, () -> new FeedPart(hosting, loop, ROWS, job, CrossCheckTest.this, wiring, duty));
            replicas.add(this);
        }

        private CompletableFuture<?> hear(Map<Long, Difference> differences) {
            if (!refusedOnce) {
                refusedOnce = true;
                return Async.unavailable("there is no controller");
            }
            return CompletableFuture.completedFuture(
                    told.add(differences.get(ROWS.owner()).after()));
        }

        Replica expectingErrors() {
            mesh.machine(index).expectDefects();
            return this;
        }

        Replica copying(String source) {
            duty = new Duty(0, Long.MAX_VALUE, false, false, false, false, true, List.of(source));
            return this;
        }

        String trouble() {
            return on(loop, () -> part.waitingFor("the task"));
        }

        List<String> stored() {
            return on(
                    loop,
                    () -> LongStream.range(START, part.position())
                            .mapToObj(after -> part.feed().log().read(after, after + 1, 1 << 20))
                            .flatMap(span -> span.items().stream())
                            .map(item -> new String(item.value(), UTF_8))
                            .toList());
        }

        void assertRight() {
            assertThat(stored())
                    .as("n" + index)
                    .isEqualTo(LongStream.rangeClosed(START + 1, closed)
                            .mapToObj(CrossCheckTest::right)
                            .filter(Objects::nonNull)
                            .toList());
        }

        private final class Writer implements Operator {
            private final LongFunction<String> rows;
            private long position = part.position();

            Writer(LongFunction<String> rows) {
                this.rows = rows;
            }

            @Override
            public boolean advance(Inputs in, Output out) {
                if (position >= in.closedThrough()) {
                    return false;
                }
                computedThrough = ++position;
                String value = rows.apply(position);
                out.emit(new Span(
                        position - 1,
                        position,
                        value == null ? List.of() : List.of(new Span.Item(position, value.getBytes(UTF_8)))));
                return true;
            }

            @Override
            public long position() {
                return position;
            }

            @Override
            public long heapBytes() {
                return 0;
            }
        }
    }

    private <T> T on(Loop loop, Supplier<T> work) {
        return mesh.simulation.await(CompletableFuture.supplyAsync(work, loop));
    }

    @Override
    public List<String> replicas(FeedId feed) {
        return List.of("n0", "n1", "n2", "n3");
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
        return new Mark(START, safe);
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
