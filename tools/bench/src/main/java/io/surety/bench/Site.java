package io.surety.bench;

import io.surety.bench.check.Task;
import io.surety.bench.cluster.Directories;
import io.surety.bench.cluster.ExitHooks;
import io.surety.bench.cluster.LocalCluster;
import io.surety.client.ClusterApi;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The cluster that a benchmark runs on. Closing it, or the end of this JVM, removes what the benchmark left there. */
public final class Site implements AutoCloseable {
    private interface Cleanup {
        void run() throws IOException, InterruptedException;
    }

    /** Starts a cluster in a directory. */
    public interface Starter {
        LocalCluster start(Path dir) throws IOException, InterruptedException;
    }

    public static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Deque<Cleanup> cleanups = new ArrayDeque<>();
    private final Thread exitHook = new Thread(this::close, "benchmark-exit");
    private @Nullable ClusterApi api;
    private @Nullable LocalCluster cluster;

    private Site() {
        Runtime.getRuntime().addShutdownHook(exitHook);
    }

    /** Starts a cluster in a new directory under {@code parent}. Arguments are as for {@link LocalCluster#start}. */
    public static Site local(
            List<String> surety, Path parent, int nodeCount, int port, int nodeCores, boolean keepFiles, boolean tls)
            throws IOException, InterruptedException {
        return local(parent, keepFiles, dir -> LocalCluster.start(surety, dir, nodeCount, port, nodeCores, tls));
    }

    public static Site local(Path parent, boolean keepFiles, Starter starter) throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory(Files.createDirectories(parent), "surety-bench-");
        Site site = new Site();
        try {
            site.startCluster(dir, keepFiles, starter);
            return site;
        } catch (IOException | InterruptedException | RuntimeException e) {
            site.close();
            throw e;
        }
    }

    /** Uses a running cluster, which must have no stream or task with one of Voltline's names. */
    public static Site remote(ClusterApi api, Settings settings) throws IOException, InterruptedException {
        List<String> paths = requireUnused(api, settings.voltline());
        Site site = new Site();
        site.api = api;
        site.cleanups.push(() -> {
            for (String path : existing(api, paths)) {
                api.delete(path);
            }
        });
        return site;
    }

    /** Returns the paths of Voltline's tasks and stream, and throws if the cluster has any of them. */
    public static List<String> requireUnused(ClusterApi api, Voltline voltline)
            throws IOException, InterruptedException {
        List<String> paths = Stream.concat(
                        voltline.tasks().stream().map(Task::name).map("/v1/tasks/"::concat),
                        Stream.of("/v1/streams/" + PlugStream.NAME))
                .toList();
        List<String> taken = existing(api, paths);
        if (!taken.isEmpty()) {
            throw new IOException("the benchmark needs names that the cluster already uses: " + taken);
        }
        return paths;
    }

    /** Its calls outlast any fault that a benchmark inflicts. */
    public ClusterApi api() {
        return Objects.requireNonNull(api).withPatience(PATIENCE);
    }

    public Optional<LocalCluster> localCluster() {
        return Optional.ofNullable(cluster);
    }

    @Override
    public synchronized void close() {
        try {
            while (!cleanups.isEmpty()) {
                cleanups.pop().run();
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot clean up: " + e.getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        ExitHooks.remove(exitHook);
    }

    /** Holds the lock, so that the files are not deleted under nodes that are starting. */
    private synchronized void startCluster(Path dir, boolean keepFiles, Starter starter)
            throws IOException, InterruptedException {
        if (!keepFiles) {
            cleanups.push(() -> Directories.delete(dir));
        }
        LocalCluster started = starter.start(dir);
        cleanups.push(started::close);
        cluster = started;
        api = started.api();
    }

    private static List<String> existing(ClusterApi api, List<String> paths) throws InterruptedException {
        JsonNode status = JsonMapper.shared().readTree(api.status());
        List<String> all = Stream.of("tasks", "streams")
                .flatMap(kind -> status.required(kind)
                        .valueStream()
                        .map(item -> "/v1/" + kind + "/" + item.required("name").asString()))
                .toList();
        return paths.stream().filter(all::contains).toList();
    }
}
