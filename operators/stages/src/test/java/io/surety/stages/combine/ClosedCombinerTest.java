package io.surety.stages.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.dataflow.Demand;
import io.surety.dataflow.Hosting;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Scheduler;
import io.surety.dataflow.load.Urgency;
import io.surety.operators.counts.SlideCounts;
import io.surety.operators.counts.ValueRange;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.stages.tree.Branch;
import io.surety.storage.Span;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The combiner under its host, with sources that answer when the test says. */
class ClosedCombinerTest implements ClosedInputs.Sources {
    private final Simulation simulation = new Simulation(1);
    private final Platform platform = simulation.machine("n1").boot();
    private final Scheduler scheduler = new Scheduler(platform, new BackgroundPace(platform.clock(), 1));
    private final OperatorHost<ClosedCombiner> host = new OperatorHost<>(
            new Hosting(platform, scheduler),
            scheduler.loopOf("combiner", List.of()),
            new OperatorHost.Spec("the counts", "counts", OperatorHost.SHARED, null),
            context -> new ClosedCombiner(context, platform.clock(), this, _ -> {}));
    private final Map<String, CompletableFuture<Span>> asked = new LinkedHashMap<>();

    /** Partition 1 is split into 2 and 3 after this slide. */
    private long fence = Long.MAX_VALUE;

    @Override
    public List<Branch> branchesAt(long slide) {
        return (slide > fence ? Stream.of(0, 2, 3) : Stream.of(0, 1))
                .map(partition -> new Branch(HashRange.ALL, List.of(partition), 0))
                .toList();
    }

    @Override
    public CompletableFuture<Span> read(Loop loop, Branch branch, ValueRange range, long after) {
        CompletableFuture<Span> answer = new CompletableFuture<>();
        assertThat(asked.put(branch.first() + " after " + after, answer))
                .as("an earlier question")
                .isNull();
        return answer;
    }

    @Test
    void mergesOnlyWhatEveryBranchHasAnsweredAndAsksEachOnce() {
        var first = counts(0);
        var second = counts(0);
        answer(0, 0, 3);
        assertThat(first).isNotDone();
        answer(1, 0, 1);
        assertThat(readings(first)).isEqualTo(readings(second)).isEqualTo(Map.of(1L, 2L));

        var next = counts(1);
        answer(1, 1, 5);
        assertThat(readings(next)).isEqualTo(Map.of(2L, 2L, 3L, 2L));
        assertThat(asked).containsOnlyKeys("0 after 0", "1 after 0", "1 after 1");
    }

    @Test
    void turnsToAPartitionsChildrenAndIgnoresItsLateAnswer() {
        var counts = counts(0);
        answer(0, 0, 1);
        fence = 0;
        host.wake();
        simulation.runFor(10);
        answer(1, 0, 1);
        answer(2, 0, 1);
        answer(3, 0, 1);

        assertThat(readings(counts)).isEqualTo(Map.of(1L, 3L));
    }

    private CompletableFuture<Span> counts(long after) {
        host.assign(new Demand("a task", new Precedence(0, Urgency.AWAITED, 0)));
        host.require().demand(after);
        var answer = host.ask("counts", combiner -> combiner.counts(ValueRange.ALL, after));
        simulation.runFor(10);
        return answer;
    }

    /** With one reading in each slide. */
    private void answer(int partition, long after, long through) {
        List<Span.Item> items = LongStream.rangeClosed(after + 1, through)
                .mapToObj(slide ->
                        new Span.Item(slide, Objects.requireNonNull(SlideCounts.ofSorted(new long[] {slide}, 1, 0))))
                .toList();
        Objects.requireNonNull(asked.get(partition + " after " + after)).complete(new Span(after, through, items));
        simulation.runFor(10);
    }

    private static Map<Long, Long> readings(CompletableFuture<Span> counts) {
        return counts.resultNow().items().stream()
                .collect(Collectors.toMap(Span.Item::slide, item -> SlideCounts.readings(item.value())));
    }
}
