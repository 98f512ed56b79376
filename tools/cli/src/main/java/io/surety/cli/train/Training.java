package io.surety.cli.train;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.surety.api.Redundancy;
import io.surety.bench.Site;
import io.surety.bench.cluster.Directories;
import io.surety.cli.local.Layout;
import io.surety.cli.local.NodeJvm;
import io.surety.cli.local.ProcessCluster;
import io.surety.kernels.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Records a node of a throwaway cluster from a restart under load on, since that is when a start is most urgent. */
public final class Training {
    /** For some seconds to close. */
    private static final Duration BEFORE_THE_RESTART = Duration.ofSeconds(10);

    /** Other releases or JDKs may be in use too, and each has a cache of its own. */
    private static final int CACHES_KEPT = 3;

    private final Path cache;
    private final Layout layout;
    private final Path directory = Files.createTempDirectory("surety-train-");
    private volatile ProcessCluster cluster;

    private Training(Path cache, int port) throws IOException {
        this.cache = cache;
        layout = new Layout(Layout.DEFAULT.nodes(), port);
        cluster = newCluster();
    }

    /** The caller has the cache's folder to itself. Running nodes keep the cache that they have open. */
    public static void run(Path cache, int port, int seconds, boolean keepsLogs)
            throws IOException, InterruptedException {
        Training training = new Training(cache, port);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> training.end(keepsLogs)));
        training.record(seconds);
        training.end(false);
        training.deleteOldCaches();
    }

    private void record(int seconds) throws IOException, InterruptedException {
        Path draft = cache.resolveSibling("draft.aot");
        Files.deleteIfExists(draft);
        cluster.start(Redundancy.ONE, List.of());
        try (Traffic traffic = new Traffic(cluster.api().withPatience(Site.PATIENCE))) {
            Thread.sleep(BEFORE_THE_RESTART);
            cluster.close();
            cluster = newCluster();
            // A cache cannot hold classes of a module that was loaded late. A node starts on the plain loops anyway.
            cluster.start(Redundancy.ONE, List.of(NodeJvm.RECORD_TO + draft, "-D" + WarmUp.PLAIN + "=true"));
            traffic.broaden(seconds);
        }
        cluster.stopFirstNode();
        if (!Files.exists(draft)) {
            throw new IOException("the JVM wrote no cache. The nodes' logs are in " + directory);
        }
        Files.move(draft, cache, ATOMIC_MOVE);
    }

    /** With TLS and tokens, to record those, and so that the machine's other users cannot call it. */
    private ProcessCluster newCluster() throws IOException {
        return new ProcessCluster(directory, layout, true, System.err::println);
    }

    private synchronized void end(boolean keepsLogs) {
        cluster.close();
        try {
            if (!keepsLogs && Files.exists(directory)) {
                Directories.delete(directory);
            }
        } catch (IOException e) {
            System.err.println("surety: cannot delete " + directory + ": " + e);
        }
    }

    private void deleteOldCaches() throws IOException {
        try (Stream<Path> files = Files.list(cache.resolveSibling("."))) {
            for (Path old : files.filter(file -> file.toString().matches(".*/node-\\d+\\.aot"))
                    .sorted(Comparator.comparing((Path file) -> file.toFile().lastModified())
                            .reversed())
                    .skip(CACHES_KEPT)
                    .toList()) {
                Files.delete(old);
            }
        }
    }
}
