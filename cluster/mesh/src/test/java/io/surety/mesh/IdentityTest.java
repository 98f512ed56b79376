package io.surety.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.NodeAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdentityTest {
    @Test
    void aNewClustersControlNodesAreInDifferentZones() {
        List<NodeAddress> nodes = Stream.of("a1", "a2", "b1", "b2", "c1")
                .map(id ->
                        new NodeAddress(id, "http://" + id + ":7400", id + ":7401", id + ":7402", id.substring(0, 1)))
                .toList();

        Identity identity = Identity.founding(1, false, nodes);

        assertThat(identity.controllers()).containsExactly("a1", "b1", "c1").isEqualTo(identity.foundingControllers());
    }
}
