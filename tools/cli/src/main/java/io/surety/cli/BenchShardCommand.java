package io.surety.cli;

import io.surety.bench.shard.Plan;
import io.surety.bench.shard.ShardRecord;
import io.surety.bench.shard.ShardRun;
import io.surety.workload.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-shard",
        sortOptions = false,
        description = "Run one shard of a distributed benchmark. Only --shard and --out differ between the shards.")
final class BenchShardCommand implements Callable<Integer> {
    @Option(
            names = "--nodes",
            paramLabel = "URL",
            split = ",",
            required = true,
            description = "Every node of the cluster.")
    private List<String> urls = List.of();

    @Option(names = "--shard", paramLabel = "I", required = true, description = "Which part of the fleet, from 0.")
    private int shard = 0;

    @Option(
            names = "--shards",
            paramLabel = "N",
            required = true,
            description = "How many parts there are, up to 1000.")
    private int shards = 1;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "Clients over all shards, each with its own range of homes. Default: one a shard.")
    private @Nullable Integer gateways;

    @Option(
            names = "--out",
            paramLabel = "FILE",
            required = true,
            description = "Where to write the record for bench-merge.")
    private Path out = Path.of("");

    @Option(names = "--seed", paramLabel = "N", required = true, description = "The trace's seed.")
    private long seed = 0;

    @Option(
            names = "--start",
            paramLabel = "EPOCH_SECONDS",
            required = true,
            description = "When sending starts. Allow 20 s or more.")
    private long start = 0;

    @Mixin
    private FleetOptions fleet = new FleetOptions();

    @Option(names = "--partitions", paramLabel = "N", description = "Default: the cluster's own, 2 for each node.")
    private int partitions = 0;

    @Option(
            names = "--window",
            paramLabel = "SECONDS",
            description = "In place of the hour. Default: ${DEFAULT-VALUE}.")
    private int windowSeconds = 30;

    @Option(names = "--day", paramLabel = "SECONDS", description = "In place of the day. Default: two windows.")
    private @Nullable Integer day;

    @Option(
            names = "--remember",
            paramLabel = "SECONDS",
            description = "The stream's remember, and its lateness in an outage. Short ones save disk.")
    private int rememberSeconds = 0;

    @Option(
            names = "--rise",
            paramLabel = "SECONDS",
            description = "The plugs come on over this long. Default: ${DEFAULT-VALUE}.")
    private int riseSeconds = 30;

    @Option(
            names = "--fill",
            paramLabel = "SECONDS",
            description = "At the full rate before the timing. Default: the day.")
    private @Nullable Integer fill;

    @Option(names = "--seconds", paramLabel = "N", description = "Seconds to measure. Default: ${DEFAULT-VALUE}.")
    private int seconds = 120;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "Nodes that a subscriber listens to at once. Default: the client's own.")
    private int connections = 0;

    @Option(
            names = "--check-every",
            paramLabel = "N",
            description = "Check the rows of one home in so many. Default: all homes.")
    private int homeStep = 1;

    @Mixin
    private CredentialOptions credentials = new CredentialOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (connections < 0) {
            throw new IllegalArgumentException("--connections cannot be negative");
        }
        int daySeconds = Objects.requireNonNullElse(day, 2 * windowSeconds);
        Plan plan = new Plan(
                seed,
                fleet.profileOr(Profile.MOVING),
                fleet.homes(),
                fleet.plugs,
                fleet.batchPlugs,
                shards,
                Objects.requireNonNullElse(gateways, shards),
                partitions,
                windowSeconds,
                daySeconds,
                rememberSeconds,
                start,
                riseSeconds,
                Objects.requireNonNullElse(fill, daySeconds),
                seconds,
                homeStep);
        // A path that cannot be written must fail before the run, and not after it.
        Files.write(out, new byte[0]);
        ShardRecord record = new ShardRun(plan, shard, credentials.api(urls), Progress::logWithTime).run(connections);
        record.write(out);
        record.outcome().problems().forEach(problem -> System.err.println("WRONG: " + problem));
        return record.outcome().problems().isEmpty() ? 0 : 1;
    }
}
