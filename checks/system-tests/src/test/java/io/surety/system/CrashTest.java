package io.surety.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.bench.Scenario;
import io.surety.bench.Session;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.bench.cluster.LocalCluster;
import io.surety.workload.Profile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The counts in every result show that no acknowledged reading was lost, and that no resent one was doubled. */
class CrashTest {
    private static final long START = 1_700_000_000L;
    private static final int STAGE_SECONDS = 150;

    @Test
    void aNodeIsKilledAnotherEmptiedAndThenAllAreKilledUnderLoad(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        // The day's window is 8 minutes, so that it expires slides from before each crash.
        Settings settings = RealCluster.settings(Scenario.FLAT_OUT, Profile.MESSY, 4_000, 20, STAGE_SECONDS);
        try (Site site = RealCluster.start(dir);
                Session session = new Session(site.api(), settings, START, _ -> {})) {
            LocalCluster cluster = site.localCluster().orElseThrow();
            session.feed(Long.MAX_VALUE);

            session.awaitResults(START + STAGE_SECONDS);
            int victim = (int) (settings.seed() % 3);
            cluster.kill(victim);
            session.awaitResults(session.newest() + STAGE_SECONDS);
            cluster.restart(victim);
            cluster.awaitServing();

            int emptied = (victim + 1) % 3;
            cluster.kill(emptied);
            cluster.wipe(emptied);
            cluster.restart(emptied);
            cluster.awaitServing();

            session.awaitResults(session.newest() + STAGE_SECONDS);
            cluster.killAll();
            cluster.resume();

            long lastEnd = session.newest() + 4 * STAGE_SECONDS;
            session.finish(lastEnd);
            assertThat(cluster.deadNodes()).isEmpty();
            assertThat(session.tally().refusedOnTime()).isZero();
            assertThat(session.check(lastEnd).examples()).isEmpty();
        }
    }
}
