package io.surety.cluster.partition;

import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Clock;
import io.surety.platform.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The slides with readings that are known to be held up on their way to a partition. Any loop may call, since its own may be the hold-up. */
public final class AwaitedSlides {
    /** The feed of blocks names the partition. */
    public record Notice(FeedId blocks, List<Long> slides) {}

    public static final Method<Notice, Boolean> NOTICE = new Method<>(
            "partition.awaited",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, notice) -> Codec.LONG.list().write(notice.blocks.write(out), notice.slides),
                    in -> new Notice(FeedId.read(in), Codec.LONG.list().read(in))),
            Codec.BOOLEAN);

    /** Twice the time after which a sender that was pushed back tries again. */
    private static final long NOTICE_LASTS_MS = 2_000;

    private final Clock clock;
    private final Map<Long, Long> untilMs = new ConcurrentHashMap<>();

    AwaitedSlides(Clock clock) {
        this.clock = clock;
    }

    public void add(List<Long> slides) {
        long nowMs = clock.monotonicMs();
        untilMs.values().removeIf(endMs -> endMs <= nowMs);
        slides.forEach(slide -> untilMs.put(slide, nowMs + NOTICE_LASTS_MS));
    }

    boolean contains(long slide) {
        return untilMs.getOrDefault(slide, Long.MIN_VALUE) > clock.monotonicMs();
    }
}
