package io.surety.cluster.hosting;

import io.surety.control.catalog.ClusterMap;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import java.util.List;

/** Around each close, has the groups' leaders watched closely and background work put off. Used on the main loop. */
final class CloseTimer {
    /** Long enough to have replaced a leader that fell silent before the close. */
    private static final long BEFORE_MS = 50;

    /** Most results have been decided by then. A busier node takes longer, about in proportion. */
    private static final long LEAST_AFTER_MS = 100;

    private static final long AFTER_WHEN_FULL_MS = 350;

    /** On a fuller machine, a compiler that gave way would hardly run. */
    private static final double LEAST_IDLE_SHARE = 0.15;

    private static final long SLIDE_MS = 1_000;

    private final Links links;
    private final BackgroundPace pace;
    private List<Long> latenessesMs = List.of();

    CloseTimer(Links links, BackgroundPace pace) {
        this.pace = pace;
        this.links = links;
        plan();
    }

    void follow(ClusterMap map) {
        latenessesMs = map.startedStreams().stream()
                .filter(stream -> stream.definition().wallClock()
                        && !map.tasksOf(stream.id()).isEmpty())
                .map(stream -> stream.schema().latenessMs())
                .toList();
    }

    private void plan() {
        long nowMs = links.clock().nowMs();
        long afterMs = Math.clamp(Math.round(AFTER_WHEN_FULL_MS * pace.ownShare()), LEAST_AFTER_MS, AFTER_WHEN_FULL_MS);
        long waitMs = SLIDE_MS;
        for (long latenessMs : nowMs == ClusterClock.UNKNOWN ? List.<Long>of() : latenessesMs) {
            long intoSpellMs = Math.floorMod(nowMs - latenessMs + BEFORE_MS, SLIDE_MS);
            long leftMs = BEFORE_MS + afterMs - intoSpellMs;
            if (leftMs > 0) {
                links.consensus().watchLeadersFor(leftMs);
                if (pace.idleShare() >= LEAST_IDLE_SHARE) {
                    links.platform().cpu().favourLoopsFor(leftMs);
                }
                pace.expectClose(BEFORE_MS - intoSpellMs);
            }
            waitMs = Math.min(waitMs, SLIDE_MS - intoSpellMs);
        }
        links.platform().mainLoop().schedule(waitMs, this::plan);
    }
}
