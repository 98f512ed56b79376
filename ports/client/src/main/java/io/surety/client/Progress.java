package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One sender's word that all its readings before some time have verdicts. A stream with `outage` holds later seconds for it.
 * A thread tells the cluster each rise, and repeats it every second, since a new controller has to learn it. Thread-safe.
 */
public final class Progress implements AutoCloseable {
    private static final System.Logger LOG = System.getLogger(Progress.class.getName());
    private static final long REPEAT_MS = 1000;
    private static final long RETRY_MS = 100;

    /** Short, since results wait while a paused node has the call. */
    private static final Duration FIRST_TIMEOUT = Duration.ofMillis(500);

    private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(8);

    private static final Pattern STAMP = Pattern.compile("\"stamp\":(\\d+)");

    private final ClusterApi cluster;
    private final String path;
    private final Thread teller;

    /** In epoch seconds. */
    private final AtomicLong through = new AtomicLong();

    private final Semaphore news = new Semaphore(0);
    private volatile boolean closed;
    private volatile boolean enrolled;

    // Those of whoever is telling.
    private int node;
    private Duration timeout = FIRST_TIMEOUT;

    /** From the last reply. A dismissal outdates it, so a call that was given up cannot enrol a sender that has left. */
    private long stamp;

    private Progress(ClusterApi cluster, String stream, String sender) {
        this.cluster = cluster;
        this.path = "/v1/streams/" + segment(stream) + "/senders/" + segment(sender);
        this.teller = Thread.ofVirtual().name("surety-progress").unstarted(this::tell);
    }

    /**
     * Returns once the sender is enrolled. It is behind every second until it says otherwise.
     *
     * @throws SuretyException if the cluster refuses, or no node answers
     */
    public static Progress enrol(ClusterApi cluster, String stream, String sender) throws InterruptedException {
        Progress progress = new Progress(cluster, stream, sender);
        progress.awaitEnrolment();
        progress.teller.start();
        return progress;
    }

    /** Returns at once, and goes on trying. A refusal is logged. */
    public static Progress enrolInBackground(ClusterApi cluster, String stream, String sender) {
        Progress progress = new Progress(cluster, stream, sender);
        progress.teller.start();
        return progress;
    }

    /** Whether the cluster has answered its enrolment. */
    public boolean isEnrolled() {
        return enrolled;
    }

    /** How far a relay has come that had nothing left to send at some time. Its own senders get half the lateness. */
    public static Instant ofRelay(Instant caughtUp, StreamSchema stream) {
        return caughtUp.minusMillis(stream.latenessMs() / 2);
    }

    /**
     * Says that the writer has been given all of this sender's readings before a time. That is declared once they have their
     * verdicts. An idle sender goes on calling it.
     *
     * @return fails, and nothing is declared, if an earlier send fails or has failed, until a flush has reported that
     */
    public CompletableFuture<Void> sentBefore(Instant time, StreamWriter writer) {
        return writer.answered().thenRun(() -> judgedBefore(time));
    }

    /** Declares that all of this sender's readings before a time have verdicts. An earlier time changes nothing. */
    public void judgedBefore(Instant time) {
        if (through.getAndAccumulate(time.getEpochSecond(), Math::max) < time.getEpochSecond()) {
            news.release();
        }
    }

    /** Ends the enrolment, for a sender that has no more to send. */
    public void leave() throws InterruptedException {
        close();
        // A declaration that it made later would enrol it again.
        teller.join();
        cluster.delete(path);
    }

    /** Stops telling. The sender stays enrolled, so seconds are held until it is back. */
    @Override
    public void close() {
        closed = true;
        news.release();
    }

    private void awaitEnrolment() throws InterruptedException {
        long startNs = System.nanoTime();
        while (!enrolled) {
            try {
                tellOnce(0);
            } catch (SuretyException e) {
                boolean triedAll = node >= cluster.urls().size();
                if (!e.code().retryable()
                        || (triedAll && System.nanoTime() - startNs >= Waits.toNanos(cluster.patience()))) {
                    throw e;
                }
                Thread.sleep(RETRY_MS);
            }
        }
    }

    private void tell() {
        long accepted = 0;
        @Nullable ErrorCode logged = null;
        try {
            while (!closed) {
                long told = through.get();
                long pauseMs = REPEAT_MS;
                try {
                    tellOnce(told);
                    logged = told > accepted ? null : logged;
                    accepted = told;
                } catch (SuretyException e) {
                    if (e.code().retryable()) {
                        pauseMs = RETRY_MS;
                    } else {
                        // A time that is too far ahead would hide every true one after it.
                        through.compareAndSet(told, accepted);
                        if (logged != e.code()) {
                            LOG.log(System.Logger.Level.ERROR, "PUT " + path + " was refused: " + e.detail());
                        }
                        logged = e.code();
                    }
                }
                var _ = news.tryAcquire(pauseMs, TimeUnit.MILLISECONDS);
                news.drainPermits();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** To enrol takes two calls, of which the first fetches the stamp. */
    private void tellOnce(long told) throws InterruptedException {
        try {
            boolean stampWasCurrent = put(told);
            if (!stampWasCurrent && !put(told)) {
                throw SuretyException.unavailable("the enrolment was overtaken by a dismissal");
            }
            timeout = FIRST_TIMEOUT;
            enrolled = true;
        } catch (SuretyException e) {
            node++;
            if (e.code().retryable() && timeout.compareTo(LONGEST_TIMEOUT) < 0) {
                timeout = timeout.multipliedBy(2);
            }
            throw e;
        }
    }

    /** Returns whether the sender is enrolled. */
    private boolean put(long told) throws InterruptedException {
        String reply = cluster.putOnce(node, path, "{\"through\": " + told + ", \"stamp\": " + stamp + "}", timeout);
        Matcher given = STAMP.matcher(reply);
        stamp = given.find() ? Long.parseLong(given.group(1)) : stamp;
        return !reply.contains("\"enrolled\":false");
    }

    private static String segment(String name) {
        return URLEncoder.encode(name, UTF_8).replace("+", "%20");
    }
}
