package io.surety.cluster.root;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RowCountsTest {
    private final RowCounts counts = new RowCounts();

    @Test
    void aHeaderGetsTheCountOfItsOwnSlideThoughThePartitionIsAhead() {
        LongStream.rangeClosed(10, 15).forEach(slide -> counts.note(slide, 100 + slide));
        counts.forgetBefore(11);

        assertThat(counts.at(12, 1)).isEqualTo(112);
        assertThat(counts.newest()).isEqualTo(115);
    }

    @Test
    void aSlideThatWasPassedOverBorrowsNoNeighboursCount() {
        counts.note(10, 5);
        counts.note(15, 9);

        assertThat(counts.at(12, 1)).isEqualTo(RowCounts.UNKNOWN);
    }

    @Test
    void aCountHoldsUntilTheNextResult() {
        counts.note(13, 5);
        counts.note(15, 9);
        counts.forgetBefore(14);

        assertThat(counts.at(10, 5)).isEqualTo(5);
        assertThat(counts.at(14, 5)).isEqualTo(5);
        assertThat(counts.at(19, 5)).isEqualTo(9);
    }

    @Test
    void farAheadItKeepsTheOldestAndTheNewest() {
        LongStream.rangeClosed(1, 1_000).forEach(slide -> counts.note(slide, slide));

        assertThat(counts.at(2, 1)).isEqualTo(2);
        assertThat(counts.at(500, 1)).isEqualTo(RowCounts.UNKNOWN);
        assertThat(counts.at(1_000, 1)).isEqualTo(1_000);
    }
}
