package io.surety.cluster.range;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.cluster.services.RangeCalls;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.graph.Start;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.storage.SegmentLimits;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An owner with no checkpoint, over a ring that has one reading in each of the slides 101 to 200: the slide's number. */
class WindowOperatorTest {
    private static final long START = 100;
    private static final long END = 200;
    private static final long SECONDS = 10;

    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private WindowOperator owner;

    @Test
    void refusesTheTotalOfAWindowThatReachesBackPastItsFloor() {
        assertThatThrownBy(() -> countAt(159, 150)).hasMessageContaining("no longer holds the window of slide 159");
    }

    @Test
    void refusesARankOfAWindowThatReachesBackPastItsFloor() {
        assertThatThrownBy(() -> lowestAt(159, 150)).hasMessageContaining("no longer holds the window of slide 159");
    }

    @Test
    void countsTheFirstWholeWindow() {
        assertThat(countAt(160, 150)).isEqualTo(SECONDS);
    }

    @Test
    void ranksTheFirstWholeWindow() {
        assertThat(lowestAt(160, 150)).isEqualTo(151);
    }

    @Test
    void countsAWindowThatReachesBackPastTheStart() {
        assertThat(countAt(103, START)).isEqualTo(3);
    }

    private long countAt(long slide, long floor) {
        return ask(floor, owner -> owner.totals(slide - 1)).changes().getFirst().count();
    }

    private long lowestAt(long slide, long floor) {
        return ask(floor, owner -> owner.values(List.of(new RangeCalls.ValueAt(slide, 1))))
                .getFirst()
                .getFirst()
                .value();
    }

    private <T> T ask(long floor, Function<WindowOperator, CompletableFuture<T>> question) {
        return simulation.await(Async.call(platform.mainLoop(), () -> {
            SlideLog log = SlideLog.open(platform.disk(), "ring", platform.mainLoop(), SegmentLimits.DEFAULT);
            log.append(new Span(
                    START,
                    END,
                    LongStream.rangeClosed(START + 1, END)
                            .mapToObj(slide -> new Span.Item(slide, SlideCounts.ofSorted(new long[] {slide}, 1, 0)))
                            .toList()));
            Ring ring = new Ring(FeedId.counts(1, 0), log, START, () -> END);
            Start start = new Start(START, START, HashRange.ALL, null, _ -> true);
            owner = new WindowOperator(
                    platform,
                    platform.mainLoop(),
                    ring,
                    new RangeCalls.Window(ring.id(), SECONDS, true, 0),
                    floor,
                    start,
                    this::giveTurn);
            return question.apply(owner);
        }));
    }

    private void giveTurn() {
        platform.mainLoop().execute(() -> {
            if (owner.advance(null, null)) {
                giveTurn();
            }
        });
    }
}
