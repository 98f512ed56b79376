package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.recovery.Mending;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Identity;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The last copies of two partitions end at different slides, and the controller finds the shorter one later. */
class TwoLaggingSurvivorsTest {
    private static final long START = 1_800_000_000;

    @Test
    void eachWaitsUntilItsOwnLossHasAGap() {
        List<NodeAddress> nodes = IntStream.range(0, 6)
                .mapToObj(node -> new NodeAddress("n" + node, "", "", "host" + node + ":7402", ""))
                .toList();
        Draft founded = new Draft(ControlState.founding(Identity.founding(1, false, nodes)), START * 1000);
        CatalogEdits.apply(founded, LiveCluster.manifest("partitions: 2", "t priority: 0"));
        StreamEntry stream = founded.map().streams().getFirst();
        TaskEntry task = founded.map().tasks().getFirst();
        Draft draft = new Draft(founded.state(), (START + 100) * 1000);
        draft.noteClosed(stream, START + 50);
        NodeEdits.strikeOff(draft, List.of("n5"));

        Mending.mend(draft, draft.state(), FeedId.blocks(stream.id(), 0), START + 40, Map.of());

        assertThat(awaited(draft, stream)).containsExactly(Long.MIN_VALUE, START + 50);

        Mending.mend(draft, draft.state(), FeedId.blocks(stream.id(), 1), START + 20, Map.of());

        assertThat(awaited(draft, stream)).containsOnly(Long.MIN_VALUE);
        assertThat(draft.map().backups().gapsIn(task, START + 20)).isEmpty();
        assertThat(draft.map().backups().gapsIn(task, START + 21)).isNotEmpty();
    }

    private static List<Long> awaited(Draft draft, StreamEntry stream) {
        return stream.partitions().stream()
                .map(partition -> draft.state().knownClosed(stream, partition, Map.of()))
                .toList();
    }
}
