package io.surety.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.surety.api.Redundancy;
import io.surety.bench.Examples;
import io.surety.bench.Site;
import io.surety.bench.Voltline;
import io.surety.bench.cluster.Directories;
import io.surety.cli.local.Layout;
import io.surety.cli.local.NodeJvm;
import io.surety.cli.local.NodePorts;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import io.surety.client.Results;
import io.surety.kernels.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "train", description = "Record a node at work, so that nodes start sooner and are warm sooner.")
final class TrainCommand implements Callable<Integer> {
    /** The window is short, so that the run also expires slides. */
    private static final Voltline JOB = new Voltline(100_000, 8, 2, 10, false);

    private static final int GRID_HOUR_SECONDS = 240;

    @Option(names = "--port", paramLabel = "P", description = "Ports run from P to P+30. Default: ${DEFAULT-VALUE}.")
    int port = NodePorts.DEFAULT + 500;

    @Option(names = "--seconds", paramLabel = "N", description = "Of traffic. Default: ${DEFAULT-VALUE}.")
    int seconds = 30;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path cache = NodeJvm.aotCache().orElseThrow(() -> new IllegalStateException("train needs the launcher"));
        if (!Files.isWritable(cache.resolveSibling("."))) {
            throw new IOException("cannot write " + cache);
        }
        // A JVM cannot record while it uses a cache. Running nodes keep the one that they have open.
        Files.deleteIfExists(cache);
        Path draft = cache.resolveSibling("draft.aot");
        Path directory = Files.createTempDirectory("surety-train-");
        Layout layout = new Layout(Layout.DEFAULT.nodes(), port);
        ProcessCluster cluster = new ProcessCluster(directory, layout, false, System.err::println);
        try (cluster) {
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
            // A cache cannot hold classes of a module that was loaded late. A node starts on the plain loops anyway.
            cluster.start(Redundancy.ONE, List.of("-XX:AOTCacheOutput=" + draft, "-D" + WarmUp.PLAIN + "=true"));
            work(cluster.urls());
            cluster.stopFirstNode();
        }
        if (!Files.exists(draft)) {
            throw new IOException("the JVM wrote no cache. The nodes' logs are in " + directory);
        }
        Files.move(draft, cache, ATOMIC_MOVE);
        Directories.delete(directory);
        System.out.println("Wrote " + cache);
        return 0;
    }

    /** The first node, which records, also takes the manifest and the subscribers. */
    private void work(List<String> urls) throws IOException, InterruptedException {
        List<String> first = urls.subList(0, 1);
        ClusterApi api = new ClusterApi(first, Credentials.NONE).withPatience(Site.PATIENCE);
        api.apply(JOB.manifest("wall"), false);
        api.apply(Examples.scaled(Examples.text("grid.yaml"), GRID_HOUR_SECONDS), false);
        for (var task : JOB.tasks()) {
            Thread.ofPlatform().daemon().start(() -> follow(first, task.name()));
        }
        String url = "--url=" + urls.getFirst();
        if (Main.commandLine().execute("generate", "--grid", "--plugs=" + JOB.plugs(), "--seconds=" + seconds, url)
                != 0) {
            throw new IOException("the training run failed");
        }
    }

    private void follow(List<String> urls, String task) {
        try (Results results = Results.of(urls, Credentials.NONE, task)
                .rows(Results.RowMode.CHANGES)
                .limit(seconds)
                .open()) {
            while (results.next().isPresent()) {
                // Only the node's work matters.
            }
        } catch (InterruptedException e) {
            System.err.println("surety: stopped following " + task + ": " + e);
        }
    }
}
