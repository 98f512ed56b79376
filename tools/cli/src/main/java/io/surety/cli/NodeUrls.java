package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.util.List;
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
        ClusterApi api = api();
        ClusterApi.View best = api.viewsUntilOneServes().getFirst();
        Stream<String> known = Documents.status(api, best.json()).nodes().stream()
                .map(ClusterStatus.NodeStatus::url)
                .filter(url -> !url.isEmpty());
        return api.at(Stream.of(Stream.of(best.url()), api.urls().stream(), known)
                .flatMap(some -> some)
                .distinct()
                .toList());
    }
}
