package io.surety.cluster.range;

import io.surety.dataflow.load.BackgroundPace;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Lets only a few of a node's new rings fetch closed slides at a time, the oldest first, and none while results are being made.
 * Were hundreds to ask at once, every answer would come after its caller had given up. Any loop may call.
 */
public final class CatchUpTurns {
    private static final int TURNS = 6;

    /** A ring that waits for a lost partition must not keep the others waiting. */
    private static final long LONGEST_TURN_MS = 1_000;

    /** A ring's place in line. Backfills go last. */
    record Place(boolean backfill, long countsId, int range) {}

    private final Loop loop;
    private final BackgroundPace pace;
    private final NavigableMap<Place, Runnable> waiting = new TreeMap<>(Comparator.comparing(Place::backfill)
            .thenComparingLong(Place::countsId)
            .thenComparingInt(Place::range));
    private final Map<Place, Loop.Timer> taken = new HashMap<>();
    private boolean resting;

    public CatchUpTurns(Platform platform, BackgroundPace pace) {
        this.loop = platform.mainLoop();
        this.pace = pace;
    }

    /** {@code onTurn} runs on the main loop. */
    void ask(Place place, Runnable onTurn) {
        loop.execute(() -> {
            waiting.put(place, onTurn);
            end(place);
        });
    }

    /** Gives up a turn, or a place in line. */
    void leave(Place place) {
        loop.execute(() -> {
            waiting.remove(place);
            end(place);
        });
    }

    private void end(Place place) {
        Loop.Timer expiry = taken.remove(place);
        if (expiry != null) {
            expiry.cancel();
        }
        handOut();
    }

    private void handOut() {
        while (!resting && taken.size() < TURNS && !waiting.isEmpty()) {
            long restMs = pace.outsideQuiet(0);
            if (restMs > 0) {
                resting = true;
                loop.schedule(restMs, () -> {
                    resting = false;
                    handOut();
                });
            } else {
                Map.Entry<Place, Runnable> next = waiting.pollFirstEntry();
                taken.put(next.getKey(), loop.schedule(LONGEST_TURN_MS, () -> end(next.getKey())));
                next.getValue().run();
            }
        }
    }
}
