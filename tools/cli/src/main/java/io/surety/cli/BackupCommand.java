package io.surety.cli;

import io.surety.cli.backup.BackupDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = "Copy a running cluster to a directory, with every reading acknowledged so far.")
final class BackupCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "A new or empty directory on this machine.")
    Path directory = Path.of("");

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        new BackupDirectory(directory).take(cluster.wholeCluster());
        return 0;
    }
}
