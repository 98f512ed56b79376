package io.surety.cli;

import io.surety.api.Release;
import io.surety.api.UpgradeStatus;
import io.surety.query.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Follow a rolling upgrade, and end it.",
        subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
    @Command(name = "status", description = "Show each node's release, and the cluster's level.")
    static final class Status implements Callable<Integer> {
        @Mixin
        NodeUrls cluster = new NodeUrls();

        @Override
        public Integer call() throws IOException, InterruptedException {
            show(cluster.api().get("/v1/upgrade"));
            return 0;
        }
    }

    @Command(
            name = "finalize",
            description =
                    "Raise the cluster to the level of the release that every node runs. None can go back afterwards.")
    static final class Finalize implements Callable<Integer> {
        @Mixin
        NodeUrls cluster = new NodeUrls();

        @Override
        public Integer call() throws IOException, InterruptedException {
            show(cluster.api().post("/v1/upgrade/finalize", "application/json", "{}"));
            return 0;
        }
    }

    private static void show(String document) {
        linesOf(Json.MAPPER.readValue(document, UpgradeStatus.class)).forEach(System.out::println);
    }

    static List<String> linesOf(UpgradeStatus status) {
        List<String> lines = new ArrayList<>();
        int reachable = status.level();
        for (UpgradeStatus.Member node : status.nodes()) {
            Release release = node.release();
            lines.add(node.id() + (release == null ? " does not answer" : " runs " + release.title()));
            reachable = Math.max(reachable, release == null ? 0 : release.level());
        }
        lines.add("The cluster is at level " + status.level() + ".");
        if (status.obstacle() != null) {
            lines.add("No upgrade can be finalized, since " + status.obstacle() + ".");
        } else if (reachable > status.level()) {
            lines.add("`surety upgrade finalize` raises it to " + reachable + ". Until then, any node can go back.");
        }
        return lines;
    }
}
