package io.surety.bench;

import io.surety.bench.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Single-node faults, one at a time: each node is paused, then each is killed and restarted, and so on. */
final class Faults {
    /** What the cluster is going through. */
    enum Phase {
        PAUSE,
        KILL,
        REJOIN
    }

    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration DOWN = Duration.ofSeconds(3);
    private static final Duration REST = Duration.ofSeconds(2);
    /** A fault can hold up a result whose slide closed just before it. */
    private static final long REACH_BACK_MS = 200;

    /** From a close, the moments at which its result is being made. */
    private static final int EARLIEST_AIM_MS = -40;

    private static final int LATEST_AIM_MS = 30;

    private final NavigableMap<Long, Phase> phaseByStartMs = new TreeMap<>();

    void inflict(LocalCluster cluster, int count, long seed, Consumer<String> progress)
            throws IOException, InterruptedException {
        SplittableRandom random = new SplittableRandom(seed);
        int nodes = cluster.urls().size();
        for (int fault = 0; fault < count; fault++) {
            // A fault costs most when it strikes at a close, so every other one is aimed there.
            Thread.sleep(REST);
            int atMs = fault % 2 == 0 ? random.nextInt(EARLIEST_AIM_MS, LATEST_AIM_MS) : random.nextInt(1000);
            Thread.sleep(Math.floorMod(atMs - System.currentTimeMillis(), 1000));
            int node = fault % nodes;
            boolean pause = fault / nodes % 2 == 0;
            progress.accept("fault " + (fault + 1) + " of " + count + ": " + (pause ? "pausing " : "killing ")
                    + cluster.urls().get(node));
            begin(pause ? Phase.PAUSE : Phase.KILL);
            if (pause) {
                cluster.pause(node, PAUSE);
            } else {
                cluster.kill(node);
                Thread.sleep(DOWN);
                begin(Phase.REJOIN);
                cluster.restart(node);
            }
            cluster.awaitServing();
        }
        Thread.sleep(REST);
    }

    /** The phase to blame for the delay of a slide that closed at this time. */
    Optional<Phase> phaseAt(long closeMs) {
        return Optional.ofNullable(phaseByStartMs.floorEntry(closeMs + REACH_BACK_MS))
                .map(Map.Entry::getValue);
    }

    private void begin(Phase phase) {
        phaseByStartMs.put(System.currentTimeMillis(), phase);
    }
}
