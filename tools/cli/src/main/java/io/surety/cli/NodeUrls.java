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

    /** The given nodes, then the others that they know of. */
    ClusterApi wholeCluster() throws IOException, InterruptedException {
        ClusterApi api = api();
        Stream<String> known = Documents.status(api).nodes().stream()
                .map(ClusterStatus.NodeStatus::url)
                .filter(url -> !url.isEmpty());
        return api.at(Stream.concat(urls.stream(), known).distinct().toList());
    }
}
