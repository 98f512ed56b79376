package io.surety.cli;

import io.surety.api.ClusterStatus;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "confirm",
        description = "Say that you have sent a table's lost changes again. Its joins have a gap until you do.")
final class ConfirmCommand implements Callable<Integer> {
    @Parameters(paramLabel = "TABLE", description = "One that `surety status` lists as in doubt.")
    String table = "";

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        cluster.api().confirmTable(table);
        System.out.println("Table " + table + " counts as whole from now on.");
        return 0;
    }

    static void printDoubts(ClusterStatus status) {
        status.streams().stream()
                .filter(ClusterStatus.StreamStatus::inDoubt)
                .forEach(table -> System.out.println("Table " + table.name()
                        + " is in doubt, so its joins have a gap. Send its lost changes again, deletions included,"
                        + " then run `surety confirm "
                        + table.name() + "`."));
    }
}
