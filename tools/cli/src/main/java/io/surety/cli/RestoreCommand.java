package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.backup.BackupDirectory;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Form empty nodes into a new cluster that begins with a backup.")
final class RestoreCommand implements Callable<Integer> {
    private static final long NOTICE_GAP_NS = Duration.ofSeconds(15).toNanos();

    @Parameters(index = "0", paramLabel = "DIR", description = "What `surety backup` wrote.")
    Path directory = Path.of("");

    @Parameters(index = "1..*", paramLabel = "URL", description = "Every node's HTTP address.")
    List<String> urls = List.of();

    @Option(
            names = "--from-directories",
            paramLabel = "COPY",
            split = ",",
            description =
                    "First make DIR, which must be new, from copies of nodes' data directories of any ages. Every task begins afresh.")
    List<Path> copies = List.of();

    @Option(names = "--check", description = "Only check that the backup is whole. It needs no nodes.")
    boolean check;

    @Option(names = "--single-machine", description = "For tests: let nodes on one machine count as separate machines.")
    boolean singleMachine;

    @Mixin
    SurviveOption survive = new SurviveOption();

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    private long noticeNs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupDirectory backup = new BackupDirectory(directory);
        if (!check && urls.size() < 3) {
            throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        }
        if (!copies.isEmpty()) {
            backup.salvage(copies);
        }
        if (check) {
            backup.check();
            return 0;
        }
        ClusterApi nodes = credentials.api(urls);
        backup.restore(nodes, singleMachine, survive.losses);
        noticeNs = System.nanoTime() + NOTICE_GAP_NS;
        ClusterStatus status = Wholeness.await(nodes, this::notice);
        System.out.println("Cluster " + status.cluster() + " is serving. Start its writers and subscribers afresh.");
        ConfirmCommand.printDoubts(status);
        return 0;
    }

    /** A starting cluster passes through many states that need nothing of its operator. */
    private void notice(String waiting) {
        if (System.nanoTime() - noticeNs >= 0) {
            noticeNs = System.nanoTime() + NOTICE_GAP_NS;
            System.err.println(waiting);
        }
    }
}
