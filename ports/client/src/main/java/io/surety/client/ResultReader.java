package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to some node open, and feeds its lines to the sequence. */
final class ResultReader implements Runnable {
    // A node writes at least an empty line every second.
    private static final int SILENCE_MS = 2500;
    // Another connection covers for this one meanwhile. A node that was only paused still has the rows at hand, and the
    // next would take seconds to load them.
    private static final int COVERED_SILENCE_MS = 5000;
    private static final int CONNECT_MS = 1000;
    private static final long MOST_PAUSE_MS = 250;
    private static final long MOST_DOUBLINGS = 6;
    // A node sends empty lines while it loads a result too, and may then find that it has no room for it.
    private static final Duration LONGEST_LOAD = Duration.ofSeconds(30);
    private static final Duration STANDBY_PAUSE = Duration.ofMillis(500);
    // Each try may cost a node the loading of all the rows.
    private static final Duration REFUSED_STANDBY_PAUSE = Duration.ofSeconds(10);
    // The client depends on no JSON library. The pattern cannot match inside a string, where quotes are escaped.
    private static final Pattern WINDOW_END = Pattern.compile("\"window_end\":\\s*(-?\\d+)");
    private static final Pattern PROGRESS =
            Pattern.compile("\\{\"task_id\":\"(\\w+)\",\"from\":(?:(-?\\d+)|\"first\")");

    private static final Pattern ZONE = Pattern.compile("\"zone\":\"([^\"]*)");

    private final ResultQuery query;
    private final ResultSequence sequence;
    private final Duration overdue;
    private final Duration giveUpAfter;
    private final boolean spare;
    private final boolean covered;
    private final @Nullable Standby standby;
    /** Whether this connection asks for less than the program wants, so that its lines only show what is decided. */
    private boolean watching;

    /** That of its node; empty if that has none, or has yet to say. */
    private volatile String zone = "";

    private long fruitlessWaits;
    private long pauseMs;
    /** The window_end that this connection has got to. Another may have taken the sequence further. */
    private @Nullable Long position;

    ResultReader(
            ResultQuery query,
            ResultSequence sequence,
            Duration overdue,
            Duration giveUpAfter,
            int index,
            int connections) {
        this(query, sequence, overdue, giveUpAfter, index > 0, connections > 1, null);
    }

    /** One of a main connection and its standby. */
    ResultReader(ResultQuery query, ResultSequence sequence, Duration overdue, Duration giveUpAfter, Standby standby) {
        this(query, sequence, overdue, giveUpAfter, false, false, standby);
    }

    private ResultReader(
            ResultQuery query,
            ResultSequence sequence,
            Duration overdue,
            Duration giveUpAfter,
            boolean spare,
            boolean covered,
            @Nullable Standby standby) {
        this.query = query;
        this.sequence = sequence;
        this.overdue = overdue;
        this.giveUpAfter = giveUpAfter;
        this.spare = spare;
        this.covered = covered;
        this.standby = standby;
    }

    void start() {
        Thread.ofPlatform().daemon().name("surety-results").start(this);
    }

    @Override
    public void run() {
        try {
            if (spare) {
                sequence.awaitStart();
            }
            while (!sequence.ended()
                    && !(standsBy() && Objects.requireNonNull(standby).dismisses())) {
                URI node = sequence.swapNode(null);
                SuretyException failure = use(node);
                zone = "";
                sequence.giveBack(node);
                if (failure != null) {
                    failed(failure);
                }
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            // A line that is too large for the heap ends here. Nothing else would tell the program.
            sequence.end(new SuretyException(ErrorCode.INTERNAL, "the subscriber stopped: " + e));
        }
    }

    /** Returns why the node was left, if it failed. */
    private @Nullable SuretyException use(URI node) throws InterruptedException {
        try {
            sequence.noteForeign(node, false);
            do {
                watching = shouldWatch();
                resume(node);
            } while (watching != shouldWatch() && !sequence.ended());
            return null;
        } catch (IOException e) {
            return HttpFailures.unreachable(node, e);
        } catch (SuretyException e) {
            return e.code() == ErrorCode.MISDIRECTED ? misdirected(node) : e;
        }
    }

    String zone() {
        return zone;
    }

    private boolean standsBy() {
        return standby != null && !standby.isMain(this);
    }

    private boolean shouldWatch() {
        return standsBy() && query.rows() == Results.RowMode.ALL;
    }

    private SuretyException misdirected(URI node) {
        return sequence.noteForeign(node, true)
                ? new SuretyException(
                        ErrorCode.NOT_FOUND, "the task's cluster is gone: all its addresses now belong to another")
                : SuretyException.unavailable("the node at " + node + " now belongs to another cluster");
    }

    private void failed(SuretyException failure) throws InterruptedException {
        if (standsBy()) {
            // The main connection may have earlier results to bring, and will meet any failure that matters.
            Thread.sleep(failure.code() == ErrorCode.OVERLOADED ? REFUSED_STANDBY_PAUSE : STANDBY_PAUSE);
            return;
        }
        long unservedNs =
                Math.max(sequence.unservedNs(), failure.code() == ErrorCode.OVERLOADED ? sequence.noteRefused() : 0);
        if (!failure.code().retryable() || unservedNs > Waits.toNanos(giveUpAfter)) {
            sequence.end(failure);
            return;
        }
        Thread.sleep(pauseMs);
        pauseMs = Math.clamp(2 * pauseMs, 10, MOST_PAUSE_MS);
    }

    /** Changes go on from the last result that was had, whose line is dropped. Only then can a node say what it withholds. */
    private void resume(URI node) throws IOException, InterruptedException {
        Long last = base();
        position = last != null && sequence.lastStands() ? last : sequence.next();
        while (true) {
            try {
                follow(node);
                return;
            } catch (SuretyException e) {
                // What is gone matters only if it is still wanted.
                Long wanted = sequence.next();
                if (e.code() != ErrorCode.GONE || Objects.equals(position, wanted)) {
                    throw e;
                }
                position = wanted;
            }
        }
    }

    /** The result that the program's next changes build on, if any. */
    private @Nullable Long base() {
        return query.rows() == Results.RowMode.CHANGES ? sequence.last() : null;
    }

    private void follow(URI node) throws IOException, InterruptedException {
        // A node that starts after the base does not know that the program holds rows, which an empty result removes.
        Long base = base();
        boolean oneResult =
                query.skipEmpty() && base != null && position != null && position > base && !sequence.lastWasEmpty();
        ResultQuery asked = watching ? query.changesOnly() : oneResult ? query.keepingEmpty() : query;
        HttpURLConnection http = (HttpURLConnection)
                asked.uri(node, sequence.taskId(), position).toURL().openConnection(Proxy.NO_PROXY);
        if (http instanceof HttpsURLConnection https) {
            query.credentials().tls().ifPresent(tls -> {
                https.setSSLSocketFactory(tls.getSocketFactory());
                https.setRequestProperty(
                        "Authorization", "Bearer " + query.credentials().token());
            });
        }
        http.setConnectTimeout(CONNECT_MS);
        int silenceMs = covered || (standby != null && standby.isWanted()) ? COVERED_SILENCE_MS : SILENCE_MS;
        http.setReadTimeout((int) Math.min(silenceMs, patience().toMillis()));
        try {
            if (http.getResponseCode() != HttpURLConnection.HTTP_OK) {
                InputStream body = Objects.requireNonNullElseGet(http.getErrorStream(), InputStream::nullInputStream);
                throw HttpFailures.ofReply(new String(body.readNBytes(1 << 16), UTF_8));
            }
            readLines(new BufferedReader(new EndlessReader(http.getInputStream(), this::heard), 1 << 16), oneResult);
        } catch (SocketTimeoutException e) {
            fruitlessWaits++;
            throw e;
        } finally {
            http.disconnect();
        }
    }

    private void heard() {
        if (standby != null && standby.isMain(this)) {
            standby.noteMainHeard();
        }
    }

    /**
     * Returns when the subscription is over, a result is overdue, the one result has come, or this connection's part has
     * changed. A reply that is cut short throws.
     */
    private void readLines(BufferedReader lines, boolean oneResult) throws IOException, InterruptedException {
        boolean first = true;
        boolean opened = false;
        Long wanted = sequence.next();
        long deadlineNs = deadline();
        long loadedNs = System.nanoTime() + LONGEST_LOAD.toNanos();
        boolean loaded = false;
        while (!sequence.ended() && keepsItsPart()) {
            long askedNs = System.nanoTime();
            String json = Objects.requireNonNull(lines.readLine());
            if (loaded && standby != null && standby.isMain(this)) {
                standby.noteLine(System.nanoTime() - askedNs);
            }
            loaded |= opened && !json.isEmpty();
            if (takeProgress(json, opened)) {
                // The opening line only says where the connection starts.
                if (!opened) {
                    opened = true;
                    continue;
                }
                deadlineNs = advanced();
            } else if (!json.isEmpty()) {
                takeResult(json, first);
                if (oneResult) {
                    return;
                }
                // A line that the program has had shows no progress, unless another connection is making some.
                Long wantedBefore = wanted;
                wanted = sequence.next();
                if (!Objects.equals(wanted, wantedBefore)) {
                    deadlineNs = advanced();
                } else if (first) {
                    deadlineNs = deadline();
                }
                first = false;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                fruitlessWaits++;
                sequence.noteAdmitted();
                return;
            }
            sequence.noteServed();
            if (System.nanoTime() - loadedNs > 0) {
                sequence.noteAdmitted();
            }
        }
    }

    private boolean keepsItsPart() {
        return standby == null || (watching == shouldWatch() && (standby.isMain(this) || standby.mayStay(this)));
    }

    private void takeResult(String json, boolean first) throws InterruptedException {
        Matcher result = WINDOW_END.matcher(json);
        if (!result.find()) {
            throw HttpFailures.ofReply(json);
        }
        boolean whole = query.rows() == Results.RowMode.ALL || (first && query.rows() == Results.RowMode.CHANGES);
        long windowEnd = Long.parseLong(result.group(1));
        if (watching) {
            Objects.requireNonNull(standby).takeOverIfLate(this, windowEnd, false);
        } else {
            if (standby != null) {
                standby.noteResult(json.length());
            }
            sequence.offer(new Results.Line(windowEnd, json, whole, Instant.now()));
        }
        position = query.after(windowEnd);
    }

    /** Says whether the line was one that tells where to resume. */
    private boolean takeProgress(String json, boolean opened) throws InterruptedException {
        Matcher progress = PROGRESS.matcher(json);
        if (!progress.lookingAt()) {
            return false;
        }
        position = progress.group(2) == null ? ResultQuery.FIRST : Long.parseLong(progress.group(2));
        Matcher named = ZONE.matcher(json);
        zone = named.find() ? named.group(1) : "";
        if (!watching) {
            sequence.reach(progress.group(1), position);
        } else if (opened) {
            Objects.requireNonNull(standby).takeOverIfLate(this, position - 1, true);
        }
        return true;
    }

    /** Notes that the connection has got further, and returns its new deadline. */
    private long advanced() {
        fruitlessWaits = 0;
        pauseMs = 0;
        sequence.noteAdmitted();
        return deadline();
    }

    private long deadline() {
        return System.nanoTime() + patience().toNanos();
    }

    private Duration patience() {
        return Duration.ofNanos(Waits.toNanos(overdue) << Math.min(fruitlessWaits, MOST_DOUBLINGS));
    }
}
