package io.surety.cli;

import io.surety.cli.http.ClusterApi;
import io.surety.cluster.api.ClusterStatus;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The option by which a command finds its cluster. */
final class NodeUrls {
    @Option(
            names = "--url",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:SURETY_URL:-http://127.0.0.1:7400}",
            description = "One or more nodes' HTTP addresses. Default: $SURETY_URL, or else http://127.0.0.1:7400.")
    List<String> urls = List.of();

    ClusterApi api() {
        return new ClusterApi(urls);
    }

    /** The given nodes, then the others that they know of. */
    List<String> wholeCluster() throws InterruptedException {
        Stream<String> known = api().status().nodes().stream()
                .filter(node -> !node.state().equals("removed"))
                .map(ClusterStatus.NodeStatus::url);
        return Stream.concat(urls.stream(), known).distinct().toList();
    }
}
