package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Doubles a cluster and lets it spread out, then drains, stops and removes the node that is its controller. */
final class Resizing {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration POLL = Duration.ofSeconds(1);
    /** A node is not removed while the others still take it to be running. */
    private static final Duration UNTIL_MISSED = Duration.ofSeconds(3);

    /** Longer than the controller's two looks before a split. */
    private static final long QUIET_MS = 25_000;

    private final LocalCluster cluster;
    private final ClusterApi api;
    private final Consumer<String> progress;
    private final Set<JsonNode> decisions = new HashSet<>();
    private long decidedAtMs;

    Resizing(LocalCluster cluster, ClusterApi api, Consumer<String> progress) {
        this.cluster = cluster;
        this.api = api;
        this.progress = progress;
    }

    void run(Report report) throws IOException, InterruptedException {
        long startedMs = System.currentTimeMillis();
        int founders = cluster.urls().size();
        cluster.addNodes(founders);
        JsonNode grown = await(
                "the cluster to spread out",
                status -> status.required("nodes").size() == 2 * founders
                        && status.at("/streams/0/partitions").findValuesAsString("state").stream()
                                .noneMatch("preparing"::equals)
                        && System.currentTimeMillis() - decidedAtMs > QUIET_MS);
        report.put("grow_s", (decidedAtMs - startedMs) / 1e3, 0);

        String leaving = grown.required("controller").asString();
        startedMs = System.currentTimeMillis();
        api.drainNode(leaving, true);
        await(
                leaving + " to drain",
                status -> status.required("nodes")
                        .valueStream()
                        .anyMatch(node -> node.required("state").asString().equals("drained")));
        report.put("drain_s", (System.currentTimeMillis() - startedMs) / 1e3, 0);
        cluster.kill(cluster.indexOf(leaving));
        Thread.sleep(UNTIL_MISSED);
        api.removeNode(leaving);
        long removedAtMs = System.currentTimeMillis();
        await("the removal to pass", _ -> System.currentTimeMillis() - removedAtMs > 10_000);
        report.put("moves", count("began to move"));
        report.put("splits", count("split partition"));
    }

    private long count(String action) {
        return decisions.stream()
                .filter(decision -> decision.required("action").asString().startsWith(action))
                .count();
    }

    private JsonNode await(String goal, Predicate<JsonNode> reached) throws IOException, InterruptedException {
        for (long polls = PATIENCE.dividedBy(POLL); polls > 0; polls--) {
            Thread.sleep(POLL);
            JsonNode status = JsonMapper.shared().readTree(api.status());
            for (JsonNode decision : status.path("decisions")) {
                if (decisions.add(decision)) {
                    String action = decision.required("action").asString();
                    progress.accept(action + " (" + decision.required("cause").asString() + ")");
                    // Boundaries and leaders may follow the load for ever.
                    if (!action.matches("moved the value-range .*|made .* the leader .*")) {
                        decidedAtMs = decision.required("at_ms").asLong();
                    }
                }
            }
            if (reached.test(status)) {
                return status;
            }
        }
        throw new IOException("waited " + PATIENCE.toSeconds() + " s for " + goal + "; the status is " + api.view());
    }
}
