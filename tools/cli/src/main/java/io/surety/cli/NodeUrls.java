package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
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

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    ClusterApi api() throws IOException {
        return credentials.api(urls);
    }

    ClusterStatus status() throws IOException, InterruptedException {
        return Documents.status(api());
    }

    /** A node that serves, if one is given. Then the other given nodes, and then those that it knows of. */
    ClusterApi wholeCluster() throws IOException, InterruptedException {
        return nodesBut(_ -> false);
    }

    /** The same without those that are unreachable, for a read that would wait long for one that is frozen. */
    ClusterApi liveNodes() throws IOException, InterruptedException {
        return nodesBut(node -> node.state().equals("unreachable"));
    }

    private ClusterApi nodesBut(Predicate<ClusterStatus.NodeStatus> leftOut) throws IOException, InterruptedException {
        ClusterApi api = api();
        ClusterApi.View best = api.viewsUntilOneServes().getFirst();
        ClusterStatus status = Documents.status(api, best.json());
        Set<String> others = new LinkedHashSet<>(api.urls());
        for (ClusterStatus.NodeStatus node : status.nodes()) {
            // A node that is cut off itself finds all the others unreachable.
            if (status.healthy() && leftOut.test(node)) {
                others.remove(node.url());
            } else if (!node.url().isEmpty()) {
                others.add(node.url());
            }
        }
        return api.at(
                Stream.concat(Stream.of(best.url()), others.stream()).distinct().toList());
    }
}
