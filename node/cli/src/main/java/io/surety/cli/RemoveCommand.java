package io.surety.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "remove", description = "Declare that a node will never return, so that its copies are rebuilt.")
final class RemoveCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The node's id, as `surety status` shows it.")
    String id = "";

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        cluster.api().removeNode(id);
        System.out.println("Removed " + id + ". `surety status` lists the replicas that are still missing.");
        return 0;
    }
}
