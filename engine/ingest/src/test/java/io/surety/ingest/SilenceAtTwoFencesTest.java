package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.HashRange;
import io.surety.protocol.Outage;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two partitions split at one fence. A tenth of the homes go missing, but too few of them at the first to make a second short. */
class SilenceAtTwoFencesTest {
    private static final int HOMES = 120;

    private final TestStream stream = new TestStream(1, PLUGS, 2);
    private final List<Integer> missing =
            IntStream.concat(homesOf(0).limit(4), homesOf(1).limit(8)).boxed().toList();
    private long fence = Long.MAX_VALUE;

    @BeforeEach
    void split() {
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, new Outage(0.95, 300_000))));
        stream.host.simulation().runFor(300);
        long origin = stream.specs.getFirst().origin();
        for (int child = 0; child < 4; child++) {
            var _ = stream.add(new PartitionSpec(PLUGS, 2 + child, HashRange.ALL.part(child, 4), origin, origin, true));
        }
        runUntil(slide() + 70, _ -> true);
        fence = slide() + 10;
        for (Partition parent : stream.partitions.subList(0, 2)) {
            assertThat(stream.host.await(parent.fence(fence))).isEqualTo(fence);
        }
        stream.partitions.stream().skip(2).forEach(child -> stream.host.await(child.inherit(fence)));
    }

    @ParameterizedTest
    @ValueSource(ints = {-3, -2, -1, 0})
    void theirBacklogIsSavedAtBoth(int begins) {
        runUntil(fence + begins, _ -> true);
        runUntil(fence + 20, home -> !missing.contains(home));

        for (long slide = fence + begins; slide <= fence; slide++) {
            send(slide, missing::contains);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0})
    void aGapThatEndsJustPastTheFenceHoldsNeither(int begins) {
        runUntil(fence + begins, _ -> true);
        runUntil(fence + 1, home -> !missing.contains(home));
        runUntil(fence + 6, _ -> true);

        assertThat(stream.partitions.subList(0, 2)).allMatch(parent -> parent.closedThrough() == fence);
    }

    /** Ends 300 ms into that slide. */
    private void runUntil(long end, IntPredicate reports) {
        while (slide() < end) {
            send(slide(), reports);
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
    }

    /** All must be saved. */
    private void send(long slide, IntPredicate reports) {
        // Counts that have varied say nothing, so only the keys can tell.
        int each = slide < fence - 5 && slide % 2 == 0 ? 1 : 2;
        for (int number : slide <= fence ? List.of(0, 1) : List.of(2, 3, 4, 5)) {
            long[][] rows = homesOf(number)
                    .filter(reports)
                    .boxed()
                    .flatMap(home ->
                            IntStream.rangeClosed(1, each).mapToObj(ms -> new long[] {slide * 1000 - ms, home, 0, 1}))
                    .toArray(long[][]::new);
            if (rows.length > 0) {
                Receipt receipt = stream.host.await(stream.partitions
                        .get(number)
                        .ingest(TestStream.plugs(rows).encode()));
                assertThat(receipt.verdicts()).isEqualTo(Verdicts.allSaved(rows.length));
            }
        }
    }

    private IntStream homesOf(int number) {
        return IntStream.range(0, HOMES)
                .filter(home -> stream.specs.get(number).keys().contains(Routing.hashOf(home)));
    }

    private long slide() {
        return StreamSchema.slideOf(stream.clockMs());
    }
}
