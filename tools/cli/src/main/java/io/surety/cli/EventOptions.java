package io.surety.cli;

import io.surety.bench.Settings;
import io.surety.bench.events.Events;
import io.surety.bench.events.Grounds;
import io.surety.bench.events.Kind;
import io.surety.client.ClusterApi;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that only {@code bench events} takes. */
final class EventOptions {
    /** Long enough to refill an empty disk. */
    private static final Duration RECOVERY_PATIENCE = Duration.ofMinutes(20);

    @Option(
            names = "--kinds",
            paramLabel = "KIND",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all that can run here.")
    private @Nullable List<Kind> kinds;

    @Option(names = "--event-seconds", paramLabel = "N", description = "How long one lasts. Default: 10.")
    private int eventSeconds = 10;

    @Option(names = "--away-seconds", paramLabel = "N", description = "How long a zone is away. Default: 30.")
    private int awaySeconds = 30;

    @Option(names = "--new-tasks", paramLabel = "N", description = "How many are added and deleted. Default: 200.")
    private int newTasks = 200;

    @Option(names = "--zones", paramLabel = "N", description = "Spread the nodes over this many.")
    private int zones = 1;

    @Option(names = "--round-trip", paramLabel = "MS", description = "Between zones.")
    private int roundTripMs = 0;

    @Option(names = "--disk-mib", paramLabel = "N", description = "What each node's disk can write in a second.")
    private int diskMib = 0;

    @Option(names = "--next-launcher", paramLabel = "FILE", description = "The `surety` of a release to upgrade to.")
    private @Nullable Path nextLauncher;

    Grounds grounds(int nodes) throws InterruptedException {
        return new Grounds(new Grounds.Plan(nodes, zones, Duration.ofMillis(roundTripMs), diskMib), nextLauncher);
    }

    Events events(Grounds grounds, Settings settings) {
        Events.Script script =
                new Events.Script(kinds, Duration.ofSeconds(eventSeconds), Duration.ofSeconds(awaySeconds), newTasks);
        return new Events(script, grounds, settings, EventOptions::awaitWhole, Progress::logWithTime);
    }

    private static void awaitWhole(ClusterApi api) throws InterruptedException {
        Instant deadline = Instant.now().plus(RECOVERY_PATIENCE);
        var _ = Wholeness.await(api, problem -> {
            if (Instant.now().isAfter(deadline)) {
                throw new IllegalStateException("the cluster did not recover. " + problem);
            }
        });
    }
}
