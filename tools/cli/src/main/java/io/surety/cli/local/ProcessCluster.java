package io.surety.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.cli.backup.BackupDirectory;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.platform.host.DirectoryLock;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.access.ClusterSecrets;
import io.surety.server.access.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Node processes on loopback, with their data and logs in one directory. */
public final class ProcessCluster implements AutoCloseable {
    private static final String DESCRIPTION_FILE = "cluster.json";
    /** Written once the cluster is formed. A directory that has it is never formed again. */
    private static final String LAYOUT_FILE = "layout.json";

    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(10);
    private static final long STOP_PATIENCE_SECONDS = 3;

    private final Path directory;
    private final Layout layout;
    private final Consumer<String> notices;
    private final DirectoryLock lock;
    private final @Nullable Path nodeSecrets;
    private final ClusterApi api;
    private final List<NodeProcess> nodes = new ArrayList<>();
    private volatile boolean closed;
    private volatile boolean stopping;

    public ProcessCluster(Path directory, Layout layout, boolean tls, Consumer<String> notices) throws IOException {
        this.directory = directory.toAbsolutePath().normalize();
        this.layout = layout;
        this.notices = notices;
        Layout formed = formedLayout(directory).orElse(layout);
        if (!formed.equals(layout)) {
            throw new IllegalArgumentException(directory + " holds a cluster made with --nodes " + formed.nodes()
                    + " --port " + formed.port() + ". Give those, or another --dir.");
        }
        ClusterSecrets secrets = new ClusterSecrets(this.directory.resolve("secrets"));
        boolean secured = Files.exists(secrets.directory());
        if (tls && !secured && formedLayout(directory).isPresent()) {
            throw new IllegalArgumentException(directory + " holds a cluster made without --tls. Give another --dir.");
        }
        this.lock = new DirectoryLock(this.directory);
        this.nodeSecrets = tls || secured ? secrets.provide(NodePorts.LOOPBACK) : null;
        this.api = new ClusterApi(
                layout.addresses(nodeSecrets != null).stream()
                        .map(NodeAddress::url)
                        .toList(),
                nodeSecrets == null
                        ? Credentials.NONE
                        : Credentials.read(secrets.authorityFile(), secrets.tokenFile(Role.ADMIN)));
        Files.deleteIfExists(directory.resolve(DESCRIPTION_FILE));
    }

    /** What runs this command line in another JVM. */
    public static List<String> suretyCommand() throws IOException {
        return NodeJvm.command(List.of());
    }

    public static Optional<Layout> formedLayout(Path directory) {
        Path file = directory.resolve(LAYOUT_FILE);
        return Files.exists(file) ? Optional.of(Json.MAPPER.readValue(file, Layout.class)) : Optional.empty();
    }

    /** Starts the nodes, forms them if the directory is new, and returns once all serve. */
    public void start() throws IOException, InterruptedException {
        start(Redundancy.usualFor(layout.nodes()), List.of());
    }

    /** The same, with what a new cluster is to survive, and more options for the first node's JVM. */
    public void start(Redundancy redundancy, List<String> firstNodeOptions) throws IOException, InterruptedException {
        launch(firstNodeOptions);
        if (formedLayout(directory).isEmpty()) {
            // An earlier start may have been stopped between forming the cluster and recording it.
            if (awaitAll(status -> true).stream().allMatch(status -> status.cluster() == null)) {
                Documents.form(api, layout.addresses(nodeSecrets != null), true, redundancy);
            }
            publish(LAYOUT_FILE, layout);
        }
        awaitServing();
    }

    /** Starts the nodes of a new directory, restores a backup onto them, and returns once all serve. */
    public void startFrom(BackupDirectory backup, @Nullable Integer survive) throws IOException, InterruptedException {
        launch(List.of());
        var _ = awaitAll(status -> true);
        backup.restore(api, true, survive);
        publish(LAYOUT_FILE, layout);
        awaitServing();
    }

    private void awaitServing() throws IOException, InterruptedException {
        awaitAll(ClusterStatus::serving);
        publish(
                DESCRIPTION_FILE,
                Map.of("nodes", nodes.stream().map(NodeProcess::describe).toList()));
        for (NodeProcess node : nodes) {
            var _ = node.process().onExit().thenRun(() -> {
                if (!closed && !stopping) {
                    notices.accept(node.exitNotice());
                }
            });
        }
    }

    public ClusterApi api() {
        return api;
    }

    public synchronized List<String> urls() {
        return nodes.stream().map(node -> node.address().url()).toList();
    }

    /** Waits for whatever its JVM does at exit, however long that takes. */
    public void stopFirstNode() throws InterruptedException {
        stopping = true;
        Process process = nodes.getFirst().process();
        process.destroy();
        process.waitFor();
    }

    private synchronized void launch(List<String> firstNodeOptions) throws IOException {
        for (int node = 0; node < layout.nodes() && !closed; node++) {
            nodes.add(new NodeProcess(directory, layout, node, nodeSecrets, node == 0 ? firstNodeOptions : List.of()));
        }
    }

    private List<ClusterStatus> awaitAll(Predicate<ClusterStatus> condition) throws IOException, InterruptedException {
        List<ClusterStatus> statuses = new ArrayList<>();
        long noticeNs = System.nanoTime() + NOTICE_INTERVAL.toNanos();
        while (statuses.size() < nodes.size()) {
            for (NodeProcess node : nodes) {
                node.requireAlive();
            }
            NodeProcess next = nodes.get(statuses.size());
            String reason;
            try {
                ClusterStatus status =
                        Documents.status(api.at(List.of(next.address().url())));
                if (dropRemoved(status)) {
                    statuses.clear();
                    continue;
                }
                if (condition.test(status)) {
                    statuses.add(status);
                    continue;
                }
                reason = String.join("; ", status.reasons());
            } catch (SuretyException e) {
                reason = e.detail();
            }
            if (System.nanoTime() - noticeNs > 0) {
                notices.accept("Waiting for " + next.address().id() + ": " + reason);
                noticeNs = System.nanoTime() + NOTICE_INTERVAL.toNanos();
            }
            Thread.sleep(POLL);
        }
        return statuses;
    }

    /** Stops the nodes that have been removed from the cluster, since they never serve again. False if there are none. */
    private synchronized boolean dropRemoved(ClusterStatus status) {
        List<NodeProcess> removed = nodes.stream()
                .filter(node -> status.nodes().stream()
                        .anyMatch(listed -> listed.id().equals(node.address().id())
                                && listed.state().equals("removed")))
                .toList();
        for (NodeProcess node : removed) {
            notices.accept(node.address().id() + " was removed from this cluster, and is left stopped.");
            node.process().destroyForcibly().onExit().join();
        }
        return nodes.removeAll(removed);
    }

    private synchronized void publish(String name, Object content) throws IOException {
        if (!closed) {
            Path draft = directory.resolve(name + ".new");
            byte[] json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(content);
            Files.write(draft, json, CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(draft, directory.resolve(name), ATOMIC_MOVE);
        }
    }

    /** Stops every node, even a paused one, and waits until they are gone. Any thread may call it. */
    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        List<ProcessHandle> running =
                nodes.stream().flatMap(NodeProcess::running).toList();
        running.forEach(ProcessHandle::destroy);
        awaitExit(running);
        running.forEach(ProcessHandle::destroyForcibly);
        awaitExit(running);
        try (lock) {
            Files.deleteIfExists(directory.resolve(DESCRIPTION_FILE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void awaitExit(List<ProcessHandle> processes) {
        CompletableFuture.allOf(processes.stream().map(ProcessHandle::onExit).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, STOP_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}
