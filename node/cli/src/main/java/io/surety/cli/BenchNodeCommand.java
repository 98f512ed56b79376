package io.surety.cli;

import io.surety.bench.shard.NodeSchedule;
import io.surety.bench.shard.ScheduledNode;
import io.surety.cli.local.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-node",
        sortOptions = false,
        description =
                "Run this machine's node for a distributed benchmark, and start, pause, kill and wipe it by a schedule.")
final class BenchNodeCommand implements Callable<Integer> {
    @Option(
            names = "--schedule",
            paramLabel = "FILE",
            required = true,
            description = "Lines of SECONDS NODE start|pause|resume|kill|wipe. It is read once.")
    private Path schedule = Path.of("");

    @Option(
            names = "--start",
            paramLabel = "EPOCH_SECONDS",
            required = true,
            description = "What the schedule counts from.")
    private long start = 0;

    @Option(names = "--id", paramLabel = "ID", required = true, description = "The node's name.")
    private String id = "";

    @Option(
            names = "--dir",
            paramLabel = "DIR",
            required = true,
            description = "Its data directory, which must be empty.")
    private Path dir = Path.of("");

    @Parameters(paramLabel = "OPTION", description = "After --, its other options, as for `surety node`.")
    private List<String> options = List.of();

    @Override
    public Integer call() throws IOException, InterruptedException {
        NodeSchedule steps = NodeSchedule.parse(Files.readAllLines(schedule), id);
        List<String> command = new ArrayList<>(ProcessCluster.suretyCommand());
        command.addAll(List.of("node", "--id", id, "--dir", dir.toString()));
        command.addAll(options);
        try (ScheduledNode node = new ScheduledNode(command, dir, Progress::logWithTime)) {
            node.follow(steps, start);
            while (true) {
                node.waitFor(Duration.ofDays(1));
            }
        }
    }
}
