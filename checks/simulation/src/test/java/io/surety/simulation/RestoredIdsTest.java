package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.Gateway;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ScopedId;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A writer can outlive the return of its whole cluster to a backup. */
class RestoredIdsTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3);

    @Test
    void theIdOfAStreamThatARestoreUndidIsNotGivenToAnother() {
        declare("first");
        List<SimulatedDisk.Copy> backup =
                nodes().mapToObj(node -> cluster.machine(node).disk().copy()).toList();
        long held = declare("power");

        nodes().forEach(node -> cluster.machine(node).kill());
        nodes().forEach(node -> cluster.machine(node).disk().restore(backup.get(node)));
        nodes().forEach(cluster::restart);
        cluster.awaitServing();

        assertThat(declare("water")).isNotEqualTo(held);
    }

    private IntStream nodes() {
        return IntStream.range(0, cluster.size());
    }

    /** Returns the id that a writer would hold. */
    private long declare(String stream) {
        String manifest = "streams: {%s: {columns: {ts: TIMESTAMP, home: BIGINT}, time: ts, key: [home], lateness: 3s}}"
                .formatted(stream);
        Gateway gateway = cluster.gateway(0);
        cluster.simulation()
                .await(gateway.apply(ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of())), false));
        return ScopedId.of(
                gateway.clusterId(),
                cluster.simulation().await(gateway.route(stream)).id());
    }
}
