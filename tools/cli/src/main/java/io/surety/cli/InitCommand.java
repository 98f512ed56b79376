package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.NodeUrl;
import io.surety.protocol.SuretyException;
import io.surety.server.access.ClusterSecrets;
import io.surety.server.access.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description =
                "Form nodes, each on its own machine, into a cluster, unless they are one. With --secrets, first make its certificates and tokens.")
final class InitCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(500);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration PATIENCE_PER_NODE = Duration.ofMillis(100);
    private static final int ASKED_AT_ONCE = 48;

    /** The first packets to a machine may be slow. */
    private static final int ATTEMPTS = 4;

    @Parameters(arity = "1..*", paramLabel = "URL", description = "Every node's HTTP address.")
    List<String> urls = List.of();

    @Option(
            names = "--secrets",
            paramLabel = "DIR",
            description =
                    "Make what is missing of the secrets in DIR, then wait for the nodes to be started with them.")
    @Nullable
    Path secretsDirectory;

    @Option(names = "--secrets-only", description = "Stop once the secrets are made, as for a node that joins later.")
    boolean secretsOnly;

    @Option(
            names = "--shared-name",
            paramLabel = "HOST",
            split = ",",
            description = "Also put this in every node's certificate, as for a load balancer. DIR remembers it.")
    List<String> sharedNames = List.of();

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            description = "Your own authority's certificate, if you give the nodes a server.pem from it.")
    @Nullable
    Path ownAuthority;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With --ca, in place of --secrets: the admin token, where the secrets are already made.")
    @Nullable
    Path tokenFile;

    @Option(names = "--single-machine", description = "For tests: let nodes on one machine count as separate machines.")
    boolean singleMachine;

    @Mixin
    SurviveOption survive = new SurviveOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArguments();
        Credentials credentials = credentials();
        if (secretsOnly) {
            return 0;
        }
        ClusterApi api = new ClusterApi(urls, credentials);
        List<ClusterStatus> statuses = urls.stream()
                .gather(Gatherers.mapConcurrent(ASKED_AT_ONCE, url -> statusAt(api, url)))
                .toList();
        ClusterStatus formed = statuses.stream()
                .filter(status -> status.cluster() != null)
                .findFirst()
                .orElse(null);
        if (formed != null) {
            requireMembers(formed, statuses);
            System.out.println("These nodes already form cluster " + formed.cluster() + ". Nothing was changed.");
            return 0;
        }
        List<NodeAddress> nodes = statuses.stream().map(ClusterStatus::node).toList();
        Documents.form(
                api.withPatience(PATIENCE.plus(PATIENCE_PER_NODE.multipliedBy(nodes.size()))),
                nodes,
                singleMachine,
                survive.forNodes(nodes.size()));
        System.out.println("Formed a cluster of "
                + String.join(", ", nodes.stream().map(NodeAddress::id).toList()) + ".");
        return 0;
    }

    /** A member may have an empty disk, and have yet to hear from its cluster. */
    private static void requireMembers(ClusterStatus formed, List<ClusterStatus> statuses) {
        Set<String> members = statuses.stream()
                .filter(status -> Objects.equals(status.cluster(), formed.cluster()))
                .flatMap(status -> status.nodes().stream())
                .filter(node -> !node.state().equals("removed"))
                .map(ClusterStatus.NodeStatus::id)
                .collect(Collectors.toSet());
        for (ClusterStatus status : statuses) {
            if (status.cluster() == null
                    ? !members.contains(status.node().id())
                    : !status.cluster().equals(formed.cluster())) {
                throw new IllegalStateException(formed.node().url() + " already belongs to cluster " + formed.cluster()
                        + ", and " + status.node().url()
                        + (status.cluster() == null
                                ? " does not. To add a node, start it with --seeds"
                                : " to cluster " + status.cluster()));
            }
        }
    }

    private Credentials credentials() throws IOException {
        if (secretsDirectory != null) {
            return provide(new ClusterSecrets(secretsDirectory));
        }
        return ownAuthority == null || tokenFile == null ? Credentials.NONE : Credentials.read(ownAuthority, tokenFile);
    }

    private boolean isSecured() {
        return secretsDirectory != null || tokenFile != null;
    }

    private void checkArguments() {
        if (secretsOnly ? secretsDirectory == null : urls.size() < 3) {
            throw new IllegalArgumentException(
                    secretsOnly ? "--secrets-only needs --secrets" : "a cluster needs at least 3 nodes");
        }
        if (!secretsOnly) {
            var _ = survive.forNodes(urls.size());
        }
        if (tokenFile != null && (secretsDirectory != null || ownAuthority == null)) {
            throw new IllegalArgumentException("--token-file goes with --ca, in place of --secrets");
        }
        if ((secretsDirectory == null && !sharedNames.isEmpty()) || (!isSecured() && ownAuthority != null)) {
            throw new IllegalArgumentException("--shared-name and --ca need --secrets");
        }
        for (String url : urls) {
            if (!isSecured() && url.startsWith("https:")) {
                throw new IllegalArgumentException(url + " needs --secrets DIR");
            }
            if (secretsDirectory != null
                    && (!url.matches("https://[^/@]+:\\d+/?")
                            || NodeUrl.parse(url).getHost() == null)) {
                throw new IllegalArgumentException(
                        "with --secrets, a node's URL looks like https://10.0.0.1:7400, not " + url);
            }
        }
    }

    private Credentials provide(ClusterSecrets secrets) throws IOException {
        for (String name : sharedNames) {
            secrets.share(name);
        }
        for (String url : urls) {
            String host = NodeUrl.parse(url).getHost().replaceAll("[\\[\\]]", "");
            System.out.println(
                    "The node at " + host + " needs a copy of " + secrets.provide(host) + " as its --secrets.");
        }
        Path authority = ownAuthority == null ? secrets.authorityFile() : ownAuthority;
        System.out.println(
                "Clients need " + authority + " and one of the .token files in " + secrets.directory() + ".");
        return Credentials.read(authority, secrets.tokenFile(Role.ADMIN));
    }

    private ClusterStatus statusAt(ClusterApi api, String url) {
        try {
            return awaitStatus(api.at(List.of(url)));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    /** Nodes with secrets cannot have been started before those were made, so they are waited for. */
    private ClusterStatus awaitStatus(ClusterApi node) throws InterruptedException {
        String shown = "";
        for (int attempt = 1; ; attempt++) {
            try {
                return Documents.status(node);
            } catch (SuretyException e) {
                if ((!isSecured() && attempt == ATTEMPTS) || !e.code().retryable()) {
                    throw e;
                }
                if (isSecured() && !e.detail().equals(shown)) {
                    shown = e.detail();
                    System.out.println("Waiting: " + shown);
                }
            }
            Thread.sleep(POLL);
        }
    }
}
