package io.surety.dataflow.feed;

import io.surety.dataflow.load.DiskRation;
import io.surety.dataflow.load.DiskWatch;
import io.surety.mesh.Async;
import io.surety.mesh.Waiters;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.SuretyException;
import io.surety.storage.SlideLog;
import io.surety.storage.Span;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of a feed. It serves readers, fills its holes from peers and drops what is past. Used on its loop. */
public final class Feed {
    private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
    public static final long WAIT_MS = 2_000;

    /** A local operator may hold back trimming by this many slides, so one that is stuck cannot fill the disk. */
    public static final long MAX_HOLD_SLIDES = 3_600;

    private static final long MAX_COMPARE_PATIENCE_MS = 60_000;
    private static final int MAX_READ_BYTES = 256 << 10;
    private static final int MAX_WHOLE_VALUE_BYTES = Network.MAX_MESSAGE_BYTES / 4;
    private static final long SHORT_HOLE_SLIDES = 16;
    private static final int SCRUB_BYTES = 128 << 10;

    /** A feed is scrubbed at every visit once it is so many times that large, and a smaller one in proportion. */
    private static final int VISITS_A_SCRUBBING = 2_000;

    /** The local operator that writes a feed, and those that read it from the disk. */
    public interface Owner {
        /** Slides up to this one will not be written here again, so any that are missing must be copied. */
        long writtenThrough();

        /** Local readers still want the slides after this one. */
        default long keepAfter() {
            return Long.MAX_VALUE;
        }

        /** For globals and headers, the history that those written so far belong to. */
        default Decisions.Origin origin() {
            return Decisions.Origin.NONE;
        }

        /** A hole has been filled, in part at least. */
        default void repaired() {}

        /** Whether it has loaded what it needs to make the slides past this one. */
        default boolean isLoadedFor(long after) {
            return true;
        }
    }

    private final FeedId id;
    private final Loop loop;
    private final Loop upkeep;
    private final Loop history;
    private final Owner owner;
    private final FeedStore store;
    private final Waiters waiters;
    private final Loss loss;
    private @Nullable SlideLog log;
    /** The last slide of the latest snapshot that the owner was offered. */
    private long offeredThrough = Long.MIN_VALUE;

    private long inheritedThrough = Long.MAX_VALUE;
    private long comparedThrough = Long.MIN_VALUE;
    private long comparePatienceMs = WAIT_MS;

    /** What the last survey forced, unless a hole has been filled since. */
    private @Nullable CompletableFuture<Holding> secured;

    private long lossesWhenSecured;
    private long scrubDueBytes;
    private boolean repairing;
    private @Nullable Refill refill;
    private boolean growing = true;
    private boolean deleted;

    Feed(FeedId id, Loop loop, Loop upkeep, Loop history, Owner owner, FeedStore store) {
        this.id = id;
        this.loop = loop;
        this.upkeep = upkeep;
        this.history = history;
        this.owner = owner;
        this.store = store;
        this.waiters = new Waiters(loop);
        this.loss = store.lossOf(id, loop);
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
            log = store.openLog(id, upkeep);
            Mark mark = store.mark(id);
            if (id.isDerived() && mark != null) {
                inheritedThrough = Math.min(mark.safe(), store.sharedThrough(id));
                log.cutAfter(inheritedThrough);
            }
        }
        return log;
    }

    /**
     * What an earlier run derived counts only up to this slide, and the rest is computed again. A disk that was restored
     * may have results of readings that no log holds any more.
     */
    public long inheritedThrough() {
        var _ = log();
        return inheritedThrough;
    }

    /** Where the owner keeps a file that goes when the feed does. */
    public String sideFile(String name) {
        return FeedStore.sideDirectoryOf(id) + "/" + name;
    }

    public void append(Span span) {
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

    /** Waits until the slide past {@code after} is held, then answers from how far the feed reaches. */
    public <T> CompletableFuture<T> whenPast(long after, Function<Long, @Nullable T> answer) {
        return waiters.await(WAIT_MS, "the next slide of " + id, () -> {
            if (deleted) {
                throw SuretyException.unavailable(id + " is no longer on this node");
            }
            long held = log().heldThrough(after);
            if (held == after && (!growing || after < dueThrough())) {
                throw SuretyException.unavailable("this copy of " + id + " lacks slide " + (after + 1));
            }
            return held == after ? null : answer.apply(held);
        });
    }

    /** At least one slide of (after, through], once there is one, as far as {@link #withoutLargeValues} allows. */
    public CompletableFuture<Span> read(long after, long through) {
        return read(after, through, span -> span);
    }

    CompletableFuture<Decisions> readDecisions(long after, long through) {
        return read(after, through, span -> new Decisions(span, owner.origin()));
    }

    private <T> CompletableFuture<T> read(long after, long through, Function<Span, T> answer) {
        return whenPast(after, _ -> {
            // What an earlier run wrote may yet be overruled, until the replicated log has been replayed that far.
            long vouched = id.isDerived() ? Long.MAX_VALUE : owner.writtenThrough();
            return vouched > after
                    ? answer.apply(withoutLargeValues(log().read(after, Math.min(through, vouched), MAX_READ_BYTES)))
                    : null;
        });
    }

    /** Ends a span before any value that must be fetched in pieces. That may leave it with no slide. */
    public static Span withoutLargeValues(Span span) {
        return withoutValuesOver(MAX_WHOLE_VALUE_BYTES, span);
    }

    /** The same for a reader that wants even fewer bytes at once. */
    public static Span withoutValuesOver(int mostBytes, Span span) {
        return span.items().stream()
                .filter(item -> item.value().length > Math.min(mostBytes, MAX_WHOLE_VALUE_BYTES))
                .findFirst()
                .map(large -> span.slice(span.after(), large.slide() - 1))
                .orElse(span);
    }

    /**
     * Says whether the owner may take a snapshot that was made at a later slide, once the slides up to that one are on a
     * majority of disks without its log. False if no peer supplies them for some seconds.
     */
    public CompletableFuture<Boolean> maySkipTo(long slide, String sender, List<String> replicas) {
        offeredThrough = slide;
        long after = owner.writtenThrough();
        return Async.then(
                loop,
                compareWith(sender, after, slide),
                compared -> compared
                        ? store.skip(this, sender, replicas, after, slide).secure()
                        : CompletableFuture.completedFuture(false));
    }

    /**
     * No replay will check the slides that a snapshot skips, so those that are here are held against its sender's. False
     * if the sender may have some that it did not send.
     */
    private CompletableFuture<Boolean> compareWith(String sender, long after, long through) {
        long from = deleted ? through : log().holeEnd(Math.max(after, comparedThrough));
        if (from >= through) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<Span> theirs =
                Async.within(loop, comparePatienceMs, sender, store.reader().readFrom(sender, id, from));
        return Async.then(loop, Async.orElse(theirs, Span.empty(from, from)), span -> {
            if (deleted) {
                return CompletableFuture.completedFuture(false);
            }
            if (span.through() == from) {
                return comparePastHole(sender, from, through);
            }
            log().overrule(span);
            comparedThrough = span.through();
            return compareWith(sender, after, through);
        });
    }

    private CompletableFuture<Boolean> comparePastHole(String sender, long from, long through) {
        CompletableFuture<Optional<Skip.Stock>> theirs = Async.within(
                loop, WAIT_MS, sender, store.stockAt(sender, id, from).thenApply(Optional::of));
        return Async.then(loop, Async.orElse(theirs, Optional.empty()), answer -> {
            Skip.Stock stock = answer.orElse(null);
            if (stock == null) {
                return CompletableFuture.completedFuture(false);
            }
            if (stock.floor() <= from && stock.forcedThrough() > from) {
                // The slide may be too large to arrive in time.
                comparePatienceMs = Math.min(2 * comparePatienceMs, MAX_COMPARE_PATIENCE_MS);
                return CompletableFuture.completedFuture(false);
            }
            long next = Math.max(stock.floor(), stock.holeEnd());
            return next > from && next < through
                    ? compareWith(sender, next, through)
                    : CompletableFuture.completedFuture(true);
        });
    }

    /** Whether this copy has the last safe slide, or that is not needed. */
    public boolean reaches(Mark mark) {
        return mark.safe() <= mark.floor() || log().heldThrough(mark.safe() - 1) >= mark.safe();
    }

    /** Why this copy is not whole, or null. */
    public @Nullable String waitingFor() {
        Mark mark = store.mark(id);
        if (deleted || mark == null) {
            return null;
        }
        long held = log().heldThrough(mark.floor());
        return held < dueThrough()
                ? Objects.requireNonNullElse(
                        loss.describe(held),
                        "copying " + id + " from a peer, at slide " + held
                                + (lacksRoomToCopy() ? ", once its disk has room" : ""))
                : null;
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

    Loop history() {
        return history;
    }

    Loop upkeep() {
        return upkeep;
    }

    /**
     * Says how far the copy is forced, without a gap from the safe mark.
     *
     * @param toItsEnd false if it may leave out the slides that are past both that mark and its last force
     */
    CompletableFuture<Holding> secure(boolean toItsEnd) {
        Mark mark = store.mark(id);
        if (deleted || mark == null) {
            return Async.unavailable(id + " is not here");
        }
        // Counts go on from the mark even on an empty or old disk. Were it to follow them, the real disks could not.
        boolean adrift = id.kind() == FeedId.Kind.COUNTS && !reaches(mark);
        Holding held = new Holding(
                id, adrift ? mark.safe() : log().heldThrough(mark.safe()), waitingFor() == null, log().diskBytes());
        if (!toItsEnd && held.whole() && secured != null && secured.isDone() && log().losses() == lossesWhenSecured) {
            Holding last = secured.resultNow();
            if (last.whole() && last.durableThrough() >= mark.safe()) {
                return secured;
            }
        }
        lossesWhenSecured = log().losses();
        secured = onceForced(held);
        return secured;
    }

    CompletableFuture<Boolean> isLoadedFor(long after) {
        return CompletableFuture.completedFuture(!deleted && owner.isLoadedFor(after));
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
        upkeep.when(log().force(), _ -> forced.complete(answer));
        return forced;
    }

    /** @param leastScrubBytes its share of what the node scrubs, however small its feeds are */
    void maintain(int leastScrubBytes) {
        Mark mark = store.mark(id);
        if (!deleted && mark != null) {
            long expired = Math.clamp(owner.keepAfter(), mark.floor() - MAX_HOLD_SLIDES, mark.floor());
            if (store.disk().freeBytes() < DiskWatch.TIGHT_BYTES) {
                log().dropSoonThrough(expired);
            } else {
                log().dropThrough(expired);
            }
            long bytes = log().diskBytes();
            scrubDueBytes += Math.max(leastScrubBytes, bytes / VISITS_A_SCRUBBING);
            if (scrubDueBytes >= Math.min(bytes, SCRUB_BYTES)) {
                scrubDueBytes = 0;
                log().scrub(SCRUB_BYTES);
            }
            repair();
        }
    }

    /** Starts copying the oldest missing slides from a peer, unless that is under way. */
    public void repair() {
        Mark mark = store.mark(id);
        if (deleted || repairing || mark == null || lacksRoomToCopy()) {
            return;
        }
        long after = log().heldThrough(mark.floor());
        long through = Math.min(log().holeEnd(after), dueThrough());
        if (through > after) {
            repairing = true;
            Async.when(upkeep, copy(after, through), _ -> repaired(), refusal -> {
                repairing = false;
                refill = null;
                loss.unfilled(after);
                LOG.debug("no peer could supply {} after slide {}: {}", id, after, refusal.detail());
            });
        }
    }

    /** Whether a long hole is being filled. Its owner is told when that stops, however it does. */
    public boolean isRefilling() {
        return refill != null && refill.hasBegun();
    }

    private CompletableFuture<Boolean> copy(long after, long through) {
        if (through - after > SHORT_HOLE_SLIDES) {
            refill = new Refill(this, store, after, through);
            return refill.start();
        }
        return Async.map(upkeep, store.reader().copy(id, List.of(), after, through), span -> {
            fill(span);
            return true;
        });
    }

    /** Its peers supply a task's rows meanwhile. */
    boolean lacksRoomToCopy() {
        return (id.kind() == FeedId.Kind.VERTEX || id.kind() == FeedId.Kind.ROWS)
                && !DiskRation.canSpare(store.disk(), 0);
    }

    void fill(Span copy) {
        if (!deleted) {
            secured = null;
            append(copy);
        }
    }

    private void repaired() {
        repairing = false;
        refill = null;
        if (!deleted) {
            owner.repaired();
            repair();
        }
    }

    private long dueThrough() {
        Mark mark = store.mark(id);
        return mark == null ? owner.writtenThrough() : Math.max(mark.safe(), owner.writtenThrough());
    }
}
