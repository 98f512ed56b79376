package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.edits.SplitPlan;
import io.surety.ingest.replica.Traffic;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitPlanTest {
    private static final Traffic BUSY = new Traffic(60_000, 100);
    private static final List<PartitionEntry> SIX = IntStream.range(0, 6)
            .mapToObj(number -> new PartitionEntry(
                    number,
                    HashRange.ALL.part(number, 6),
                    Placement.on(List.of("a", "b", "c")),
                    1,
                    null,
                    Long.MIN_VALUE,
                    PartitionEntry.UNDECIDED))
            .toList();

    @Test
    void aLoadedStreamFollowsAGrowingClusterInBoundedSteps() {
        assertThat(SplitPlan.forLoad(SIX, _ -> BUSY, 4)).isEmpty();
        assertThat(SplitPlan.forLoad(SIX, _ -> BUSY, 9).orElseThrow().pieces().values())
                .hasSize(6)
                .containsOnly(3);
        assertThat(SplitPlan.forLoad(SIX, _ -> BUSY, 100).orElseThrow().pieces().values())
                .hasSize(6)
                .containsOnly(16);
    }

    @Test
    void aQuietStreamStaysAsItIs() {
        assertThat(SplitPlan.forLoad(SIX, _ -> new Traffic(3_000, 10), 100)).isEmpty();
    }

    @Test
    void aHotPartitionSplitsUnlessOneKeyIsTheCause() {
        assertThat(withHot(new Traffic(600_000, 1_000)).orElseThrow().pieces()).isEqualTo(Map.of(2, 4));
        assertThat(withHot(new Traffic(600_000, 540_000))).isEmpty();
    }

    @Test
    void theManifestIsMetExactly() {
        assertThat(SplitPlan.toReach(SIX, 6)).isEmpty();
        SplitPlan plan = SplitPlan.toReach(SIX, 15).orElseThrow();
        assertThat(SIX.size() - plan.pieces().size() + plan.children()).isEqualTo(15);
    }

    @Test
    void childrenShareExactlyTheirParentsRate() {
        for (long rate : new long[] {1, 7, 600_000, 1_000_000_000}) {
            HashRange parent = HashRange.ALL.part(4, 7);
            assertThat(IntStream.range(0, 13)
                            .mapToLong(child -> parent.part(child, 13).shareOf(rate))
                            .sum())
                    .isEqualTo(parent.shareOf(rate));
            assertThat(HashRange.ALL.shareOf(rate)).isEqualTo(rate);
        }
    }

    private static Optional<SplitPlan> withHot(Traffic hot) {
        return SplitPlan.forLoad(SIX, partition -> partition.number() == 2 ? hot : BUSY, 3);
    }
}
