package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The results that a task with some SQL would have given in the past, as JSON lines in order. If a node fails, it goes on at
 * another, with no gap or repeat. Not thread-safe.
 */
public final class Query implements AutoCloseable {
    // A node may take some seconds to plan and admit a query, and then writes at least an empty line every second.
    private static final int SILENCE_MS = 20_000;
    private static final long RETRY_PAUSE_MS = 250;
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(30);
    private static final Pattern WINDOW_END = Pattern.compile("\"window_end\":(-?\\d+)");
    private static final Pattern SPECIAL = Pattern.compile("[\"\\\\\\p{Cntrl}]");
    private static final String END = "{\"end\":true}";

    private record Reply(HttpURLConnection http, BufferedReader lines) {}

    private final List<URI> nodes;
    private final Credentials credentials;
    private final String sql;
    private final long until;
    private long from;
    private int turn;
    private @Nullable Reply reply;
    private @Nullable String inputs;
    private boolean whole;

    private Query(List<String> nodeUrls, Credentials credentials, String sql, long from, long until) {
        if (until < from) {
            throw new IllegalArgumentException("until (" + until + ") is before from (" + from + ")");
        }
        this.nodes = credentials.nodes(nodeUrls);
        this.credentials = credentials;
        this.sql = sql;
        this.from = from;
        this.until = until;
        this.turn = ThreadLocalRandom.current().nextInt(nodes.size());
    }

    /** Takes nodes' HTTP addresses, and the first and last window_end in epoch seconds. Nothing is sent before {@link #next}. */
    public static Query of(List<String> nodeUrls, String sql, long from, long until) {
        return new Query(nodeUrls, Credentials.NONE, sql, from, until);
    }

    /** The same, for nodes that want TLS and a read token. */
    public static Query of(List<String> nodeUrls, Credentials credentials, String sql, long from, long until) {
        return new Query(nodeUrls, credentials, sql, from, until);
    }

    /**
     * The next result, or empty after the last.
     *
     * @throws SuretyException if the query is refused or fails, or if the nodes have gone on failing for 30 seconds
     */
    public Optional<String> next() throws InterruptedException {
        long failingSinceNs = 0;
        for (int failures = 0; ; failures++) {
            try {
                return read(nodes.get(turn));
            } catch (SuretyException e) {
                close();
                failingSinceNs = failures == 0 ? System.nanoTime() : failingSinceNs;
                if (!e.code().retryable() || System.nanoTime() - failingSinceNs >= GIVE_UP_AFTER.toNanos()) {
                    throw e;
                }
            }
            turn = (turn + 1) % nodes.size();
            Thread.sleep(RETRY_PAUSE_MS);
        }
    }

    /** Ends the query in the cluster too. */
    @Override
    public void close() {
        if (reply != null) {
            reply.http.disconnect();
            reply = null;
        }
    }

    private Optional<String> read(URI node) {
        try {
            while (!whole && (reply != null || from <= until)) {
                if (reply == null) {
                    reply = ask(node);
                    requireSameInputs(reply.http.getHeaderField("Surety-Inputs"));
                }
                String line = Objects.requireNonNull(reply.lines.readLine());
                Matcher windowEnd = WINDOW_END.matcher(line);
                if (line.startsWith("{\"error\":\"")) {
                    throw HttpFailures.ofReply(line);
                } else if (windowEnd.find()) {
                    from = Long.parseLong(windowEnd.group(1)) + 1;
                    return Optional.of(line);
                }
                whole = line.equals(END);
            }
            return Optional.empty();
        } catch (IOException e) {
            throw HttpFailures.unreachable(node, e);
        }
    }

    /** The client depends on no JSON library. */
    private static String quoted(String text) {
        return '"'
                + SPECIAL.matcher(text)
                        .replaceAll(special ->
                                "\\\\u%04x".formatted((int) special.group().charAt(0)))
                + '"';
    }

    private Reply ask(URI node) throws IOException {
        HttpURLConnection http = LineReplies.get(node.resolve("/v1/query?progress=true"), credentials, SILENCE_MS);
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/json");
        try (OutputStream body = http.getOutputStream()) {
            body.write(("{\"sql\":" + quoted(sql) + ",\"from\":" + from + ",\"until\":" + until + "}").getBytes(UTF_8));
        }
        return new Reply(http, LineReplies.linesOf(http));
    }

    /** The SQL has only names, and those may have passed to other streams or tasks. */
    private void requireSameInputs(@Nullable String read) {
        if (inputs == null) {
            inputs = read;
        } else if (read == null) {
            throw SuretyException.unavailable("a node of an earlier release cannot go on with this query");
        } else if (!read.equals(inputs)) {
            throw new SuretyException(
                    ErrorCode.NOT_FOUND,
                    "something that the query reads was deleted or replaced, so its results stop before " + from);
        }
    }
}
