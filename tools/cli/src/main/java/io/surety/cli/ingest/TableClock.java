package io.surety.cli.ingest;

import io.surety.api.ClusterStatus;
import io.surety.client.ClusterApi;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** A table's clock, as the cluster has it. */
public interface TableClock {
    /** It never falls. */
    long nowMs() throws InterruptedException;

    /** Returns once a wall clock is past this time. Nothing waits for a manual one. */
    void awaitPassing(long timeMs) throws InterruptedException;

    static TableClock of(ClusterApi api, String table, Duration patience) {
        return new Asked(api, table, patience);
    }

    /** A manual clock is asked each time. A wall clock is counted on from an answer, and asked again before that drifts. */
    final class Asked implements TableClock {
        private static final long WALL_ANSWER_HOLDS_MS = 10_000;
        private static final long NOTICEABLE_MS = 1_100;
        private static final long RETRY_PAUSE_MS = 50;

        private final ClusterApi api;
        private final String table;
        private final Duration patience;
        private int node;
        private boolean wall;
        private long answerMs;
        private long answeredNanos;
        private long latestMs = Long.MIN_VALUE;

        private Asked(ClusterApi api, String table, Duration patience) {
            this.api = api.withPatience(Duration.ZERO);
            this.table = table;
            this.patience = patience;
        }

        @Override
        public long nowMs() throws InterruptedException {
            if (!wall || sinceAnswerMs() > WALL_ANSWER_HOLDS_MS) {
                askAnyNode();
            }
            latestMs = Math.max(latestMs, answerMs + (wall ? sinceAnswerMs() : 0));
            return latestMs;
        }

        @Override
        public void awaitPassing(long timeMs) throws InterruptedException {
            while (wall && timeMs >= answerMs + sinceAnswerMs()) {
                long leftMs = Math.max(1, timeMs - answerMs - sinceAnswerMs());
                if (leftMs > NOTICEABLE_MS) {
                    System.err.println(
                            "Waiting " + Math.ceilDiv(leftMs, 1000) + " s for the saved rows to take effect.");
                }
                Thread.sleep(leftMs);
            }
        }

        private long sinceAnswerMs() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - answeredNanos);
        }

        /** It stays with a node that answers, so that a silent one is waited for only once. */
        private void askAnyNode() throws InterruptedException {
            long deadlineNanos = System.nanoTime() + patience.toNanos();
            while (true) {
                try {
                    ask(api.at(api.urls().subList(node, node + 1)));
                    return;
                } catch (SuretyException e) {
                    if (!e.code().retryable() || System.nanoTime() - deadlineNanos >= 0) {
                        throw e;
                    }
                }
                node = (node + 1) % api.urls().size();
                Thread.sleep(RETRY_PAUSE_MS);
            }
        }

        private void ask(ClusterApi one) throws InterruptedException {
            String reply = one.status();
            long nanos = System.nanoTime();
            for (ClusterStatus.StreamStatus each :
                    Json.MAPPER.readValue(reply, ClusterStatus.class).streams()) {
                BigDecimal now = each.now();
                if (each.name().equals(table) && now != null) {
                    wall = each.clock().equals("wall");
                    answerMs = now.movePointRight(3).longValue();
                    answeredNanos = nanos;
                    return;
                }
            }
            throw SuretyException.unavailable("no node knows the clock of " + table);
        }
    }
}
