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
    /**
     * The feed of blocks names the partition. The notice lasts {@code extraMs} longer than usual.
     *
     * @param certain false if readings are only expected, since other devices have just come back with theirs
     */
    public record Notice(FeedId blocks, List<Long> slides, long extraMs, boolean certain) {}

    public static final Method<Notice, Boolean> NOTICE = new Method<>(
            "partition.awaited",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, notice) -> {
                        Codec.LONG.list().write(notice.blocks.write(out), notice.slides);
                        out.putVarint(notice.extraMs).putBoolean(notice.certain);
                    },
                    in -> new Notice(FeedId.read(in), Codec.LONG.list().read(in), in.getVarint(), in.getBoolean())),
            Codec.BOOLEAN);

    /** Twice the time after which a sender that was pushed back tries again. */
    public static final long NOTICE_LASTS_MS = 2_000;

    /** Time for the other nodes, which may have been stuck too, to send their next round of notices. */
    private static final long UNREAD_LASTS_MS = 600;

    /** Stands for every slide, where the readings were turned away unread. */
    public static final long ANY = Long.MAX_VALUE;

    private final Clock clock;
    private final Map<Long, Long> untilMs = new ConcurrentHashMap<>();
    private final Map<Long, Long> expectedUntilMs = new ConcurrentHashMap<>();
    private final Map<Long, Long> unreadUntilMs = new ConcurrentHashMap<>();
    private volatile long fullUntilMs = Long.MIN_VALUE;

    AwaitedSlides(Clock clock) {
        this.clock = clock;
    }

    public void add(Notice notice) {
        add(notice.certain ? untilMs : expectedUntilMs, notice.slides, NOTICE_LASTS_MS + notice.extraMs);
    }

    /** A notice about a slide may be lying unread, so the lack of one shows nothing. */
    void noteUnread(long slide) {
        add(unreadUntilMs, List.of(slide), UNREAD_LASTS_MS);
    }

    boolean mayBeUnread(long slide) {
        return unreadUntilMs.getOrDefault(slide, Long.MIN_VALUE) > clock.monotonicMs();
    }

    private void add(Map<Long, Long> endsMs, List<Long> slides, long forMs) {
        long nowMs = clock.monotonicMs();
        endsMs.values().removeIf(endMs -> endMs <= nowMs);
        slides.forEach(slide -> endsMs.merge(slide, nowMs + forMs, Math::max));
    }

    /** Only a close can make room, so senders that are turned away for want of it must not prevent every one. */
    void noteFull() {
        fullUntilMs = clock.monotonicMs() + NOTICE_LASTS_MS;
    }

    boolean contains(long slide) {
        return isNamed(slide) || (isNamed(ANY) && clock.monotonicMs() >= fullUntilMs);
    }

    boolean expects(long slide) {
        return expectedUntilMs.getOrDefault(slide, Long.MIN_VALUE) > clock.monotonicMs();
    }

    private boolean isNamed(long slide) {
        return untilMs.getOrDefault(slide, Long.MIN_VALUE) > clock.monotonicMs();
    }
}
