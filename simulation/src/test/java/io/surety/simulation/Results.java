package io.surety.simulation;

import io.surety.cluster.api.ResultQuery;
import io.surety.cluster.api.Subscription;
import io.surety.platform.sim.Simulation;
import io.surety.query.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Reads a bounded run of results for a test. */
final class Results {
    private Results() {}

    static List<JsonNode> read(SimulatedCluster cluster, int node, String task, ResultQuery query) {
        Simulation simulation = cluster.simulation();
        Subscription subscription = simulation.await(cluster.gateway(node).subscribe(task, query));
        List<JsonNode> results = new ArrayList<>();
        for (byte[] lines = simulation.await(subscription.next());
                lines.length > 0;
                lines = simulation.await(subscription.next())) {
            new String(lines, StandardCharsets.UTF_8).lines().forEach(line -> results.add(Json.MAPPER.readTree(line)));
        }
        return results;
    }
}
