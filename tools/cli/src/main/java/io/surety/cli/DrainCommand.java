package io.surety.cli;

import io.surety.api.ClusterStatus;
import io.surety.cli.http.Documents;
import io.surety.client.ClusterApi;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move everything off a running node, and wait until it may be stopped.")
final class DrainCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofSeconds(1);

    @Parameters(paramLabel = "ID", description = "The node's id, as `surety status` shows it.")
    String id = "";

    @Option(names = "--cancel", description = "Keep the node after all, and let it take replicas again.")
    boolean cancel;

    @Mixin
    NodeUrls cluster = new NodeUrls();

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterApi api = cluster.api();
        api.drainNode(id, !cancel);
        if (cancel) {
            System.out.println(id + " takes replicas again.");
            return 0;
        }
        System.out.println("Draining " + id + ". That goes on even if this command is interrupted.");
        Progress progress = new Progress(System.out::println);
        for (ClusterStatus status = Documents.status(api); !isDrained(status); status = Documents.status(api)) {
            progress.show(whatIsLeft(status));
            Thread.sleep(POLL);
        }
        System.out.println(id + " holds nothing now. Stop it, then run `surety remove " + id + "`.");
        return 0;
    }

    private boolean isDrained(ClusterStatus status) {
        String state = status.nodes().stream()
                .filter(node -> node.id().equals(id))
                .map(ClusterStatus.NodeStatus::state)
                .findFirst()
                .orElse("removed");
        if (status.serving() && (state.equals("up") || state.equals("removed"))) {
            throw new IllegalStateException(id + " is no longer draining: it is " + state);
        }
        return status.nodes().stream().anyMatch(node -> node.id().equals(id) && node.drained());
    }

    private String whatIsLeft(ClusterStatus status) {
        long left = status.streams().stream()
                .flatMap(stream -> Stream.concat(
                        stream.partitions().stream().map(ClusterStatus.PartitionStatus::replicas),
                        stream.valueRanges().stream().map(ClusterStatus.RangeStatus::replicas)))
                .filter(replicas -> replicas.contains(id))
                .count();
        List<String> unreachable = status.nodes().stream()
                .filter(node -> node.state().equals("unreachable"))
                .map(ClusterStatus.NodeStatus::id)
                .toList();
        return "Partitions and value ranges still served by " + id + ": " + left
                + (unreachable.isEmpty() ? "" : ". Moves may be waiting for " + String.join(", ", unreachable));
    }
}
