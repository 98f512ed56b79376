package io.surety.server.webhook;

import io.surety.api.Gateway;
import io.surety.api.ResultQuery;
import io.surety.api.ResultsGoneException;
import io.surety.api.Subscription;
import io.surety.api.Webhooks;
import io.surety.protocol.FailedSlide;
import io.surety.protocol.HashRange;
import io.surety.protocol.ScopedId;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.io.ByteArrayInputStream;
import java.io.SequenceInputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a task for one webhook, as any subscriber does, and posts each change until it is taken. It runs on its own thread
 * until that is interrupted, or until it has failed so often that another node should try. At a standby it runs just the
 * same, but its turn comes only if the sender is silent.
 */
final class Sender implements Runnable {
    static final int MOST_FAILURES = 6;

    private static final Logger LOG = LoggerFactory.getLogger(Sender.class);
    static final String UNREADABLE = "the results cannot be read: ";

    private static final long FIRST_TURN_WAIT_MS = 40;
    private static final long LONGEST_TURN_WAIT_MS = 500;

    private final Gateway gateway;
    private final Receivers receivers;
    private final Pace pace;
    private final Webhooks.Duty duty;
    private volatile Webhooks.Cursor cursor;
    private @Nullable Poster poster;
    /** Where the next subscription begins: at the cursor, unless that result has expired. */
    private long from;
    /** How far past the oldest result to begin. It grows while results expire faster than they can be loaded. */
    private long headStart;

    private int failures;

    Sender(Gateway gateway, Receivers receivers, Pace pace, Webhooks.Duty duty) {
        this.gateway = gateway;
        this.receivers = receivers;
        this.pace = pace;
        this.duty = duty;
        this.cursor = duty.cursor();
        this.from = cursor.windowEnd();
    }

    /** Any thread may call. */
    Webhooks.Cursor cursor() {
        return cursor;
    }

    @Override
    public void run() {
        try {
            while (failures < MOST_FAILURES) {
                follow();
            }
        } catch (InterruptedException _) {
            // The duty has ended.
        } finally {
            if (poster != null) {
                poster.close();
            }
        }
    }

    /** Returns when it has to go back to the cursor. */
    private void follow() throws InterruptedException {
        Reading reading = new Reading();
        try {
            long next = from;
            while (true) {
                next = reading.untilTheQueryFails(next) + 1;
            }
        } catch (ResultsGoneException gone) {
            from = Math.max(from, gone.oldest() + headStart);
            headStart = 2 * headStart + 1;
        } catch (SuretyException e) {
            pauseAfter(UNREADABLE + e.detail());
        } catch (Undelivered e) {
            // Only here, where its lines have been let go.
            pauseAfter(String.valueOf(e.getMessage()));
        } catch (RuntimeException defect) {
            LOG.error("webhook {} met a bug", duty.definition().name(), defect);
            pauseAfter("a bug, which its node has logged");
        }
    }

    /** An unbroken run of results. */
    private final class Reading {
        /** That of the result before; null at the first. */
        private @Nullable String standing;

        /** Returns the window_end at which it did, or that of a result which no changes may build on. */
        long untilTheQueryFails(long first) throws InterruptedException, Undelivered {
            ResultQuery.Leaps leaps = ResultLine.FAILED.equals(standing)
                    ? ResultQuery.Leaps.OVER_IDLE_AND_FAILED
                    : ResultQuery.Leaps.OVER_IDLE;
            ResultQuery query = new ResultQuery(
                    first,
                    null,
                    ResultQuery.Rows.CHANGES,
                    Long.MAX_VALUE,
                    1,
                    List.of(),
                    false,
                    HashRange.ALL,
                    new ResultQuery.Tracking(gateway.clusterId(), duty.taskId(), false, leaps));
            Subscription subscription = open(query);
            try {
                // One that has passed no result may wait long for its first.
                if (!cursor.passed()) {
                    noteReadable();
                }
                for (boolean whole = true; ; ) {
                    for (ResultLine line : ResultLine.allIn(await(subscription.next()))) {
                        boolean wasSent = line.windowEnd() < cursor.owedFrom();
                        take(line, whole, subscription);
                        if (wasSent && line.differed()) {
                            return line.windowEnd();
                        }
                        whole = false;
                    }
                }
            } catch (SuretyException e) {
                long windowEnd = FailedSlide.windowEndOf(e).orElseThrow(() -> e);
                take(ResultLine.ofFailure(duty.definition().task(), windowEnd, e), false, subscription);
                return windowEnd;
            } finally {
                subscription.close();
            }
        }

        /** The cursor's own result is read only so that the next has changes. */
        private void take(ResultLine line, boolean whole, Subscription source)
                throws InterruptedException, Undelivered {
            boolean news = whole || line.namesRows() || !line.standing().equals(standing);
            // Results that are left out after the first were like the one before, and did not expire.
            boolean first = standing == null;
            standing = line.standing();
            headStart = 0;
            long owed = cursor.owedFrom();
            if (line.windowEnd() < owed) {
                noteReadable();
                return;
            }
            Webhooks.Missed missed = first ? duty.missedBefore(cursor, line.windowEnd()) : null;
            if (news && !deliver(line, whole, missed, source)) {
                missed = null;
            }
            note(null);
            cursor = new Webhooks.Cursor(line.windowEnd(), true, missed == null ? cursor.missed() : missed, null);
            gateway.webhooks().note(duty.id(), cursor);
            from = line.windowEnd();
            failures = 0;
        }
    }

    /** False if another node has done it. */
    private boolean deliver(ResultLine line, boolean whole, Webhooks.@Nullable Missed missed, Subscription source)
            throws InterruptedException, Undelivered {
        String name = duty.definition().name();
        String id = Long.toHexString(ScopedId.of(gateway.clusterId(), duty.id())) + "-" + line.windowEnd();
        byte[] opening = ("{\"id\":\"" + id + "\",\"webhook\":\"" + name + "\",\"cluster\":\""
                        + Long.toHexString(gateway.clusterId())
                        + "\",\"generation\":" + duty.generation() + ",\"whole\":" + whole
                        + (missed == null ? "" : ",\"missed\":" + Json.MAPPER.writeValueAsString(missed)) + ",")
                .getBytes(StandardCharsets.UTF_8);
        int rest = line.end() - line.start() - 1;
        while (true) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            if (!awaitTurn(line.windowEnd(), source)) {
                return false;
            }
            var body = new SequenceInputStream(
                    new ByteArrayInputStream(opening), new ByteArrayInputStream(line.bytes(), line.start() + 1, rest));
            try {
                poster().post(id, body, (long) opening.length + rest, pace.reply(), source.dropped());
                break;
            } catch (Undelivered e) {
                note(e.getMessage());
                if (failures + 1 >= MOST_FAILURES
                        || isDroppedWithin(pace.firstPause().toMillis() << failures, source)) {
                    throw e;
                }
                failures++;
            }
        }
        if (missed != null) {
            LOG.warn(
                    "webhook {} missed the results from {} to {}, which expired unsent",
                    name,
                    missed.first(),
                    missed.last());
        }
        return true;
    }

    private boolean awaitTurn(long windowEnd, Subscription source) throws InterruptedException {
        for (long waitMs = FIRST_TURN_WAIT_MS; ; waitMs = Math.min(2 * waitMs, LONGEST_TURN_WAIT_MS)) {
            Webhooks.Turn turn = await(gateway.webhooks().turnFor(duty.id(), windowEnd));
            if (turn != Webhooks.Turn.WAIT) {
                return turn == Webhooks.Turn.SEND;
            }
            if (isDroppedWithin(waitMs, source)) {
                throw SuretyException.unavailable("this node needed the heap that they took");
            }
        }
    }

    private static boolean isDroppedWithin(long waitMs, Subscription source) throws InterruptedException {
        try {
            source.dropped().get(waitMs, TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException | ExecutionException _) {
            return false;
        }
    }

    private Poster poster() throws Undelivered {
        Receiver receiver = receivers.find(duty.definition().receiver());
        if (poster != null && !poster.receiver().equals(receiver)) {
            poster.close();
            poster = null;
        }
        if (poster == null) {
            poster = new Poster(receiver);
        }
        return poster;
    }

    private void pauseAfter(String cause) throws InterruptedException {
        note(cause);
        Thread.sleep(pace.firstPause().multipliedBy(1L << failures++));
    }

    private void noteReadable() {
        String cause = cursor.cause();
        if (cause != null && cause.startsWith(UNREADABLE)) {
            note(null);
        }
    }

    private void note(@Nullable String cause) {
        if (cause != null && !cause.equals(cursor.cause())) {
            LOG.warn("webhook {} is failing: {}", duty.definition().name(), cause);
        } else if (cause == null && cursor.cause() != null) {
            LOG.info("webhook {} has recovered", duty.definition().name());
        }
        cursor = cursor.failing(cause);
    }

    private Subscription open(ResultQuery query) throws InterruptedException {
        CompletableFuture<Subscription> asked =
                gateway.subscribe(duty.definition().task(), query);
        try {
            return await(asked);
        } catch (InterruptedException e) {
            var _ = asked.thenAccept(Subscription::close);
            throw e;
        }
    }

    private static <T> T await(CompletableFuture<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }
}
