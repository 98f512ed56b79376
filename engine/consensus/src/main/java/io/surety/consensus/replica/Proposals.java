package io.surety.consensus.replica;

import io.surety.consensus.model.Entry;
import io.surety.consensus.model.Position;
import io.surety.consensus.raft.RaftCore;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Commands proposed to this replica, from their admission until they are applied or fail. */
final class Proposals<R> {
    static final int MAX_COMMAND_BYTES = 32 << 20;
    private static final long MAX_PENDING_BYTES = 32 << 20;

    private static final int MAX_PENDING_ENTRIES = 4096;
    /** How long a former leader's machine has to apply what is already committed. */
    private static final int APPLY_GRACE_MS = 100;

    private record Held<R>(byte[] command, boolean announced, CompletableFuture<R> result) {}

    private record Logged<R>(Position position, int bytes, CompletableFuture<R> result) {}

    private final Seat seat;
    private final Deque<Held<R>> held = new ArrayDeque<>();
    private final Deque<Logged<R>> uncommitted = new ArrayDeque<>();
    private final Deque<Logged<R>> unapplied = new ArrayDeque<>();
    private long pendingBytes;

    Proposals(Seat seat) {
        this.seat = seat;
    }

    /** Queues a command for {@link #appendHeld}, or refuses it. */
    void admit(byte[] command, boolean announced, CompletableFuture<R> result, boolean logIsFull) {
        forgetApplied();
        long pendingEntries = seat.core().last().index() - seat.core().commitIndex() + held.size() + unapplied.size();
        long maxBytes = Math.min(MAX_PENDING_BYTES, 2 * seat.host().logBytes(0));
        if (logIsFull || pendingBytes >= maxBytes || pendingEntries >= MAX_PENDING_ENTRIES) {
            result.completeExceptionally(new SuretyException(
                    ErrorCode.OVERLOADED, "group " + seat.group() + " has too much waiting to be saved or applied"));
        } else {
            pendingBytes += command.length;
            held.add(new Held<>(command, announced, result));
        }
    }

    long pendingBytes() {
        forgetApplied();
        return pendingBytes;
    }

    private void forgetApplied() {
        while (!unapplied.isEmpty() && unapplied.getFirst().result().isDone()) {
            pendingBytes -= unapplied.remove().bytes();
        }
    }

    void appendHeld(Leadership leadership) {
        if (held.isEmpty()) {
            return;
        }
        RaftCore core = seat.core();
        for (Held<R> next = held.poll(); next != null; next = held.poll()) {
            core.propose(new Entry.Command(next.command()));
            if (next.announced()) {
                leadership.announceLast();
            }
            uncommitted.add(new Logged<>(core.last(), next.command().length, next.result()));
        }
        leadership.replicate();
    }

    /** The proposal that became this entry, if it was made here. */
    @Nullable
    CompletableFuture<R> committed(Entry entry) {
        if (uncommitted.isEmpty() || !uncommitted.getFirst().position().equals(entry.position())) {
            return null;
        }
        unapplied.add(uncommitted.remove());
        return unapplied.getLast().result();
    }

    void leadershipLost() {
        SuretyException failure = SuretyException.unavailable(seat.self() + " stopped leading group " + seat.group()
                + ", and cannot tell what became of the command");
        uncommitted.forEach(proposal -> proposal.result().completeExceptionally(failure));
        held.forEach(proposal -> proposal.result().completeExceptionally(failure));
        List<Logged<R>> committed = List.copyOf(unapplied);
        seat.host()
                .platform()
                .mainLoop()
                .schedule(
                        APPLY_GRACE_MS,
                        () -> committed.forEach(proposal -> proposal.result().completeExceptionally(failure)));
        held.clear();
        uncommitted.clear();
        unapplied.clear();
        pendingBytes = 0;
    }
}
