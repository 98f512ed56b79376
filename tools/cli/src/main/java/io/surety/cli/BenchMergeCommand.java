package io.surety.cli;

import io.surety.bench.Report;
import io.surety.bench.shard.Merge;
import io.surety.bench.shard.ShardRecord;
import io.surety.bench.times.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-merge",
        description = "Check the global answers of a distributed benchmark. The figures come last, on one line.")
final class BenchMergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The record of every shard.")
    private List<Path> files = List.of();

    @Option(
            names = "--logs",
            paramLabel = "FILE",
            arity = "1..*",
            description = "The nodes' logs of milestones, from which it prints where the time went.")
    private List<Path> logs = List.of();

    @Override
    public Integer call() throws IOException {
        List<ShardRecord> records = new ArrayList<>();
        for (Path file : files) {
            records.add(ShardRecord.read(file));
        }
        Merge merge = new Merge(records);
        if (!logs.isEmpty()) {
            List<Machine> nodes = new ArrayList<>();
            for (Path log : logs) {
                nodes.add(Machine.ofLog(log));
            }
            merge.times(nodes).print(System.out::println);
        }
        Report report = merge.report(System.err::println);
        System.out.println(report);
        return report.right() ? 0 : 1;
    }
}
