package io.surety.cli;

import io.surety.bench.Report;
import io.surety.bench.shard.Merge;
import io.surety.bench.shard.ShardRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "bench-merge",
        description = "Check the global answers of a distributed benchmark. The figures come last, on one line.")
final class BenchMergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The record of every shard.")
    private List<Path> files = List.of();

    @Override
    public Integer call() throws IOException {
        List<ShardRecord> records = new ArrayList<>();
        for (Path file : files) {
            records.add(ShardRecord.read(file));
        }
        Report report = new Merge(records).report(System.err::println);
        System.out.println(report);
        return report.right() ? 0 : 1;
    }
}
