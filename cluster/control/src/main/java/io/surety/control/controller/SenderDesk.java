package io.surety.control.controller;

import io.surety.api.ClusterStatus;
import io.surety.control.SenderCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Roster;
import io.surety.control.catalog.Seconds;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.mesh.Waiters;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.manifest.Durations;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The controller's side of senders that declare their progress. It commits who is enrolled, keeps the progress in memory, and
 * tells partitions who is slowest. Used on the control replica's loop. See journal/decisions/declared-progress.md.
 */
final class SenderDesk {
    private static final long TICK_MS = 250;
    private static final long WATCH_MS = 500;

    private final Links links;
    private final ControlReplica replica;
    private final Loop loop;
    private final SharedCommits commits;
    private final Waiters watchers;
    /** By the id of each stream that has senders. */
    private final SortedMap<Long, SenderBook> books = new TreeMap<>();

    /** How many there have been, by a hash of the sender's id. */
    private final char[] dismissals = new char[1024];

    private long followedVersion = -1;
    private boolean ticking;
    private boolean reviewing;
    private boolean stopped;

    SenderDesk(Links links, ControlReplica replica, SharedCommits commits) {
        this.links = links;
        this.replica = replica;
        this.commits = commits;
        loop = replica.loop();
        watchers = new Waiters(loop);
    }

    void stateChanged() {
        if (followedVersion == replica.state().map().version()) {
            return;
        }
        followedVersion = replica.state().map().version();
        List<StreamEntry> streams = replica.state().map().streams().stream()
                .filter(stream -> !stream.roster().senders().isEmpty())
                .toList();
        books.keySet().retainAll(streams.stream().map(StreamEntry::id).collect(Collectors.toSet()));
        streams.forEach(stream ->
                books.computeIfAbsent(stream.id(), _ -> new SenderBook(stream)).follow(stream));
        watchers.wake();
        tickSoon();
    }

    void stop() {
        stopped = true;
        watchers.wake();
    }

    CompletableFuture<SenderCalls.Declared> declare(SenderCalls.Declare call) {
        return declare(call, () -> true);
    }

    CompletableFuture<SenderCalls.StampedAnswer> declare(SenderCalls.Stamped stamped) {
        SenderCalls.Declare call = stamped.declare();
        long stamp = stampOf(call.sender());
        if (stamped.stamp() != stamp && !stream(call.streamId()).roster().enrols(call.sender())) {
            return CompletableFuture.completedFuture(new SenderCalls.StampedAnswer(null, stamp));
        }
        return declare(call, () -> stamped.stamp() == stampOf(call.sender()))
                .thenApply(declared -> new SenderCalls.StampedAnswer(declared, stamp));
    }

    private CompletableFuture<SenderCalls.Declared> declare(SenderCalls.Declare call, BooleanSupplier mayEnrol) {
        checkAgainstClock(stream(call.streamId()), call.through());
        SenderBook book = books.get(call.streamId());
        if (book != null && book.isInGoodStanding(call.sender())) {
            return CompletableFuture.completedFuture(hear(call));
        }
        Roster.Sender known = book == null ? null : book.hear(call.sender(), call.through());
        if (known == null) {
            requireRoomFor(call.sender());
        }
        long through = known == null ? call.through() : known.through();
        watchers.wake();
        // A dismissal may be ahead of it in the queue.
        UnaryOperator<Roster> hearing = roster -> mayEnrol.getAsBoolean() || roster.enrols(call.sender())
                ? roster.hearing(call.sender(), through)
                : roster;
        return Async.map(loop, edit(call.streamId(), hearing), _ -> hear(call));
    }

    CompletableFuture<Long> dismiss(SenderCalls.Dismiss call) {
        dismissals[slotOf(call.sender())]++;
        return edit(call.streamId(), roster -> roster.without(call.sender(), call.lastNumber()));
    }

    /** Enrolments that are being committed may pass the limit by a little. */
    private void requireRoomFor(String sender) {
        if (books.values().stream().mapToLong(SenderBook::bytes).sum() + Roster.bytesOf(sender) > Roster.MOST_BYTES) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the senders of all streams may take " + (Roster.MOST_BYTES >> 20)
                            + " MiB; delete some, shorten their ids, or let several share an id");
        }
    }

    /** Nothing of it is committed, since a sender that is alive simply asks again. */
    private long stampOf(String sender) {
        return replica.ledTerm() << Character.SIZE | dismissals[slotOf(sender)];
    }

    private int slotOf(String sender) {
        return Math.floorMod(sender.hashCode(), dismissals.length);
    }

    CompletableFuture<SenderCalls.Standing> watch(SenderCalls.Watch call) {
        CompletableFuture<SenderCalls.Standing> changed = watchers.await(WATCH_MS, "the senders' progress", () -> {
            SenderCalls.Standing standing = standing(call.streamId());
            return standing.saysTheSameAs(call.known()) ? null : standing;
        });
        return Async.recover(loop, changed, _ -> CompletableFuture.completedFuture(standing(call.streamId())));
    }

    /** By stream id. */
    SortedMap<Long, List<ClusterStatus.SenderStatus>> status() {
        SortedMap<Long, List<ClusterStatus.SenderStatus>> status = new TreeMap<>();
        books.forEach((id, book) -> status.put(id, book.status()));
        return status;
    }

    private SenderCalls.Declared hear(SenderCalls.Declare call) {
        SenderCalls.Standing before = standing(call.streamId());
        SenderBook book = books.get(call.streamId());
        Roster.Sender sender = book == null ? null : book.hear(call.sender(), call.through());
        if (sender == null) {
            throw SuretyException.unavailable("the enrolment of " + call.sender() + " has just been ended");
        }
        if (!standing(call.streamId()).saysTheSameAs(before)) {
            watchers.wake();
        }
        return new SenderCalls.Declared(sender.through(), sender.number(), before.enrolments(), before.version());
    }

    private SenderCalls.Standing standing(long streamId) {
        if (stopped) {
            throw SuretyException.unavailable("the controller is changing over");
        }
        SenderBook book = books.get(streamId);
        return new SenderCalls.Standing(
                replica.state().map().version(),
                stream(streamId).roster().enrolments(),
                book == null ? null : book.slowest());
    }

    private void checkAgainstClock(StreamEntry stream, long through) {
        ControlState state = replica.state();
        long clockMs = state.clockMs(stream, links.clock().nowMs());
        if (clockMs == ClusterClock.UNKNOWN) {
            throw stream.definition().wallClock()
                    ? SuretyException.unavailable("too few nodes agree on the time")
                    : new SuretyException(
                            ErrorCode.CONFLICT, "the manual clock of " + stream.name() + " has not started");
        }
        long aheadMs = stream.schema().aheadMs();
        if (through > Math.floorDiv(clockMs + aheadMs, 1000)) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "through (" + through + ") is more than " + Durations.format(aheadMs) + " past the clock of "
                            + stream.name() + ", which shows " + Seconds.of(clockMs) + " in epoch seconds");
        }
    }

    private void tickSoon() {
        if (ticking || books.isEmpty() || stopped) {
            return;
        }
        ticking = true;
        long sinceMs = links.platform().clock().monotonicMs();
        loop.schedule(TICK_MS, () -> {
            ticking = false;
            // Nobody could have been heard while this node stood still, or was cut off.
            tick(Math.min(links.platform().clock().monotonicMs() - sinceMs, 2 * TICK_MS));
            tickSoon();
        });
    }

    private void tick(long servedMs) {
        long nowMs = links.clock().nowMs();
        if (stopped || nowMs == ClusterClock.UNKNOWN || !links.peers().hasMajority()) {
            return;
        }
        books.values().forEach(book -> book.age(servedMs));
        if (!reviewing && books.values().stream().anyMatch(book -> needsReview(book, nowMs))) {
            reviewing = true;
            Async.when(loop, commits.add(this::review, members()), _ -> reviewing = false, _ -> reviewing = false);
        }
    }

    private static boolean needsReview(SenderBook book, long nowMs) {
        Roster roster = book.stream().roster();
        return !book.reviewed(roster, nowMs).equals(roster);
    }

    private void review(Draft draft) {
        books.forEach((id, book) -> draft.map().stream(id).ifPresent(stream -> {
            Roster roster = book.reviewed(stream.roster(), draft.clusterTimeMs());
            draft.put(stream.withRoster(roster));
            Set<String> left = roster.enrolled().map(Roster.Sender::id).collect(Collectors.toSet());
            List<String> dropped = stream.roster()
                    .enrolled()
                    .map(Roster.Sender::id)
                    .filter(sender -> !left.contains(sender))
                    .toList();
            if (!dropped.isEmpty()) {
                String others = dropped.size() > 1 ? " and " + (dropped.size() - 1) + " more" : "";
                draft.record(
                        "dropped sender " + dropped.getFirst() + others + " of " + stream.name(),
                        "no progress was declared for too long");
            }
        }));
    }

    private CompletableFuture<Long> edit(long streamId, UnaryOperator<Roster> change) {
        return commits.add(
                draft -> {
                    StreamEntry stream = draft.map().stream(streamId).orElseThrow(SenderDesk::gone);
                    draft.put(stream.withRoster(change.apply(stream.roster())));
                },
                members());
    }

    private int members() {
        return replica.state().map().nodes().size();
    }

    private StreamEntry stream(long id) {
        return replica.state().map().stream(id).orElseThrow(SenderDesk::gone);
    }

    private static SuretyException gone() {
        return new SuretyException(ErrorCode.NOT_FOUND, "there is no such stream any more");
    }
}
