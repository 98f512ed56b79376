package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Benchmark;
import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.workload.Profile;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class HardProfilesTest {
    @Test
    void everyAnswerIsRight(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Site cluster = RealCluster.start(dir)) {
            for (Profile profile : EnumSet.range(Profile.LOCKSTEP, Profile.UNEVEN)) {
                Settings settings = RealCluster.settings(Scenario.FLAT_OUT, profile, 3_000, 130, 200);
                try (Site site = Site.remote(cluster.api(), settings)) {
                    assertThat(Benchmark.run(settings, site, System.out::println)
                                    .figures())
                            .hasEntrySatisfying(
                                    "saved",
                                    saved -> assertThat(Integer.parseInt(saved))
                                            .isBetween(
                                                    profile.compareTo(Profile.WILD) < 0 ? 600_000 : 340_000, 600_000))
                            .containsEntry("refused_on_time", "0")
                            .containsEntry("wrong", "0")
                            .containsEntry("not_exact", "0");
                }
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void eachStageOfAReadingIsTimed(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        Settings settings = RealCluster.settings(Scenario.FLAT_OUT, Profile.MOVING, 20_000, 30, 200);
        try (Site site = RealCluster.start(dir)) {
            Map<String, String> figures =
                    Benchmark.run(settings, site, true, 0, System.out::println).figures();
            for (String stage : new String[] {"judging", "blocks", "counts", "keyed", "raft", "calls", "compiler"}) {
                assertThat(Double.parseDouble(figures.get("ns_" + stage)))
                        .as(stage)
                        .isPositive();
            }
        }
    }
}
