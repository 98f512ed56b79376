package io.surety.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.control.catalog.PartitionEntry;
import io.surety.control.catalog.Placement;
import io.surety.protocol.HashRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CombiningTreeTest {
    @Test
    void branchesHoldEachKeyOnceAndEveryLevelIsLower() {
        for (int fanIn : List.of(2, 3, 24)) {
            for (int count = 1; count <= 500; count++) {
                List<PartitionEntry> partitions = partitions(count);
                CombiningTree tree = new CombiningTree(fanIn);
                List<Branch> branches = tree.branchesOf(partitions.reversed());
                assertThat(branches).as("%d by %d", count, fanIn).hasSizeBetween(Math.min(2, count), fanIn);
                assertThat(branches.stream().flatMap(branch -> branch.partitions().stream()))
                        .isEqualTo(IntStream.range(0, count).boxed().toList());
                long next = 0;
                for (Branch branch : branches) {
                    assertThat(branch.keys().from()).isEqualTo(next);
                    next = branch.keys().to();
                    assertThat(tree.branchesOf(branch.partitions().stream()
                                    .map(partitions::get)
                                    .toList()))
                            .allMatch(below -> branch.isLeaf() || below.height() < branch.height());
                }
                assertThat(next).isEqualTo(HashRange.ALL.to());
            }
        }
    }

    @Test
    void fewPartitionsNeedNoCombinerAndTheMostNeedOneLevel() {
        assertThat(new CombiningTree(24).branchesOf(partitions(24))).allMatch(Branch::isLeaf);
        assertThat(new CombiningTree(24).branchesOf(partitions(500)))
                .hasSize(21)
                .allMatch(branch -> branch.height() == 1);
    }

    static List<PartitionEntry> partitions(int count) {
        return IntStream.range(0, count)
                .mapToObj(number -> new PartitionEntry(
                        number,
                        HashRange.ALL.part(number, count),
                        Placement.on(List.of()),
                        0,
                        null,
                        0,
                        PartitionEntry.UNDECIDED))
                .toList();
    }
}
