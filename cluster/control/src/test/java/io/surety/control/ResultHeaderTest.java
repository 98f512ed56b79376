package io.surety.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.Globals;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ResultHeaderTest {
    @Test
    void withholdsEveryDescendantOfAWithheldPartitionAndNoOther() {
        HashRange parent = HashRange.ALL.part(1, 3);
        ResultHeader.Coverage written = coverage(List.of(new ResultHeader.Withheld(1, parent)), List.of(4L, 2L, 2L));
        ResultHeader.Coverage coverage = ResultHeader.decode(new ResultHeader(1, 2, 0, "", written, null, 0).encode())
                .coverage();
        assertThat(List.of(parent, parent.part(0, 2), parent.part(1, 2).part(2, 3)))
                .allMatch(coverage::withholds);
        assertThat(List.of(
                        HashRange.ALL,
                        HashRange.ALL.part(0, 3),
                        HashRange.ALL.part(2, 3).part(0, 2)))
                .noneMatch(coverage::withholds);
    }

    @Test
    void coverageIsTheLesserOfTheSharesOfKeysAndOfRows() {
        List<ResultHeader.Withheld> quarter = List.of(new ResultHeader.Withheld(1, HashRange.ALL.part(1, 4)));

        assertThat(coverage(quarter, List.of(4L, 4L)).share()).isEqualTo(0.5);
        assertThat(coverage(quarter, List.of(4L, 0L)).share()).isEqualTo(0.75);
        assertThat(coverage(quarter, List.of(0L, 0L)).share()).isEqualTo(0.75);
    }

    @Test
    void aHeaderOfVersionOneKeepsItsLabel() {
        // Decided at 1 ms with a ceiling of 2 ms, for cause "x". Partition 1 has hashes [0, 64), and 2 of 8 rows.
        byte[] stored = {2, 2, 0, 1, 'x', 1, 1, 0, 64, 2, 12, 4};
        List<ResultHeader.Withheld> withheld = List.of(new ResultHeader.Withheld(1, new HashRange(0, 64)));

        assertThat(ResultHeader.decode(stored))
                .isEqualTo(new ResultHeader(
                        1,
                        2,
                        0,
                        "x",
                        new ResultHeader.Coverage(
                                withheld, List.of(6L, 2L), new TreeMap<>(), ResultHeader.Silent.NONE, 0.75),
                        null,
                        Globals.UNCOUNTED));
        stored[stored.length - 1] = 0;
        assertThat(ResultHeader.decode(stored).coverage().share()).isEqualTo(1);
    }

    @Test
    void aHeaderOfVersionTwoIsRead() {
        // The same, then no failure and 5 readings.
        byte[] stored = {2, 2, 0, 1, 'x', 1, 1, 0, 64, 2, 12, 4, 2, 0, 10};
        List<ResultHeader.Withheld> withheld = List.of(new ResultHeader.Withheld(1, new HashRange(0, 64)));

        assertThat(ResultHeader.decode(stored))
                .isEqualTo(new ResultHeader(1, 2, 0, "x", coverage(withheld, List.of(6L, 2L)), null, 5));
    }

    @Test
    void aParentsRowsCountOnceForAllItsChildrenThatHaveNoCount() {
        ResultHeader.Inherited parent = new ResultHeader.Inherited(1, 6);
        ResultHeader.Coverage written = ResultHeader.Coverage.of(
                List.of(
                        new ResultHeader.Withheld(2, HashRange.ALL.part(2, 4)),
                        new ResultHeader.Withheld(3, HashRange.ALL.part(3, 4))),
                List.of(2L, 0L, -1L, -1L),
                new TreeMap<>(Map.of(2, parent, 3, parent)));

        assertThat(written.share()).isEqualTo(0.25);
        assertThat(ResultHeader.decode(new ResultHeader(1, 2, 0, "", written, null, 0).encode())
                        .coverage())
                .isEqualTo(written);
    }

    private static ResultHeader.Coverage coverage(List<ResultHeader.Withheld> withheld, List<Long> rowCounts) {
        return ResultHeader.Coverage.of(withheld, rowCounts, new TreeMap<>());
    }
}
