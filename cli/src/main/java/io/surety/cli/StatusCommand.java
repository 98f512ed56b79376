package io.surety.cli;

import io.surety.cluster.api.ClusterStatus;
import io.surety.query.Json;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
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

    private static void print(ClusterStatus status) {
        System.out.println(status.node().id()
                + (status.serving() ? " is serving." : " is not serving: " + String.join("; ", status.reasons())));
        if (status.cluster() != null) {
            System.out.println(
                    "Cluster " + status.cluster() + (status.singleMachine() ? ", on a single machine." : "."));
        }
        print(
                new Table("node", "url", "state", "zone", "cpu", "role"),
                status.nodes(),
                (table, node) -> table.add(
                        node.id(),
                        node.url(),
                        node.state(),
                        node.zone().isEmpty() ? null : node.zone(),
                        node.cpu() == null ? null : Math.round(100 * node.cpu()) + "%",
                        node.id().equals(status.controller()) ? "controller" : null));
        print(
                new Table("stream", "clock", "now", "partitions", "value ranges"),
                status.streams(),
                (table, stream) -> table.add(
                        stream.name(),
                        stream.clock(),
                        stream.now() == null ? null : stream.now().toPlainString(),
                        stream.partitions().stream()
                                .filter(partition -> partition.state().equals("current"))
                                .count(),
                        stream.valueRanges().size()));
        print(
                new Table("task", "state", "newest", "lag (s)", "waiting for"),
                status.tasks(),
                (table, task) ->
                        table.add(task.name(), task.state(), task.newest(), task.lagSeconds(), task.waitingFor()));
        print(new Table("missing replica"), status.missingReplicas(), Table::add);
        List<ClusterStatus.Decision> recent = status.decisions().stream()
                .sorted(Comparator.comparingLong(ClusterStatus.Decision::atMs))
                .skip(Math.max(0, status.decisions().size() - DECISIONS_SHOWN))
                .toList();
        print(
                new Table("decided at", "action", "cause"),
                recent,
                (table, decision) ->
                        table.add(Instant.ofEpochMilli(decision.atMs()), decision.action(), decision.cause()));
    }

    private static <T> void print(Table table, List<T> entries, BiConsumer<Table, T> addRow) {
        if (!entries.isEmpty()) {
            entries.forEach(entry -> addRow.accept(table, entry));
            System.out.print("\n" + table);
        }
    }
}
