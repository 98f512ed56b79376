package io.surety.dataflow.feed;

import io.surety.mesh.Async;
import io.surety.mesh.Waiters;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Timings;
import io.surety.protocol.SuretyException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of a feed. It serves readers, fills its holes from peers and drops what is past. Used on its loop. */
public final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);

    /** A local operator may hold back trimming by this many slides, so one that is stuck cannot fill the disk. */
    public static final long MAX_HOLD_SLIDES = 3_600;

    private static final int MAX_READ_BYTES = 256 << 10;
    private static final int MAX_WHOLE_VALUE_BYTES = Network.MAX_MESSAGE_BYTES / 4;
    private static final int SCRUB_BYTES = 128 << 10;

    private static final int MOST_UNFORCED_SLIDES = 30;
    private static final int YOUNG_PERIODS = 4;

    /** The local operator that writes a feed, and those that read it from the disk. */
    public interface Owner {
        /** Slides up to this one will not be written here again, so any that are missing must be copied. */
        long writtenThrough();

        /** Local readers still want the slides after this one. */
        default long keepAfter() {
            return Long.MAX_VALUE;
        }

        /** For a feed that has no committed mark, the slides that it must hold now, if any. Its owner trims it. */
        default @Nullable Mark ownMark() {
            return null;
        }

        /** A hole has been filled, in part at least. */
        default void repaired() {}
    }

    private record Secured(long period, Holding holding, CompletableFuture<Holding> forced) {}

    private final FeedId id;
    private final Loop loop;
    private final Owner owner;
    private final FeedStore store;
    private final Waiters waiters;
    private @Nullable SlideLog log;
    /** The last slide of the latest snapshot that the owner was offered. */
    private long offeredThrough = Long.MIN_VALUE;

    private Span preview = Span.empty(Long.MIN_VALUE, Long.MIN_VALUE);

    private @Nullable Secured secured;
    private long firstPeriod = Long.MAX_VALUE;
    private boolean repairing;
    private boolean growing = true;
    private boolean deleted;

    Feed(FeedId id, Loop loop, Owner owner, FeedStore store) {
        this.id = id;
        this.loop = loop;
        this.owner = owner;
        this.store = store;
        this.waiters = new Waiters(loop);
    }

    public FeedId id() {
        return id;
    }

    /** Opened on first use, which keeps the disk off the main loop. */
    public SlideLog log() {
        if (deleted) {
            throw new IllegalStateException(id + " was deleted");
        }
        if (log == null) {
            log = store.openLog(id, loop);
        }
        return log;
    }

    /** Where the owner keeps a file that goes when the feed does. */
    public String sideFile(String name) {
        return FeedStore.sideDirectoryOf(id) + "/" + name;
    }

    public void append(Span span) {
        if (secured != null && span.after() < secured.holding.durableThrough()) {
            secured = null;
        }
        log().append(span);
        grown();
    }

    /** Answers readers, after the owner has written to {@link #log} itself. */
    public void grown() {
        waiters.wake();
    }

    /** A copy that is leaving its group gets no more slides, so readers must not be left waiting at it. */
    public void setGrowing(boolean stillGrowing) {
        if (growing != stillGrowing) {
            growing = stillGrowing;
            waiters.wake();
        }
    }

    /** Offers a short form of slides whose stored values take long to write, to readers who have all that came before. */
    public void preview(Span newest) {
        if (newest.through() > preview.through()) {
            preview = newest;
            waiters.wake();
        }
    }

    public long previewedThrough() {
        return preview.through();
    }

    /** Waits until the slide past {@code after} is held, then answers from how far the feed reaches. */
    public <T> CompletableFuture<T> whenPast(long after, Function<Long, @Nullable T> answer) {
        return whenNext(after, Long.MIN_VALUE, _ -> null, () -> null, answer);
    }

    /** The same, but from the {@link #preview} if that follows the slide and stays within a limit. Until there is
     * either, {@code meanwhile} may answer, and is asked again when the feed has {@link #grown}. */
    public <T> CompletableFuture<T> whenNext(
            long after,
            long limit,
            Function<Span, @Nullable T> early,
            Supplier<@Nullable T> meanwhile,
            Function<Long, @Nullable T> answer) {
        return waiters.await(Timings.LONG_POLL_MS, "the next slide of " + id, () -> {
            if (deleted) {
                throw SuretyException.unavailable(id + " is no longer on this node");
            }
            if (preview.after() <= after && after < preview.through() && preview.through() <= limit) {
                return early.apply(preview.slice(after, preview.through()));
            }
            long held = log().heldThrough(after);
            if (held == after && (!growing || after < dueThrough())) {
                throw SuretyException.unavailable("this copy of " + id + " lacks slide " + (after + 1));
            }
            return held == after ? meanwhile.get() : answer.apply(held);
        });
    }

    /** At least one slide of (after, through], once there is one, as far as {@link #withoutLargeValues} allows. */
    public CompletableFuture<Span> read(long after, long through) {
        return whenPast(after, _ -> readHeld(after, through));
    }

    /** The same without waiting. Throws if the next slide is missing. */
    public Span readHeld(long after, long through) {
        return withoutLargeValues(log().read(after, through, MAX_READ_BYTES));
    }

    /** Ends a span before any value that must be fetched in pieces. That may leave it with no slide. */
    public static Span withoutLargeValues(Span span) {
        return span.items().stream()
                .filter(item -> item.value().length > MAX_WHOLE_VALUE_BYTES)
                .findFirst()
                .map(large -> span.slice(span.after(), large.slide() - 1))
                .orElse(span);
    }

    /**
     * Says whether the owner may take a snapshot that was made at a later slide, once the slides up to that one are on two
     * disks without its log. False if no peer supplies them for some seconds.
     */
    public CompletableFuture<Boolean> maySkipTo(long slide, String sender, List<String> replicas) {
        return maySkip(owner.writtenThrough(), slide, sender, replicas);
    }

    /** Like {@link #maySkipTo}, for a snapshot that stands on (after, through] alone. */
    public CompletableFuture<Boolean> maySkip(long after, long through, String sender, List<String> replicas) {
        offeredThrough = through;
        return store.skip(this, sender, replicas, after, through).secure();
    }

    /** Why this copy is not whole, or null. */
    public @Nullable String waitingFor() {
        Mark mark = anyMark();
        if (deleted || mark == null) {
            return null;
        }
        long held = log().heldThrough(mark.floor());
        return held < dueThrough() ? "copying " + id + " from a peer, at slide " + held : null;
    }

    public void delete() {
        if (log != null) {
            log.close();
        }
        deleted = true;
        store.discard(this);
        waiters.wake();
    }

    Loop loop() {
        return loop;
    }

    /**
     * Says how far the copy reaches without a gap from the safe mark, forced. Forcing is much of what a quiet feed costs, so
     * one that has only grown a little is forced once a period.
     */
    CompletableFuture<Holding> secure(long period) {
        Mark mark = store.mark(id);
        if (deleted || mark == null) {
            return Async.unavailable(id + " is not here");
        }
        Holding holding = new Holding(id, log().heldThrough(mark.safe()), waitingFor() == null);
        firstPeriod = Math.min(firstPeriod, period);
        // A split or a move is waiting to hear of a new copy.
        boolean young = period - firstPeriod < YOUNG_PERIODS;
        if (young || secured == null || secured.period != period || !stillServes(secured.holding, holding, mark)) {
            secured = new Secured(period, holding, onceForced(holding));
        }
        return secured.forced.copy();
    }

    private static boolean stillServes(Holding last, Holding now, Mark mark) {
        return last.whole()
                && now.whole()
                && last.durableThrough() >= mark.safe()
                && last.durableThrough() <= now.durableThrough()
                && now.durableThrough() <= last.durableThrough() + MOST_UNFORCED_SLIDES;
    }

    boolean isDeleted() {
        return deleted;
    }

    CompletableFuture<Skip.Stock> stock(long after) {
        if (deleted) {
            return Async.unavailable(id + " is not here");
        }
        Mark mark = store.mark(id);
        boolean skipping = offeredThrough > owner.writtenThrough();
        Skip.Stock stock = mark == null
                ? new Skip.Stock(Long.MIN_VALUE, log().heldThrough(after), log().holeEnd(after), skipping)
                : new Skip.Stock(mark.floor(), log().heldThrough(Math.max(after, mark.floor())), after, skipping);
        return onceForced(stock);
    }

    /** A failed force halts the node, even if nobody is waiting for the answer any more. */
    private <T> CompletableFuture<T> onceForced(T answer) {
        CompletableFuture<T> forced = new CompletableFuture<>();
        loop.when(log().force(), _ -> forced.complete(answer));
        return forced;
    }

    void maintain(boolean scrub) {
        Mark mark = store.mark(id);
        if (!deleted && mark != null) {
            log().dropThrough(Math.clamp(owner.keepAfter(), mark.floor() - MAX_HOLD_SLIDES, mark.floor()));
        }
        if (!deleted && anyMark() != null) {
            log().scrub(scrub ? SCRUB_BYTES : 0);
            repair();
        }
    }

    /** Starts copying the oldest missing slides from a peer, unless that is under way. */
    public void repair() {
        Mark mark = anyMark();
        if (deleted || repairing || mark == null) {
            return;
        }
        long after = log().heldThrough(mark.floor());
        long through = Math.min(log().holeEnd(after), dueThrough());
        if (through > after) {
            repairing = true;
            Async.when(loop, store.reader().copy(id, List.of(), after, through, false), this::fill, refusal -> {
                repairing = false;
                LOG.debug("no peer could supply {} after slide {}: {}", id, after, refusal.detail());
            });
        }
    }

    private void fill(Span copy) {
        repairing = false;
        if (!deleted) {

            append(copy);
            owner.repaired();
            repair();
        }
    }

    private @Nullable Mark anyMark() {
        Mark mark = store.mark(id);
        return mark == null ? owner.ownMark() : mark;
    }

    private long dueThrough() {
        Mark mark = store.mark(id);
        return mark == null ? owner.writtenThrough() : Math.max(mark.safe(), owner.writtenThrough());
    }
}
