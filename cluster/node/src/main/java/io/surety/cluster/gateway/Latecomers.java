package io.surety.cluster.gateway;

import io.surety.cluster.partition.AwaitedSlides;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Devices that lose a node together come back one by one, each beginning with about the second in which it lost it. The last
 * of them are too few to make a second short, so the rest of a crowd is expected while some keep coming. Used on the main
 * loop. See journal/decisions/latecomers.md.
 */
final class Latecomers {
    /** Any fleet has a few devices that drop out by themselves. */
    private static final int CROWD = 32;

    /** A fault catches only a few devices in its first and last seconds, and they may be the last to come back. */
    private static final int SLIDES_NEARBY = 2;

    /** Slides that more devices may bring, for so much longer than after any other notice. */
    record Expected(long streamId, List<Long> slides, long extraMs) {}

    private record Second(long streamId, long slide) {
        List<Long> nearby() {
            return LongStream.rangeClosed(slide - SLIDES_NEARBY, slide + SLIDES_NEARBY)
                    .boxed()
                    .toList();
        }
    }

    private static final class Group {
        long devices;
        long heardAtMs;
        long backoffMs;
        boolean untold;
    }

    private final Map<Second, Group> groups = new LinkedHashMap<>();

    /** @param ageMs how long ago the slide ended */
    void note(long streamId, long slide, int devices, long ageMs, long nowMs) {
        Group group = groups.computeIfAbsent(new Second(streamId, slide), _ -> new Group());
        group.devices += devices;
        group.heardAtMs = nowMs;
        group.backoffMs = Math.min(ageMs, WaitingSenders.LONGEST_BACKOFF_MS);
        group.untold = true;
    }

    /** For each crowd of which more have come since the last call. */
    List<Expected> take(long nowMs) {
        List<Expected> expected = new ArrayList<>();
        groups.forEach((second, group) -> {
            if (group.untold && group.devices >= CROWD) {
                expected.add(new Expected(second.streamId, second.nearby(), group.backoffMs));
            }
            group.untold = false;
        });
        long longestWaitMs = AwaitedSlides.NOTICE_LASTS_MS + WaitingSenders.LONGEST_BACKOFF_MS;
        groups.values().removeIf(group -> nowMs - group.heardAtMs > longestWaitMs);
        return expected;
    }
}
