package io.surety.cli;

import io.surety.bench.shard.ShardRecord;
import io.surety.bench.times.Machine;
import io.surety.bench.times.TimeTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-times",
        sortOptions = false,
        description = "Show where the time went between each second's close and its results.")
final class BenchTimesCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "LOG",
            arity = "1..*",
            description = "The log of every node, run with -Dsurety.log.milestones=DEBUG. It may be gzipped.")
    private List<Path> logs = List.of();

    @Option(
            names = "--shards",
            paramLabel = "FILE",
            arity = "1..*",
            description = "Records from bench-shard, which add the senders' and subscribers' times.")
    private List<Path> records = List.of();

    @Option(names = "--from", paramLabel = "EPOCH_SECONDS", description = "The first close. Default: the logs' first.")
    private long from = 0;

    @Option(names = "--until", paramLabel = "EPOCH_SECONDS", description = "The last close. Default: the logs' last.")
    private long until = Long.MAX_VALUE;

    @Option(names = "--lateness", paramLabel = "SECONDS", description = "The stream's. Default: ${DEFAULT-VALUE}.")
    private int latenessSeconds = 5;

    @Override
    public Integer call() throws IOException {
        List<Machine> machines = new ArrayList<>();
        for (Path log : logs) {
            machines.add(Machine.ofLog(log));
        }
        for (Path record : records) {
            machines.add(ShardRecord.read(record).asMachine());
        }
        new TimeTable(machines, from, until, latenessSeconds).print(System.out::println);
        return 0;
    }
}
