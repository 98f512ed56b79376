package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.ExampleBenchmark;
import io.surety.bench.Examples;
import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.workload.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExamplesTest {
    @Test
    void everyTaskRunsOnGeneratedReadings(@TempDir Path dir) throws IOException, InterruptedException {
        Settings settings = RealCluster.settings(Scenario.EXAMPLES, Profile.CHURN, 400, 20, 20);
        try (Site site = RealCluster.start(dir)) {
            for (Examples.Example example : Examples.all()) {
                Map<String, String> figures =
                        ExampleBenchmark.run(example, settings, site).figures();
                assertThat(figures).containsEntry("refused", "0").doesNotContainEntry("saved", "0");
                if (!example.task().equals("silent_plugs")) {
                    assertThat(figures).doesNotContainEntry("rows", "0");
                }
            }
        }
    }
}
