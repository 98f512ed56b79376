package io.surety.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.api.NodeAddress;
import io.surety.platform.Disk;
import io.surety.platform.Network;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The first start after an upgrade, when no node's identity says how new its list of control nodes is. */
class EarlierIdentityTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 4);

    @Test
    void anOldDiskLearnsThatItsNodeHasBecomeAControlNode() {
        SimulatedDisk.Copy old = cluster.machine(3).disk().copy();
        cluster.simulation().await(cluster.gateway(0).drainNode("n3", true));
        cluster.simulation().runFor(60_000);
        assertThat(cluster.status(0).nodes().get(2).drained()).isTrue();
        nodes().forEach(node -> cluster.machine(node).kill());
        cluster.machine(3).disk().restore(old);
        nodes().forEach(node -> writeAsAnEarlierRelease(cluster, node));

        nodes().forEach(cluster::restart);

        cluster.awaitServing();
        assertThat(cluster.status(3).serving()).isTrue();
    }

    @Test
    void emptyControlNodesDoNotBeginANewCatalog() {
        nodes().forEach(node -> cluster.machine(node).kill());
        List.of(0, 1, 2).forEach(node -> cluster.machine(node).disk().wipe());
        writeAsAnEarlierRelease(cluster, 3);

        nodes().forEach(cluster::restart);
        cluster.simulation().runFor(20_000);

        assertThat(cluster.status(0).reasons()).anyMatch(reason -> reason.contains("its log, which none of"));
    }

    @Test
    void aDirectoryStaysUnchangedUntilMostControlNodesRunThisRelease() {
        List<NodeAddress> addresses =
                nodes().mapToObj(node -> cluster.status(node).node()).toList();
        nodes().forEach(node -> cluster.machine(node).kill());
        nodes().forEach(node -> writeAsAnEarlierRelease(cluster, node));
        List<Map<String, String>> before = List.of(filesOf(0), filesOf(3));

        List.of(0, 3).forEach(cluster::restart);
        cluster.simulation().runFor(30_000);

        assertThat(cluster.status(0).reasons()).singleElement().asString().contains("earlier release");
        assertThatThrownBy(() -> cluster.simulation().await(cluster.gateway(0).form(addresses, true)))
                .hasMessageContaining("already belongs");
        List.of(0, 3).forEach(node -> cluster.machine(node).kill());
        assertThat(List.of(filesOf(0), filesOf(3))).isEqualTo(before);

        nodes().forEach(cluster::restart);
        cluster.awaitServing();
    }

    @Test
    void aNodeWhoseClusterRunsAnotherReleaseStopsWithItsDirectoryUnchanged() {
        long clusterId = cluster.gateway(0).clusterId();
        nodes().forEach(node -> cluster.machine(node).kill());
        writeAsAnEarlierRelease(cluster, 0);
        Map<String, String> before = filesOf(0);
        cluster.restart(0);
        cluster.simulation().runFor(1_000);

        for (int node : List.of(1, 2)) {
            assertThat(cluster.machine(0).haltCause()).isNull();
            byte[] ping = new ByteWriter()
                    .putByte(6)
                    .putByte(2)
                    .putLong(clusterId)
                    .putString(cluster.id(node))
                    .toBytes();
            cluster.machine(node).boot().network().send(cluster.machine(0).address(), Network.Lane.URGENT, ping);
            cluster.simulation().runFor(1_000);
        }

        assertThat(cluster.machine(0).haltCause()).hasMessageContaining("runs another release, on n2, n3");
        assertThat(filesOf(0)).isEqualTo(before);
    }

    private Map<String, String> filesOf(int node) {
        Disk disk = cluster.machine(node).boot().disk();
        Map<String, String> files = cluster.machine(node).disk().paths().stream()
                .collect(Collectors.toMap(path -> path, path -> HexFormat.of().formatHex(disk.read(path))));
        cluster.machine(node).kill();
        return files;
    }

    private IntStream nodes() {
        return IntStream.range(0, cluster.size());
    }

    static void writeAsAnEarlierRelease(SimulatedCluster cluster, int node) {
        Disk disk = cluster.machine(node).boot().disk();
        ByteReader in = new ByteReader(Objects.requireNonNull(CheckedFile.read(disk, "identity", 5)));
        String owner = in.getString();
        String json = new String(in.getBytes(), UTF_8).replaceAll("\"version\":\\d+,", "");
        byte[] content =
                new ByteWriter().putString(owner).putBytes(json.getBytes(UTF_8)).toBytes();
        disk.delete("lineage");
        cluster.simulation().await(CheckedFile.write(disk, "identity", 1, content));
        cluster.machine(node).kill();
    }
}
