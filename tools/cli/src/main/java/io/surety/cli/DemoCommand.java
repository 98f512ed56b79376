package io.surety.cli;

import io.surety.bench.Voltline;
import io.surety.bench.cluster.Directories;
import io.surety.cli.local.Layout;
import io.surety.cli.local.NodePorts;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.ClusterApi;
import io.surety.client.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Run Voltline's manifest on a throwaway local cluster, and show live results.")
final class DemoCommand implements Callable<Integer> {
    private static final String TASK = "outliers_1h";

    @Option(names = "--plugs", paramLabel = "N", description = "Voltline has 400000. Default: ${DEFAULT-VALUE}.")
    int plugs = 20_000;

    @Option(names = "--port", paramLabel = "P", description = "Ports run from P to P+30. Default: ${DEFAULT-VALUE}.")
    int port = NodePorts.DEFAULT;

    @Option(names = "--seconds", paramLabel = "N", description = "Stop after this many results. Default: go on.")
    long seconds = Long.MAX_VALUE;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (plugs < 1 || seconds < 1) {
            throw new IllegalArgumentException("--plugs and --seconds must be positive");
        }
        Layout layout = new Layout(Layout.DEFAULT.nodes(), port);
        Path directory = Files.createTempDirectory("surety-demo-");
        ProcessCluster cluster = new ProcessCluster(directory, layout, false, System.err::println);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> discard(cluster, directory)));
        System.out.println("Starting " + layout.nodes() + " nodes in " + directory);
        cluster.start();
        new ClusterApi(cluster.urls(), Credentials.NONE).apply(Voltline.example(plugs), false);

        String urls = String.join(",", cluster.urls());
        System.out.println("Applied examples/voltline.yaml, with a max_rate to suit the fleet. The dashboard is at "
                + cluster.urls().getFirst());
        System.out.println("Sending " + plugs + " readings a second, and following " + TASK + ". Ctrl-C ends it all.");
        System.out.println("A second closes 5 s after its end, so the first few results are empty.\n");
        // Whichever ends first ends the demo. The generator does so only by failing.
        CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
        run(exitStatus, "generate", "--plugs=" + plugs, "--url=" + urls);
        run(exitStatus, "results", TASK, "--show=3", "--limit=" + seconds, "--url=" + urls);
        return exitStatus.join();
    }

    private static void run(CompletableFuture<Integer> exitStatus, String... arguments) {
        Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((thread, failure) -> exitStatus.completeExceptionally(failure))
                .start(() -> exitStatus.complete(Main.commandLine().execute(arguments)));
    }

    private static void discard(ProcessCluster cluster, Path directory) {
        cluster.close();
        try {
            Directories.delete(directory);
        } catch (IOException e) {
            System.err.println("surety: cannot delete " + directory + ": " + e);
        }
    }
}
