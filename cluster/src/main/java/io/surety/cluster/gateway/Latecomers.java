package io.surety.cluster.gateway;

import io.surety.cluster.partition.AwaitedSlides;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Devices that lose a node together come back one by one, each beginning with the second in which it lost it. The last of
 * them are too few to make that second short, so it waits while they keep coming. Used on the main loop. See
 * journal/latecomers.md.
 */
final class Latecomers {
    /** Any fleet has a few devices that drop out by themselves. */
    private static final int CROWD = 32;

    /** A slide that is to stay open, for so much longer than after any other notice. */
    record Awaited(long streamId, long slide, long extraMs) {}

    private record Second(long streamId, long slide) {}

    private static final class Group {
        long devices;
        long heardAtMs;
        long extraMs;
        boolean untold;
    }

    private final Map<Second, Group> groups = new LinkedHashMap<>();

    /** @param ageMs how long ago the slide ended */
    void note(long streamId, long slide, int devices, long ageMs, long latenessMs, long nowMs) {
        if (ageMs >= latenessMs / 2) {
            Group group = groups.computeIfAbsent(new Second(streamId, slide), _ -> new Group());
            group.devices += devices;
            group.heardAtMs = nowMs;
            // The longer they have been trying, the longer they back off.
            group.extraMs = Math.clamp(
                    ageMs + AwaitedSlides.NOTICE_LASTS_MS - latenessMs, 0, WaitingSenders.LONGEST_BACKOFF_MS);
            group.untold = true;
        }
    }

    /** The slides that more of a crowd have brought since the last call. */
    List<Awaited> take(long nowMs) {
        List<Awaited> awaited = new ArrayList<>();
        groups.forEach((second, group) -> {
            if (group.untold && group.devices >= CROWD) {
                awaited.add(new Awaited(second.streamId, second.slide, group.extraMs));
            }
            group.untold = false;
        });
        long longestWaitMs = AwaitedSlides.NOTICE_LASTS_MS + WaitingSenders.LONGEST_BACKOFF_MS;
        groups.values().removeIf(group -> nowMs - group.heardAtMs > longestWaitMs);
        return awaited;
    }
}
