package io.surety.cluster.hosting;

import io.surety.control.catalog.ClusterMap;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Timings;
import java.util.List;

/** Around each close, has the groups' leaders watched closely and background work put off. Used on the main loop. */
final class CloseTimer {
    /** Long enough to have replaced a leader that fell silent before the close. */
    private static final long BEFORE_MS = 50;

    /** Most results have been decided by then. */
    private static final long AFTER_MS = 100;

    private final Links links;
    private final BackgroundPace pace;
    private List<Long> latenessesMs = List.of();
    private boolean overloaded;

    CloseTimer(Links links, BackgroundPace pace) {
        this.pace = pace;
        this.links = links;
        plan();
    }

    void follow(ClusterMap map) {
        overloaded = map.overload().declared();
        latenessesMs = map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock()
                        && !map.tasksOf(stream.id()).isEmpty())
                .map(stream -> stream.schema().latenessMs())
                .toList();
    }

    private void plan() {
        long nowMs = links.clock().nowMs();
        long waitMs = Timings.SLIDE_MS;
        for (long latenessMs : nowMs == ClusterClock.UNKNOWN ? List.<Long>of() : latenessesMs) {
            long intoSpellMs = Math.floorMod(nowMs - latenessMs + BEFORE_MS, Timings.SLIDE_MS);
            if (intoSpellMs < BEFORE_MS + AFTER_MS) {
                // Under overload a brief silence is a stall, which another leader would have too.
                if (!overloaded) {
                    links.consensus().watchLeadersFor(BEFORE_MS + AFTER_MS - intoSpellMs);
                }
                pace.expectClose(BEFORE_MS - intoSpellMs);
            }
            waitMs = Math.min(waitMs, Timings.SLIDE_MS - intoSpellMs);
        }
        links.platform().mainLoop().schedule(waitMs, this::plan);
    }
}
