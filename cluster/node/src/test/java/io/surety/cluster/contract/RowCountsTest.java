package io.surety.cluster.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.query.plan.Gather;
import io.surety.query.plan.QueryPlan;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowCountsTest {
    private final RowCounts counts = new RowCounts();

    private static QueryPlan every(long slideSeconds, long offsetSeconds) {
        Gather noRows = new Gather(List.of(), new Gather.Branch(Gather.NO_FEED, List.of(), null), List.of(), List.of());
        return new QueryPlan(QueryPlan.VERSION, slideSeconds, offsetSeconds, List.of(), null, noRows, List.of());
    }

    @Test
    void aHeaderGetsTheCountOfItsOwnSlideThoughThePartitionIsAhead() {
        LongStream.rangeClosed(10, 15).forEach(slide -> counts.note(slide, 100 + slide));
        counts.forgetBefore(11);

        assertThat(counts.at(12, every(1, 0))).isEqualTo(112);
        assertThat(counts.newest()).isEqualTo(115);
    }

    @Test
    void aSlideThatWasPassedOverBorrowsNoNeighboursCount() {
        counts.note(10, 5);
        counts.note(15, 9);

        assertThat(counts.at(12, every(1, 0))).isEqualTo(RowCounts.UNKNOWN);
    }

    @Test
    void aCountHoldsUntilTheNextResult() {
        counts.note(13, 5);
        counts.note(15, 9);
        counts.forgetBefore(14);

        assertThat(counts.at(10, every(5, 0))).isEqualTo(5);
        assertThat(counts.at(14, every(5, 0))).isEqualTo(5);
        assertThat(counts.at(19, every(5, 0))).isEqualTo(9);
        assertThat(counts.at(16, every(5, 4))).isEqualTo(9);
    }

    @Test
    void farAheadItKeepsTheOldestAndTheNewest() {
        LongStream.rangeClosed(1, 1_000).forEach(slide -> counts.note(slide, slide));

        assertThat(counts.at(2, every(1, 0))).isEqualTo(2);
        assertThat(counts.at(500, every(1, 0))).isEqualTo(RowCounts.UNKNOWN);
        assertThat(counts.at(1_000, every(1, 0))).isEqualTo(1_000);
    }
}
