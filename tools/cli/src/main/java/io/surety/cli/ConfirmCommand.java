package io.surety.cli;

import io.surety.api.ClusterStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm",
        description =
                "Say that a table or stream lacks nothing, after a restore, a loss or a stop. Later results then have no doubt about it.")
final class ConfirmCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "NAME",
            description = "A table that `surety status` lists as in doubt, or the source that a doubt names.")
    String table = "";

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        cluster.api().confirmTable(table);
        System.out.println(table + " counts as whole from now on.");
        return 0;
    }

    static void printDoubts(ClusterStatus status) {
        status.streams().stream()
                .filter(ClusterStatus.StreamStatus::inDoubt)
                .forEach(table -> System.out.println("Table " + table.name()
                        + " is in doubt, and the labels of its joins say so. Send its lost changes again, deletions included,"
                        + " then run `surety confirm "
                        + table.name() + "`."));
    }
}
