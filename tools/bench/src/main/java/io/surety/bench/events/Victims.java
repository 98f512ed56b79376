package io.surety.bench.events;

import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The nodes whose trouble costs most. */
record Victims(LocalCluster cluster, ClusterApi api) {
    private static final Duration TWO_RESULTS = Duration.ofSeconds(2);

    /** The controller, or else the other node that leads most partitions. */
    int leader(boolean controller) throws InterruptedException {
        JsonNode status = JsonMapper.shared().readTree(api.status());
        int inControl = cluster.indexOf(status.required("controller").asString());
        List<Integer> leaders = status.required("streams").findValuesAsString("leader").stream()
                .map(cluster::indexOf)
                .toList();
        return controller
                ? inControl
                : IntStream.range(0, cluster.urls().size())
                        .filter(node -> node != inControl)
                        .boxed()
                        .max(Comparator.comparing(
                                node -> leaders.stream().filter(node::equals).count()))
                        .orElseThrow();
    }

    /** The node that sends the clients most over HTTP. */
    int ofSubscribers(Network network) throws IOException, InterruptedException {
        long[] before = received(network);
        Thread.sleep(TWO_RESULTS);
        long[] after = received(network);
        return IntStream.range(0, after.length)
                .boxed()
                .max(Comparator.comparing(node -> after[node] - before[node]))
                .orElseThrow();
    }

    private long[] received(Network network) throws IOException, InterruptedException {
        long[] bytes = new long[cluster.urls().size()];
        for (int node = 0; node < bytes.length; node++) {
            bytes[node] = network.bytesReceived(
                    node, URI.create(cluster.urls().get(node)).getPort());
        }
        return bytes;
    }
}
