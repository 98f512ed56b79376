package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResultSequenceTest {
    @Test
    void everyNodeIsTriedOnceAndNoneRightAfterItsNeighbour() {
        List<URI> nodes = IntStream.range(0, 10)
                .mapToObj(node -> URI.create("http://node" + node))
                .toList();
        ResultQuery query = new ResultQuery(
                "task", Long.MAX_VALUE, Long.MAX_VALUE, 1, Results.RowMode.ALL, List.of(), false, "", Credentials.NONE);
        ResultSequence sequence = new ResultSequence(query, null, null, nodes);

        assertThat(Stream.iterate(sequence.swapNode(null), sequence::swapNode).limit(11))
                .map(nodes::indexOf)
                .containsExactly(0, 3, 6, 9, 2, 5, 8, 1, 4, 7, 0);
    }
}
