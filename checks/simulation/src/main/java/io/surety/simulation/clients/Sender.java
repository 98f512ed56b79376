package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.reference.Reading;
import io.surety.simulation.history.Attempt;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Sends one partition's readings, a few batches at a time, and sends them again until each has a verdict. */
final class Sender {
    private static final int MAX_IN_FLIGHT = 3;

    private final Calls calls;
    private final History history;
    private final StreamClock clock;
    private final StreamRoute route;
    private final int partition;
    private final KnownIds ids = new KnownIds();
    private List<Reading> waiting = new ArrayList<>();
    private int inFlight;
    private int attempts;

    Sender(Calls calls, History history, StreamClock clock, StreamRoute route, int partition) {
        this.calls = calls;
        this.history = history;
        this.clock = clock;
        this.route = route;
        this.partition = partition;
    }

    void add(Reading reading) {
        waiting.add(reading);
    }

    boolean idle() {
        return waiting.isEmpty() && inFlight == 0;
    }

    void flush() {
        if (!waiting.isEmpty() && inFlight < MAX_IN_FLIGHT) {
            inFlight++;
            send(waiting, List.of());
            waiting = new ArrayList<>();
        }
    }

    /** {@code earlier} has the place in the history of each earlier attempt at these readings. */
    private void send(List<Reading> readings, List<Integer> earlier) {
        int node = calls.anyNode();
        long earliestMs = clock.earliestMs();
        int firstAttempt = history.attempts.size();
        readings.forEach(
                reading -> history.attempts.add(new Attempt(reading, earliestMs, Long.MAX_VALUE, null, false)));
        Gateway gateway = calls.cluster().gateway(node);
        // Every fourth attempt is like those of senders that learn no ids.
        CompletableFuture<Verdicts> reply = ++attempts % 4 == 0
                ? gateway.ingest(route.id(), partition, batchOf(readings).encode())
                : ids.send(gateway, route.id(), partition, batchOf(readings));
        // Verdicts that come after the sender has given up must be true as well.
        calls.await(
                reply,
                verdicts -> {
                    record(node, firstAttempt, verdicts);
                    refuseToo(earlier, verdicts);
                },
                _ -> {});
        calls.once(
                reply,
                _ -> {
                    inFlight--;
                    flush();
                },
                failure -> {
                    if (!failure.code().retryable() && failure.code() != ErrorCode.STALE_IDS) {
                        throw Calls.unexpected(failure);
                    }
                    calls.afterBackoff(() -> send(
                            readings,
                            Stream.concat(earlier.stream(), Stream.of(firstAttempt))
                                    .toList()));
                });
    }

    private void record(int node, int firstAttempt, Verdicts verdicts) {
        history.replies.add(new History.Reply(node, calls.nowMs()));
        boolean[] mayHaveCounted = new boolean[verdicts.rows()];
        verdicts.runs()
                .forEach(run -> Arrays.fill(
                        mayHaveCounted,
                        run.first(),
                        run.last() + 1,
                        run.detail().contains("may have counted")));
        for (int row = 0; row < verdicts.rows(); row++) {
            Attempt sent = history.attempts.get(firstAttempt + row);
            if (sent.verdict() == Verdict.FUTURE && verdicts.of(row) == Verdict.SAVED) {
                throw new Violation(
                        "AcknowledgedReadingsCountOnce", "saved after its resend was refused: " + sent, null);
            }
            history.attempts.set(
                    firstAttempt + row,
                    new Attempt(
                            sent.reading(),
                            sent.earliestClockMs(),
                            clock.latestMs(),
                            verdicts.of(row),
                            mayHaveCounted[row]));
        }
    }

    /** A sender takes the verdict on its resend for the verdict on its readings. */
    private void refuseToo(List<Integer> earlier, Verdicts verdicts) {
        for (int first : earlier) {
            for (int row = 0; row < verdicts.rows(); row++) {
                Attempt sent = history.attempts.get(first + row);
                if (verdicts.of(row) == Verdict.FUTURE && sent.verdict() == null) {
                    history.attempts.set(
                            first + row,
                            new Attempt(
                                    sent.reading(), sent.earliestClockMs(), clock.latestMs(), Verdict.FUTURE, false));
                }
            }
        }
    }

    private ReadingBatch batchOf(List<Reading> readings) {
        ReadingBatch batch = new ReadingBatch(route.schema(), readings.size());
        for (Reading reading : readings) {
            int row = batch.addRow();
            batch.longs(0)[row] = reading.timeMs();
            batch.longs(1)[row] = (Long) reading.key().get(0);
            batch.longs(2)[row] = (Long) reading.key().get(1);
            batch.longs(3)[row] = reading.value();
        }
        return batch;
    }
}
