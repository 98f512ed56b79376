package io.surety.client;

import io.surety.protocol.SuretyException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A task's results as JSON lines, in order, with no gap or repeat, from whichever node has them. */
public final class Results implements AutoCloseable {
    /** How much of each result's rows is sent. */
    public enum RowMode {
        ALL,
        CHANGES,
        NONE
    }

    /**
     * One result.
     *
     * @param whole whether it has every row. With {@link RowMode#CHANGES} that is so for the first line, and after a change of
     *     nodes if the line before is no longer retained: forget the rows that you hold before applying it. Other lines name
     *     the keys that are {@code removed}, and those of them that are only {@code withheld}.
     * @param received when its last byte arrived
     */
    public record Line(long windowEnd, String json, boolean whole, Instant received) {}

    private final ResultSequence sequence;

    private Results(Builder builder) {
        ResultQuery query = new ResultQuery(
                builder.task,
                builder.until,
                builder.limit,
                builder.step,
                builder.rows,
                builder.key,
                builder.skipEmpty,
                builder.afterFailure,
                builder.share,
                builder.credentials);
        sequence = new ResultSequence(query, builder.taskId, builder.from, builder.nodes);
        Duration overdue = builder.overdue;
        Duration giveUpAfter = builder.giveUpAfter;
        if (builder.connections == Builder.WITH_STANDBY && builder.nodes.size() > 1) {
            new Standby(query, sequence, standby -> new ResultReader(query, sequence, overdue, giveUpAfter, standby))
                    .start();
            return;
        }
        int connections = Math.clamp(builder.connections, 1, builder.nodes.size());
        for (int index = 0; index < connections; index++) {
            new ResultReader(query, sequence, overdue, giveUpAfter, index, connections).start();
        }
    }

    /** Starts to describe a subscription, given nodes' HTTP addresses such as http://127.0.0.1:7400. */
    public static Builder of(List<String> nodeUrls, String task) {
        return new Builder(nodeUrls, Credentials.NONE, task);
    }

    /** The same, for nodes that want TLS and a read token. */
    public static Builder of(List<String> nodeUrls, Credentials credentials, String task) {
        return new Builder(nodeUrls, credentials, task);
    }

    /**
     * Waits for the next result. Empty after the last one asked for, or once closed.
     *
     * @throws SuretyException if no node can go on: the task was deleted, its query failed or the results are gone
     */
    public Optional<Line> next() throws InterruptedException {
        return sequence.take();
    }

    /** Tells the task from any other of its name, in any cluster. It is known once {@link #next} has given a line. */
    public Optional<String> taskId() {
        return Optional.ofNullable(sequence.taskId());
    }

    /**
     * For a subscription with no {@code from}: waits for a node, and says whether the task had no result yet. Another can then
     * begin at the same result with {@code from(Long.MIN_VALUE)}.
     */
    public boolean startsAtFirst() throws InterruptedException {
        return sequence.startsAtFirst();
    }

    /** Any thread may call it. The connections end within a few seconds. */
    @Override
    public void close() {
        sequence.close();
    }

    /** What to subscribe to. The first methods mirror the parameters of the HTTP call. */
    public static final class Builder {
        private static final int WITH_STANDBY = 0;

        private final List<URI> nodes;
        private final String task;
        private final Credentials credentials;
        private @Nullable String taskId;
        private @Nullable Long from;
        private long until = Long.MAX_VALUE;
        private long limit = Long.MAX_VALUE;
        private long step = 1;
        private RowMode rows = RowMode.ALL;
        private List<String> key = List.of();
        private boolean skipEmpty;
        private boolean afterFailure;
        private String share = "";
        private int connections = WITH_STANDBY;
        private Duration overdue = Duration.ofSeconds(5);
        private Duration giveUpAfter = Duration.ofMinutes(5);

        private Builder(List<String> nodeUrls, Credentials credentials, String task) {
            this.nodes = credentials.nodes(nodeUrls);
            this.credentials = credentials;
            this.task = task;
        }

        public Builder from(long windowEnd) {
            from = windowEnd;
            return this;
        }

        /** Follows only the task that {@link Results#taskId} named, and no later one of its name. */
        public Builder taskId(String id) {
            taskId = id;
            return this;
        }

        public Builder until(long windowEnd) {
            until = windowEnd;
            return this;
        }

        public Builder limit(long results) {
            limit = positive(results, "limit");
            return this;
        }

        public Builder step(long seconds) {
            step = positive(seconds, "step");
            return this;
        }

        public Builder rows(RowMode mode) {
            rows = mode;
            return this;
        }

        public Builder key(String... values) {
            key = List.of(values);
            return this;
        }

        /** Only the rows of one share, from 0, of so many. Together the shares have each row once. */
        public Builder share(int index, int shares) {
            if (index < 0 || index >= shares) {
                throw new IllegalArgumentException("a share is I/N with 0 <= I < N, not " + index + "/" + shares);
            }
            share = index + "/" + shares;
            return this;
        }

        public Builder skipEmpty() {
            skipEmpty = true;
            return this;
        }

        /**
         * Leaves out the failed results that a connection begins with, except the newest, and the middle of any run of empty
         * results with no input.
         */
        public Builder afterFailure() {
            afterFailure = true;
            return this;
        }

        /**
         * Listens to exactly this many nodes at once, and takes each line from the first. By default a second node stands by
         * while results are waited for, and sends only their changes.
         */
        public Builder connections(int count) {
            connections = (int) positive(count, "connections");
            return this;
        }

        /** Tries another node after this long with no result. The wait doubles while no node has one. */
        public Builder overdue(Duration wait) {
            positive(TimeUnit.MILLISECONDS.convert(wait), "overdue");
            overdue = wait;
            return this;
        }

        /** Fails once no node has served the subscription for this long. */
        public Builder giveUpAfter(Duration wait) {
            giveUpAfter = wait;
            return this;
        }

        public Results open() {
            return new Results(this);
        }

        private static long positive(long value, String name) {
            if (value < 1) {
                throw new IllegalArgumentException(name + " must be positive");
            }
            return value;
        }
    }
}
