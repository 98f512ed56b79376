package io.surety.cluster.partition;

import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Clock;
import io.surety.platform.Network;
import io.surety.protocol.HoldUp;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** The slides with readings that are known to be held up on their way to a partition. Any loop may call, since its own may be the hold-up. */
public final class AwaitedSlides {
    /**
     * The feed of blocks names the partition. The notice lasts {@code extraMs} longer than usual.
     *
     * @param certain false if readings are only expected, since other devices have just come back with theirs
     * @param holdUp the id of a {@link HoldUp}
     * @param passed the last slide that its sender has passed
     */
    public record Notice(FeedId blocks, List<Long> slides, long extraMs, boolean certain, long holdUp, long passed) {
        /** About senders that do not say how far they have got. */
        public Notice(FeedId blocks, List<Long> slides, long extraMs, boolean certain) {
            this(blocks, slides, extraMs, certain, HoldUp.UNTOLD.id(), Long.MIN_VALUE);
        }
    }

    public static final Method<List<Notice>, Boolean> NOTICES = new Method<>(
            "partition.awaited",
            Network.Lane.URGENT,
            new Codec<Notice>(
                            (out, notice) -> {
                                Codec.LONG.list().write(notice.blocks.write(out), notice.slides);
                                out.putVarint(notice.extraMs).putBoolean(notice.certain);
                                out.putLong(notice.holdUp).putSigned(notice.passed);
                            },
                            in -> new Notice(
                                    FeedId.read(in),
                                    Codec.LONG.list().read(in),
                                    in.getVarint(),
                                    in.getBoolean(),
                                    in.getLong(),
                                    in.getSigned()))
                    .list(),
            Codec.BOOLEAN);

    /** Twice the time after which a sender that was pushed back tries again. */
    public static final long NOTICE_LASTS_MS = 2_000;

    /** Time for the other nodes, which may have been stuck too, to send their next round of notices. */
    static final long UNREAD_LASTS_MS = 600;

    /** Further ones count as {@link HoldUp#UNTOLD}. */
    public static final int MOST_HOLD_UPS = 4_096;

    /** Stands for every slide, where the readings were turned away unread. */
    public static final long ANY = Long.MAX_VALUE;

    /** Slides, each until a time on the monotonic clock. */
    private final class Waits {
        private final NavigableMap<Long, Long> untilMs = new ConcurrentSkipListMap<>();

        void add(List<Long> slides, long forMs) {
            long nowMs = clock.monotonicMs();
            long forgottenMs = heardThroughMs.getAsLong();
            untilMs.values().removeIf(endMs -> endMs <= forgottenMs);
            slides.forEach(slide -> untilMs.merge(slide, nowMs + forMs, Math::max));
        }

        boolean has(long slide, long atMs) {
            return untilMs.getOrDefault(slide, Long.MIN_VALUE) > atMs;
        }

        boolean hasAnyThrough(long slide, long atMs) {
            return untilMs.headMap(slide, true).values().stream().anyMatch(endMs -> endMs > atMs);
        }

        void passOnAfter(long slide) {
            untilMs.headMap(slide, true).forEach((closed, endMs) -> {
                untilMs.merge(slide + 1, endMs, Math::max);
                untilMs.remove(closed, endMs);
            });
        }
    }

    /** A sender that is behind with one slide may be behind with later ones, which it has yet to name. */
    private final class Sender {
        final Waits waits = new Waits();
        volatile long passed = Long.MIN_VALUE;

        /** Not at once when it has caught up, since an older notice may still be on its way. */
        long forgetAtMs = Long.MIN_VALUE;
    }

    private final Clock clock;
    private final LongSupplier heardThroughMs;
    private final Waits named = new Waits();
    private final Waits expected = new Waits();
    private final Map<Long, Sender> senders = new ConcurrentHashMap<>();
    private volatile long closedThrough = Long.MIN_VALUE;
    private volatile long fullUntilMs = Long.MIN_VALUE;
    private volatile Runnable onPassed = () -> {};

    /** @param heardThroughMs the node has read every notice that was given by then. One that lapsed later may have been renewed. */
    AwaitedSlides(Clock clock, LongSupplier heardThroughMs) {
        this.heardThroughMs = heardThroughMs;
        this.clock = clock;
    }

    public void add(Notice notice) {
        long forMs = NOTICE_LASTS_MS + notice.extraMs;
        if (notice.holdUp == HoldUp.UNTOLD.id()
                || (senders.size() >= MOST_HOLD_UPS && !senders.containsKey(notice.holdUp))) {
            (notice.certain ? named : expected).add(notice.slides, forMs);
            return;
        }
        Sender sender = senders.compute(notice.holdUp, (_, known) -> {
            Sender heard = known == null ? new Sender() : known;
            heard.forgetAtMs = Math.max(heard.forgetAtMs, clock.monotonicMs() + forMs);
            return heard;
        });
        sender.waits.add(
                notice.slides.stream().filter(slide -> slide > closedThrough).toList(), forMs);
        if (notice.passed > sender.passed) {
            boolean keptOpen = sender.passed <= closedThrough
                    && sender.waits.hasAnyThrough(closedThrough + 1, clock.monotonicMs());
            sender.passed = notice.passed;
            if (keptOpen) {
                onPassed.run();
            }
        }
    }

    /** The task runs on any loop, when a sender has passed the oldest open slide. */
    void follow(Runnable task) {
        onPassed = task;
    }

    void closedThrough(long slide) {
        closedThrough = slide;
        long forgottenMs = heardThroughMs.getAsLong();
        senders.keySet()
                .forEach(id ->
                        senders.computeIfPresent(id, (_, sender) -> sender.forgetAtMs <= forgottenMs ? null : sender));
        senders.values().forEach(sender -> sender.waits.passOnAfter(slide));
    }

    /** Only a close can make room, so senders that are turned away for want of it must not prevent every one. */
    void noteFull() {
        fullUntilMs = clock.monotonicMs() + NOTICE_LASTS_MS;
    }

    /** @param takesBacklog whether the slide also waits for readings that were offered once it was due */
    boolean contains(long slide, boolean takesBacklog) {
        return contains(slide, takesBacklog, clock.monotonicMs());
    }

    private boolean contains(long slide, boolean takesBacklog, long atMs) {
        return named.has(slide, atMs)
                || (named.has(ANY, atMs) && clock.monotonicMs() >= fullUntilMs)
                || senders.values().stream()
                        .anyMatch(sender ->
                                (takesBacklog || slide > sender.passed) && sender.waits.hasAnyThrough(slide, atMs));
    }

    boolean expects(long slide) {
        return expected.has(slide, clock.monotonicMs());
    }

    /** Whether nothing kept a slide open any more by the time through which every notice has been read. */
    boolean hasSurelyLapsed(long slide, boolean takesBacklog) {
        long atMs = heardThroughMs.getAsLong();
        return !contains(slide, takesBacklog, atMs) && !expected.has(slide, atMs);
    }
}
