package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.backup.BackupDirectory;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restore", description = "Form empty nodes into a new cluster that begins with a backup.")
final class RestoreCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "DIR", description = "What `surety backup` wrote. It is only read.")
    Path directory = Path.of("");

    @Parameters(index = "1..*", paramLabel = "URL", description = "Every node's HTTP address.")
    List<String> urls = List.of();

    @Option(names = "--check", description = "Only check that the backup is whole. It needs no nodes.")
    boolean check;

    @Option(names = "--single-machine", description = "For tests: let nodes on one machine count as separate machines.")
    boolean singleMachine;

    @Mixin
    CredentialOptions credentials = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        BackupDirectory backup = new BackupDirectory(directory);
        if (check) {
            backup.check();
            return 0;
        }
        if (urls.size() < 3) {
            throw new IllegalArgumentException("a cluster needs at least 3 nodes");
        }
        ClusterApi nodes = credentials.api(urls);
        backup.restore(nodes, singleMachine);
        ClusterStatus status = Wholeness.await(nodes, new Progress(System.err::println));
        System.out.println("Cluster " + status.cluster() + " is serving. Start its writers and subscribers afresh.");
        return 0;
    }
}
