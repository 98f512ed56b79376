package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Site;
import io.surety.bench.shard.Merge;
import io.surety.bench.shard.Plan;
import io.surety.bench.shard.ShardRecord;
import io.surety.bench.shard.ShardRun;
import io.surety.workload.Profile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ShardedBenchmarkTest {
    @Test
    void shardsThatCutAcrossPartitionsGetEveryRowRight(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Site site = RealCluster.start(dir);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            long start = System.currentTimeMillis() / 1000 + 25;
            Plan plan =
                    new Plan(RealCluster.seed(), Profile.CHURN, 500, 2_000, 50, 4, 12, 6, 3, 6, 0, start, 3, 3, 6, 1);
            List<Future<ShardRecord>> runs = IntStream.range(0, plan.shards())
                    .mapToObj(shard ->
                            threads.submit(() -> new ShardRun(plan, shard, site.api(), System.out::println).run(2)))
                    .toList();
            List<ShardRecord> records = new ArrayList<>();
            for (Future<ShardRecord> run : runs) {
                records.add(run.get());
            }
            assertThat(new Merge(records).report(System.out::println).figures())
                    .containsEntry("nodes", "3")
                    .containsEntry("homes_checked", "500")
                    .containsEntry("wrong", "0");
        }
    }
}
