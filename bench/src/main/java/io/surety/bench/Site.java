package io.surety.bench;

import io.surety.bench.check.Task;
import io.surety.bench.cluster.Admin;
import io.surety.bench.cluster.Directories;
import io.surety.bench.cluster.ExitHooks;
import io.surety.bench.cluster.LocalCluster;
import io.surety.workload.PlugStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster that a benchmark runs on. Closing it, or the end of this JVM, removes what the benchmark left there. */
public final class Site implements AutoCloseable {
    private interface Cleanup {
        void run() throws IOException, InterruptedException;
    }

    private final Deque<Cleanup> cleanups = new ArrayDeque<>();
    private final Thread exitHook = new Thread(this::close, "benchmark-exit");
    private List<String> urls = List.of();
    private @Nullable LocalCluster cluster;

    private Site() {
        Runtime.getRuntime().addShutdownHook(exitHook);
    }

    /** Starts a cluster in a new directory under {@code parent}. Arguments are as for {@link LocalCluster#start}. */
    public static Site local(
            List<String> surety, Path parent, int nodeCount, int port, int nodeCores, boolean keepFiles)
            throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory(Files.createDirectories(parent), "surety-bench-");
        Site site = new Site();
        try {
            site.startCluster(surety, dir, nodeCount, port, nodeCores, keepFiles);
            return site;
        } catch (IOException | InterruptedException | RuntimeException e) {
            site.close();
            throw e;
        }
    }

    /** Uses a running cluster, which must have no stream or task with one of Voltline's names. */
    public static Site remote(List<String> urls, Settings settings) throws IOException, InterruptedException {
        List<String> paths = Stream.concat(
                        settings.voltline().tasks().stream().map(Task::name).map("/v1/tasks/"::concat),
                        Stream.of("/v1/streams/" + PlugStream.NAME))
                .toList();
        try (Admin admin = new Admin(urls)) {
            List<String> taken = existing(admin, paths);
            if (!taken.isEmpty()) {
                throw new IOException("the benchmark needs names that the cluster already uses: " + taken);
            }
        }
        Site site = new Site();
        site.urls = urls;
        site.cleanups.push(() -> {
            try (Admin admin = new Admin(urls)) {
                for (String path : existing(admin, paths)) {
                    admin.delete(path);
                }
            }
        });
        return site;
    }

    public List<String> urls() {
        return urls;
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
    private synchronized void startCluster(
            List<String> surety, Path dir, int nodeCount, int port, int nodeCores, boolean keepFiles)
            throws IOException, InterruptedException {
        if (!keepFiles) {
            cleanups.push(() -> Directories.delete(dir));
        }
        LocalCluster started = LocalCluster.start(surety, dir, nodeCount, port, nodeCores);
        cleanups.push(started::close);
        cluster = started;
        urls = started.urls();
    }

    private static List<String> existing(Admin admin, List<String> paths) throws IOException, InterruptedException {
        JsonNode status = admin.status();
        List<String> all = Stream.of("tasks", "streams")
                .flatMap(kind -> status.required(kind)
                        .valueStream()
                        .map(item -> "/v1/" + kind + "/" + item.required("name").asString()))
                .toList();
        return paths.stream().filter(all::contains).toList();
    }
}
