package io.surety.cli;

import static java.util.Objects.requireNonNullElse;

import io.surety.api.Redundancy;
import io.surety.backup.BackupIndex;
import io.surety.cli.backup.BackupDirectory;
import io.surety.cli.local.Layout;
import io.surety.cli.local.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "up", description = "Run node processes on loopback until stopped. An existing DIR is resumed.")
final class ClusterUpCommand implements Callable<Integer> {
    @Option(names = "--nodes", paramLabel = "N", description = "How many: 3, or as DIR was formed.")
    @Nullable
    Integer nodes;

    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "For data, logs and cluster.json.")
    Path directory = Path.of("");

    @Option(names = "--port", paramLabel = "P", description = "Ports run from P to P+10N: 7400, or as DIR was formed.")
    @Nullable
    Integer port;

    @Option(names = "--tls", description = "Form it with TLS and tokens, which are put in DIR/secrets.")
    boolean tls;

    @Option(
            names = "--restore",
            paramLabel = "BACKUP",
            description = "Form it from what `surety backup` wrote. DIR must be new.")
    @Nullable
    Path backup;

    @Mixin
    SurviveOption survive = new SurviveOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (backup != null) {
            if (ProcessCluster.formedLayout(directory).isPresent()) {
                throw new IllegalArgumentException(
                        directory + " holds a cluster already. Resume it without --restore, or give another --dir.");
            }
            var _ = BackupIndex.readFrom(new BackupDirectory(backup));
        }
        Layout usual = ProcessCluster.formedLayout(directory).orElse(Layout.DEFAULT);
        Layout layout = new Layout(requireNonNullElse(nodes, usual.nodes()), requireNonNullElse(port, usual.port()));
        Redundancy redundancy = survive.forNodes(layout.nodes());
        if (survive.losses != null && ProcessCluster.formedLayout(directory).isPresent()) {
            System.err.println(
                    directory + " holds a cluster, which keeps its own setting. `surety survive N` changes that.");
        }
        ProcessCluster cluster = new ProcessCluster(directory, layout, tls, System.err::println);
        Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
        if (backup == null) {
            cluster.start(redundancy, List.of());
        } else {
            cluster.startFrom(new BackupDirectory(backup), survive.losses);
        }
        System.out.println("Serving at " + String.join(" ", cluster.urls()) + ". Ctrl-C stops the cluster.");
        Thread.currentThread().join();
        return 0;
    }
}
