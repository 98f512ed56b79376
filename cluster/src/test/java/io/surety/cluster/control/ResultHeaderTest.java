package io.surety.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultHeaderTest {
    @Test
    void withholdsEveryDescendantOfAWithheldPartitionAndNoOther() {
        HashRange parent = HashRange.ALL.part(1, 3);
        ResultHeader.Coverage written =
                new ResultHeader.Coverage(List.of(new ResultHeader.Withheld(1, parent)), List.of(4L, 2L, 2L));
        ResultHeader.Coverage coverage = ResultHeader.decode(new ResultHeader(1, 2, 0, "", written).encode())
                .coverage();
        assertThat(List.of(parent, parent.part(0, 2), parent.part(1, 2).part(2, 3)))
                .allMatch(coverage::withholds);
        assertThat(List.of(
                        HashRange.ALL,
                        HashRange.ALL.part(0, 3),
                        HashRange.ALL.part(2, 3).part(0, 2)))
                .noneMatch(coverage::withholds);
        assertThat(coverage.share()).isEqualTo(0.75);
    }
}
