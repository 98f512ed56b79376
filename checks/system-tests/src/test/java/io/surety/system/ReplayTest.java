package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Benchmark;
import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.workload.Profile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
    @Test
    void everyResultOfMoreThanADayWithTheTrueWindowsIsRight(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        Settings settings = RealCluster.settings(Scenario.REPLAY, Profile.CHURN, 40, 3600, 25 * 3600);
        try (Site site = RealCluster.start(dir)) {
            assertThat(Benchmark.run(settings, site, System.out::println).figures())
                    .containsEntry("results_checked", String.valueOf(4 * (25 * 3600 + 5)))
                    .containsEntry("wrong", "0")
                    .containsEntry("not_exact", "0")
                    .containsEntry("refused", "0");
        }
    }
}
