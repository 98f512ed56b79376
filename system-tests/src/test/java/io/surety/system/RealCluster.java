package io.surety.system;

import io.surety.bench.Scenario;
import io.surety.bench.Settings;
import io.surety.bench.Site;
import io.surety.cli.local.ProcessCluster;
import io.surety.client.Results;
import io.surety.workload.Profile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/** Three node processes and a small fleet. */
final class RealCluster {
    /** Set surety.test.port to move the 30 ports, and surety.test.seed to repeat a trace. */
    private static final int PORT = Integer.getInteger("surety.test.port", 7700);

    private RealCluster() {}

    static Site start(Path dir) throws IOException, InterruptedException {
        return Site.local(ProcessCluster.suretyCommand(), dir, 3, PORT, 0, true, false);
    }

    static Settings settings(Scenario scenario, Profile profile, int plugs, int windowSeconds, int seconds) {
        long seed = Long.getLong("surety.test.seed", ThreadLocalRandom.current().nextLong(1_000_000_000));
        System.out.println("surety.test.seed=" + seed);
        int homes = plugs / 4;
        return new Settings(
                scenario,
                seed,
                profile,
                homes,
                plugs,
                windowSeconds,
                seconds,
                0,
                Settings.Protocol.NATIVE,
                Math.max(20, plugs / 50),
                Results.RowMode.CHANGES,
                1,
                1,
                homes);
    }
}
