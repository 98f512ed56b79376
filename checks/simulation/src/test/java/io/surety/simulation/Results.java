package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.api.ClusterStatus;
import io.surety.api.ResultQuery;
import io.surety.api.Subscription;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.query.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** Reads a bounded run of results for a test. */
final class Results {
    private Results() {}

    /** Of a result that would have a row for each of some homes, none of them new. A partition with no home may be withheld or not. */
    static void checkCoverage(JsonNode result, int homes, ClusterStatus.StreamStatus stream) {
        long slide = result.get("window_end").asLong();
        List<Long> shown =
                result.get("rows").valueStream().map(row -> row.get(0).asLong()).toList();
        double ofRows = (double) shown.size() / homes;
        long present = 0;
        long doubtful = 0;
        for (ClusterStatus.PartitionStatus partition : stream.partitions()) {
            boolean owns = !partition.state().equals("preparing")
                    && (partition.afterSlide() == null || partition.afterSlide() < slide)
                    && (partition.lastSlide() == null || partition.lastSlide() >= slide);
            LongPredicate holds = home -> partition.hashes().contains(Routing.hashOf(home));
            if (owns && shown.stream().anyMatch(holds::test)) {
                present += partition.hashes().width();
            } else if (owns && LongStream.range(0, homes).noneMatch(holds)) {
                doubtful += partition.hashes().width();
            }
        }
        double all = HashRange.ALL.width();
        double least = result.at("/quality/complete").asBoolean() ? ofRows : Math.min(ofRows, present / all);
        assertThat(result.at("/quality/coverage").asDouble())
                .isBetween(least, Math.max(least, Math.min(ofRows, (present + doubtful) / all)));
    }

    /** Each as its cause, and its source if it has one. */
    static List<String> doubtsOf(JsonNode result) {
        return result.at("/quality/doubts")
                .valueStream()
                .map(doubt -> (doubt.get("cause").asString() + " "
                                + doubt.path("source").asString(""))
                        .strip())
                .toList();
    }

    static List<JsonNode> read(SimulatedCluster cluster, int node, String task, ResultQuery query) {
        Simulation simulation = cluster.simulation();
        return readAll(simulation, simulation.await(cluster.gateway(node).subscribe(task, query)));
    }

    static List<JsonNode> readAll(Simulation simulation, Subscription subscription) {
        List<JsonNode> results = new ArrayList<>();
        for (byte[] lines = simulation.await(subscription.next());
                lines.length > 0;
                lines = simulation.await(subscription.next())) {
            new String(lines, StandardCharsets.UTF_8).lines().forEach(line -> results.add(Json.MAPPER.readTree(line)));
        }
        return results;
    }
}
