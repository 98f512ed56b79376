package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.query.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show a node's view of its cluster. Exits with 1 unless that node is serving.")
final class StatusCommand implements Callable<Integer> {
    private static final int DECISIONS_SHOWN = 10;

    @Option(names = "--json", description = "Print all of it as JSON, with partitions and value ranges.")
    boolean json;

    @Option(
            names = "--wait",
            description = "First wait until any one node may be stopped: all serve, and no replica is missing.")
    boolean wait;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterStatus status =
                wait ? Wholeness.await(cluster.api(), new Progress(System.err::println)) : cluster.status();
        if (json) {
            System.out.println(Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(status));
        } else {
            print(status);
        }
        return status.serving() ? 0 : 1;
    }

    private static @Nullable String cause(ClusterStatus.TaskStatus task) {
        if (task.cause() != null) {
            return task.cause();
        }
        String recent = task.recent() == null ? "" : task.recent().cause();
        if (task.lagSeconds() > 1 || (recent.isEmpty() && !task.state().equals("running"))) {
            return "waits for " + task.waitingFor();
        }
        return recent.isEmpty() ? null : recent;
    }

    private static void addNextRevision(Table table, ClusterStatus.TaskStatus task) {
        ClusterStatus.NextRevision next = Objects.requireNonNull(task.nextRevision());
        table.add(
                task.name(),
                next.revision(),
                next.state(),
                ApplyCommand.from(next.from(), next.notBefore()),
                next.cause() == null ? "waits for " + next.waitingFor() : next.cause());
    }

    private static void print(ClusterStatus status) {
        System.out.println(status.node().id()
                + (status.serving() ? " is serving." : " is not serving: " + String.join("; ", status.reasons())));
        if (status.cluster() != null) {
            System.out.println("Cluster " + status.cluster() + (status.singleMachine() ? ", on a single machine." : ".")
                    + " It is set to survive " + status.survive() + ", and could lose " + status.canLose() + " now.");
        }
        ConfirmCommand.printDoubts(status);
        new Table("node", "url", "state", "zone", "cpu", "role")
                .print(
                        status.nodes(),
                        (table, node) -> table.add(
                                node.id(),
                                node.url(),
                                node.state(),
                                node.zone().isEmpty() ? null : node.zone(),
                                node.cpu() == null ? null : Math.round(100 * node.cpu()) + "%",
                                node.id().equals(status.controller()) ? "controller" : null));
        new Table("stream", "clock", "now", "partitions", "value ranges", "refused readings", "failed requests")
                .print(
                        status.streams(),
                        (table, stream) -> table.add(
                                stream.name(),
                                stream.clock(),
                                stream.now() == null ? null : stream.now().toPlainString(),
                                stream.partitions().stream()
                                        .filter(partition -> partition.state().equals("current"))
                                        .count(),
                                stream.valueRanges().size(),
                                stream.refused() == null
                                        ? null
                                        : RecordCommand.listed(stream.refused().readings()),
                                stream.refused() == null
                                        ? null
                                        : RecordCommand.listed(stream.refused().requests())));
        new Table("task", "state", "newest", "lag (s)", "results", "cause")
                .print(
                        status.tasks(),
                        (table, task) -> table.add(
                                task.name(),
                                task.state(),
                                task.newest(),
                                task.lagSeconds(),
                                RecordCommand.listed(task.results()),
                                cause(task)));
        new Table("task", "next revision", "state", "from window_end", "cause")
                .print(
                        status.tasks().stream()
                                .filter(task -> task.nextRevision() != null)
                                .toList(),
                        StatusCommand::addNextRevision);
        new Table("webhook", "state", "node", "sent through", "lag (s)", "last missed", "cause")
                .print(
                        status.webhooks(),
                        (table, webhook) -> table.add(
                                webhook.name(),
                                webhook.state(),
                                webhook.node(),
                                webhook.through(),
                                webhook.lagSeconds(),
                                webhook.missed() == null
                                        ? null
                                        : webhook.missed().first() + ".."
                                                + webhook.missed().last(),
                                webhook.cause()));
        new Table("missing replica").print(status.missingReplicas(), Table::add);
        List<ClusterStatus.Decision> recent = status.decisions().stream()
                .sorted(Comparator.comparingLong(ClusterStatus.Decision::atMs))
                .skip(Math.max(0, status.decisions().size() - DECISIONS_SHOWN))
                .toList();
        new Table("decided at", "action", "cause")
                .print(
                        recent,
                        (table, decision) ->
                                table.add(Instant.ofEpochMilli(decision.atMs()), decision.action(), decision.cause()));
    }
}
