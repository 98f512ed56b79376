package io.surety.cli;

import io.surety.query.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(name = "remove", description = "Declare that nodes will never return, so that their copies are rebuilt.")
final class RemoveCommand implements Callable<Integer> {
    /** Enough for several attempts, each of which may wait some seconds for a slow node. */
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    @Parameters(
            paramLabel = "ID",
            arity = "1..*",
            description = "The nodes' ids, as `surety status` shows them. All are removed, or none.")
    List<String> ids = new ArrayList<>();

    @Option(names = "--dry-run", description = "Check the removal and say what it would give up, but change nothing.")
    boolean dryRun;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A removal that is asked for again, since its reply was lost, has nothing left to give up.
        Set<String> losses = new LinkedHashSet<>(ask(true));
        String named = String.join(", ", ids);
        String outcome = "The removal of " + named + " is not confirmed.";
        try {
            if (dryRun) {
                outcome = "Would remove " + named + ". Nothing was changed.";
            } else {
                losses.addAll(ask(false));
                outcome = "Removed " + named + ". `surety status` lists the replicas that are still missing.";
            }
        } finally {
            System.out.println(outcome);
            losses.forEach(loss -> System.out.println("  " + loss));
        }
        return 0;
    }

    /** Returns what the removal gives up. */
    private List<String> ask(boolean onlyCheck) throws IOException, InterruptedException {
        JsonNode reply =
                Json.MAPPER.readTree(cluster.api().withPatience(PATIENCE).removeNodes(ids, onlyCheck));
        return reply.path("gives_up").valueStream().map(JsonNode::asString).toList();
    }
}
