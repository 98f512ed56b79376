package io.surety.client;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.merge.MergedBatch;
import io.surety.protocol.merge.Send;
import io.surety.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where callers' threads meet the client's loop: a stream's readings, merged by partition, within a memory bound. */
final class Outbox {
    /** A batch of this many rows is worth a log entry of its own. */
    private static final int PROMPT_ROWS = 1 << 14;

    /** An entry's own cost is negligible by now. */
    private static final int MOST_FULL_ROWS = 1 << 16;

    private static final String AHEAD =
            "a reading is too far ahead of the clock, but an unanswered attempt might still save it later";
    private static final String FORGOTTEN =
            "a reading is older than the stream remembers, so it is unknown whether an unanswered attempt saved it";

    private record Layout(Routing routing, List<Backlog> byRange) {}

    private record HeldBack(ReadingBatch readings, Position position) {}

    /** A partition's unsent batches. */
    private static final class Backlog {
        final int partition;
        final ArrayDeque<Outgoing> batches = new ArrayDeque<>();

        /** The size at which a batch takes no further send. */
        int fullRows = PROMPT_ROWS;

        int lastTakenRows;

        Backlog(int partition) {
            this.partition = partition;
        }
    }

    private final StreamSchema schema;
    private final Callbacks callbacks;
    private final int maxBatchRows;

    /** For how many rows that have yet to come all partitions together may make room. */
    private final long spareRows;

    private final SendRoom room;
    private final Host host;
    private final long batchIntervalNs;
    private final Program program;

    /** The sends that are waiting for room. */
    private final List<HeldBack> heldBack = new ArrayList<>();
    /** By partition number. */
    private final Map<Integer, Backlog> unsent = new HashMap<>();

    private final SequencedSet<Outgoing> unanswered = new LinkedHashSet<>();
    /** Those of them that no flush waits for. */
    private final Set<MergedBatch> unawaited = new LinkedHashSet<>();
    /** The partitions that have had a batch queued or hurried since the dispatcher last asked. */
    private final Set<Integer> stirred = new LinkedHashSet<>();

    /** The heap that each partition holds which has stopped giving verdicts. */
    private final Map<Integer, Long> stalledBytes = new HashMap<>();

    /** The first failure that no flush has waited for, kept for the next. */
    private @Nullable CompletableFuture<Void> unreported;

    private volatile Layout layout;
    private boolean closed;

    Outbox(StreamRoute route, ClientOptions options, Callbacks callbacks) {
        this(route, options, callbacks, Host.real());
    }

    Outbox(StreamRoute route, ClientOptions options, Callbacks callbacks, Host host) {
        this.host = host;
        this.batchIntervalNs = Waits.toNanos(options.batchInterval());
        this.program = new Program(route.schema(), host);
        this.schema = route.schema();
        this.callbacks = callbacks;
        this.maxBatchRows = Frame.maxRows(schema);
        this.spareRows = options.maxPendingBytes() / 4 / MergedBatch.leastBytes(schema, 1);
        this.room = new SendRoom(options.maxPendingBytes(), callbacks);
        this.layout = layoutOf(route);
    }

    /** Sends later rows by a new route. Those that are queued keep their partitions. */
    synchronized void reroute(StreamRoute route) {
        layout = layoutOf(route);
    }

    /** Lets a partition's backlog gather in batches of about so many rows. */
    synchronized void mergeUpTo(int partition, long rows) {
        backlogOf(partition).fullRows = Math.clamp(rows, PROMPT_ROWS, MOST_FULL_ROWS);
    }

    /** @param inFlight a partition's batches, if it has stopped giving verdicts; none once it goes on */
    synchronized void noteStalled(int partition, List<? extends MergedBatch> inFlight) {
        if (inFlight.isEmpty()) {
            stalledBytes.remove(partition);
        } else {
            stalledBytes.put(
                    partition,
                    Stream.concat(inFlight.stream(), queueOf(partition).stream())
                            .mapToLong(MergedBatch::heapBytes)
                            .sum());
        }
        room.setStalled(
                stalledBytes.values().stream().mapToLong(Long::longValue).sum());
        notifyAll();
    }

    synchronized boolean hasUnsent(int partition) {
        return !queueOf(partition).isEmpty();
    }

    synchronized @Nullable Outgoing nextUnsent(int partition) {
        return queueOf(partition).peek();
    }

    synchronized List<Long> unsentSlides(int partition) {
        return slidesOf(queueOf(partition).stream().map(batch -> batch.readings));
    }

    /** How far the program is behind for having waited for room. */
    synchronized long senderLagNs() {
        return program.roomLag().ns(host.nowNs());
    }

    /**
     * Where the program stood when it offered the oldest reading that has no verdict, or where it stands now. Call it often in a spell
     * of being held up.
     */
    synchronized Position oldestUnanswered(long latenessMs) {
        long nowNs = host.nowNs();
        Position oldest = Stream.concat(
                        unanswered.stream().map(batch -> batch.position),
                        heldBack.stream().map(HeldBack::position))
                .reduce(program.position(nowNs), Position::earliest);
        program.review(nowNs, oldest, latenessMs);
        return oldest.earliest(program.position(nowNs));
    }

    /** See {@link Program#claim}. */
    synchronized long claim(long wantedMs) {
        return program.claim(wantedMs, host.nowNs());
    }

    synchronized void spellEnded() {
        program.spellEnded();
    }

    /** Those of all the readings that it has been offered and that have no verdict. */
    synchronized List<Long> unansweredSlides() {
        return slidesOf(Stream.concat(
                unanswered.stream().map(batch -> batch.readings),
                heldBack.stream().map(HeldBack::readings)));
    }

    private static List<Long> slidesOf(Stream<ReadingBatch> batches) {
        return batches.flatMap(batch -> batch.slides().stream()).distinct().toList();
    }

    synchronized List<Integer> takeStirred() {
        List<Integer> taken = List.copyOf(stirred);
        stirred.clear();
        return taken;
    }

    private Layout layoutOf(StreamRoute route) {
        return new Layout(
                route.routing(),
                route.partitions().stream()
                        .map(target -> backlogOf(target.number()))
                        .toList());
    }

    private Backlog backlogOf(int partition) {
        return unsent.computeIfAbsent(partition, Backlog::new);
    }

    private ArrayDeque<Outgoing> queueOf(int partition) {
        return backlogOf(partition).batches;
    }

    CompletableFuture<Verdicts> add(ReadingBatch batch, Runnable wakeDispatcher) {
        return add(batch, null, wakeDispatcher);
    }

    /** @param handles one for each row, or null if the rows have their keys */
    CompletableFuture<Verdicts> add(ReadingBatch batch, KeyHandle @Nullable [] handles, Runnable wakeDispatcher) {
        // Senders hash their rows side by side, before they take the lock.
        Layout seen = layout;
        return add(batch, handles, seen, sort(batch, handles, seen), wakeDispatcher);
    }

    private static RowsByRange sort(ReadingBatch batch, KeyHandle @Nullable [] handles, Layout by) {
        return new RowsByRange(batch, handles, by.routing, by.byRange.size());
    }

    private synchronized CompletableFuture<Verdicts> add(
            ReadingBatch batch,
            KeyHandle @Nullable [] handles,
            Layout seen,
            RowsByRange presorted,
            Runnable wakeDispatcher) {
        Position called = awaitRoom(batch);
        long nowNs = host.nowNs();
        program.offered(batch, nowNs);
        Position position = called == null ? program.position(nowNs) : called.earliest(program.position(nowNs));
        // Its caller may send a failed one again, and nothing of the first may then leave with a later sighting.
        Send send = new Send(batch.size(), false);
        if (batch.size() == 0) {
            send.answered(0);
        }
        RowsByRange sorted = seen.equals(layout) ? presorted : sort(batch, handles, layout);
        for (int index = 0; index < batch.size(); ) {
            int range = sorted.rangeAt(index);
            Backlog backlog = layout.byRange.get(range);
            int wanted = sorted.endOf(range) - index;
            Outgoing last = openBatch(backlog, send, wanted, position, nowNs);
            int count = Math.min(wanted, maxBatchRows - last.size());
            long heldBytes = last.heapBytes();
            if (handles == null) {
                last.add(send, batch, sorted.rows(), index, count);
            } else {
                last.add(send, batch, handles, sorted.rows(), index, count);
            }
            room.take(last.heapBytes() - heldBytes);
            if (last.size() == maxBatchRows) {
                last.seal();
            }
            if (isPressing(last, backlog, true)) {
                stirred.add(backlog.partition);
            }
            index += count;
        }
        noteAnswered(nowNs);
        if (batch.size() >= PROMPT_ROWS) {
            wakeDispatcher.run();
        }
        return send.future;
    }

    private Outgoing openBatch(Backlog backlog, Send send, int rows, Position position, long nowNs) {
        Outgoing last = backlog.batches.peekLast();
        if (last != null && !last.sealed() && last.size() < backlog.fullRows) {
            last.position = last.position.earliest(position);
            return last;
        }
        // Growing would copy every row again, but room that is never filled counts against the bound.
        long likelyRows = Math.min(backlog.lastTakenRows * 5L / 4, spareRows / unsent.size());
        Outgoing fresh = new Outgoing(
                schema,
                64 + Math.clamp(likelyRows, Math.min(rows, maxBatchRows), maxBatchRows),
                last != null && last.endsWith(send),
                position,
                nowNs);
        room.take(fresh.heapBytes());
        backlog.batches.add(fresh);
        unanswered.add(fresh);
        unawaited.add(fresh);
        stirred.add(backlog.partition);
        return fresh;
    }

    /**
     * Takes a partition's next batch, if it may leave now.
     *
     * @param due whether the batch interval has passed
     * @param idle whether all its earlier batches are answered
     */
    synchronized @Nullable Outgoing take(int partition, boolean due, boolean idle) {
        Backlog backlog = backlogOf(partition);
        Outgoing next = backlog.batches.peek();

        if (next == null || !(due || isPressing(next, backlog, idle)) || (next.continuation && !idle)) {
            return null;
        }
        backlog.lastTakenRows = next.size();
        return backlog.batches.poll();
    }

    /** Whoever sends much at once may be waiting for its verdicts. Small sends that add up can wait for the tick. */
    private static boolean isPressing(MergedBatch batch, Backlog backlog, boolean idle) {
        return batch.sealed()
                || batch.size() >= backlog.fullRows
                || (idle && batch.size() >= PROMPT_ROWS && batch.lastSendsRows() >= PROMPT_ROWS);
    }

    /** Counts what is kept for resending a batch that has been taken. */
    synchronized void charge(MergedBatch batch, long bytes) {
        batch.addHeapBytes(bytes);
        room.take(bytes);
    }

    /** Completes a batch, except for the sends with rows in those of its runs that another attempt may have saved. */
    void complete(MergedBatch batch, Verdicts verdicts, List<Verdicts.Run> doubtful) {
        finish(batch, () -> {
            doubtful.forEach(
                    run -> batch.failSendsIn(run, SuretyException.unavailable(run.forgotten() ? FORGOTTEN : AHEAD)));
            batch.complete(verdicts);
        });
    }

    void fail(MergedBatch batch, SuretyException failure) {
        finish(batch, () -> batch.fail(failure));
    }

    /** Fails whatever a partition has queued. */
    synchronized void failUnsent(int partition, SuretyException failure) {
        queueOf(partition).forEach(batch -> fail(batch, failure));
        queueOf(partition).clear();
    }

    /** Hurries everything added so far, and returns a future for its answers and for any unreported failure. */
    synchronized CompletableFuture<Void> sealAll() {
        unanswered.forEach(MergedBatch::seal);
        stirred.addAll(unsent.keySet());
        CompletableFuture<Void> answers = answers();
        unreported = null;
        unawaited.clear();
        return answers;
    }

    /** The same future, with no hurry, and leaving a failure for the next flush. */
    synchronized CompletableFuture<Void> answers() {
        return CompletableFuture.allOf(
                Stream.concat(Stream.ofNullable(unreported), unanswered.stream().map(batch -> batch.answered))
                        .toArray(CompletableFuture<?>[]::new));
    }

    synchronized void close() {
        closed = true;
        notifyAll();
    }

    synchronized boolean finished() {
        return closed && room.allAnswered();
    }

    private synchronized void finish(MergedBatch batch, Runnable answer) {
        noteWait();
        room.answered(batch.heapBytes());
        notifyAll();
        callbacks.run(batch, () -> {
            try {
                answer.run();
            } catch (RuntimeException | Error e) {
                batch.fail(new SuretyException(ErrorCode.INTERNAL, "the client failed: " + e));
            } finally {
                forget(batch);
            }
        });
    }

    private synchronized void forget(MergedBatch batch) {
        noteWait();
        unanswered.remove(batch);
        noteAnswered(host.nowNs());
        if (unawaited.remove(batch) && unreported == null && batch.answered.isCompletedExceptionally()) {
            unreported = batch.answered;
        }
        room.calledBack(batch.heapBytes());
        notifyAll();
    }

    /** Both before its callbacks, which may offer a backlog, and after them, since they may have had to wait too. */
    private void noteWait() {
        if (!unanswered.isEmpty()) {
            long nowNs = host.nowNs();
            program.waited(nowNs, nowNs - unanswered.getFirst().openedNs - batchIntervalNs);
        }
    }

    private void noteAnswered(long nowNs) {
        program.answeredBefore(unanswered.isEmpty() ? Long.MAX_VALUE : unanswered.getFirst().openedNs, nowNs);
    }

    /** Where the program stood when it began to wait, or null if there was room. */
    private @Nullable Position awaitRoom(ReadingBatch batch) {
        HeldBack held = null;
        long calledNs = 0;
        SendRoom.Turn turn = room.join(MergedBatch.leastBytes(schema, batch.size()));
        try {
            while (!closed && !turn.tryEnter()) {
                if (held == null) {
                    calledNs = host.nowNs();
                    held = new HeldBack(batch, program.position(calledNs));
                    heldBack.add(held);
                    program.roomLag().beginWait(calledNs);
                }
                wait(turn.patienceMs());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw SuretyException.unavailable("interrupted while waiting for room; the batch was not sent");
        } finally {
            if (held != null) {
                long nowNs = host.nowNs();
                heldBack.remove(held);
                program.roomLag().endWait(nowNs);
                program.waited(nowNs, nowNs - calledNs);
            }
            if (turn.leave()) {
                notifyAll();
            }
        }
        if (closed) {
            throw new IllegalStateException("the writer is closed");
        }
        return held == null ? null : held.position;
    }
}
