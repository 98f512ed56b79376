package io.surety.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.protocol.SuretyException;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A stream's saved readings or a table's rows, as JSON lines in any order. They are whole unless {@link #next} throws. */
public final class Past implements AutoCloseable {
    // A node may take 3 s to see that a second is open, and then writes at least an empty line every second.
    private static final int SILENCE_MS = 10_000;
    private static final long RETRY_PAUSE_MS = 100;
    private static final Pattern GAP = Pattern.compile("\\[(-?\\d+),(-?\\d+)]");
    private static final String END = "{\"end\":true}";

    /** Time that a restore or a removal has given up, from the start of the first gap to the end of the last. */
    public record Gap(Instant from, Instant to) {}

    private final URI node;
    private final HttpURLConnection http;
    private final BufferedReader lines;
    private Optional<String> first = Optional.empty();
    private boolean whole;
    private @Nullable SuretyException failure;

    private Past(URI node, HttpURLConnection http) throws IOException {
        this.node = node;
        this.http = http;
        this.lines = LineReplies.linesOf(http);
    }

    /** Starts to describe a read of a stream or table, given nodes' HTTP addresses such as http://127.0.0.1:7400. */
    public static Builder of(List<String> nodeUrls, String stream) {
        return new Builder(nodeUrls, Credentials.NONE, stream);
    }

    /** The same, for nodes that want TLS and a read token. */
    public static Builder of(List<String> nodeUrls, Credentials credentials, String stream) {
        return new Builder(nodeUrls, credentials, stream);
    }

    /**
     * The next line, or empty after the last.
     *
     * @throws SuretyException if the reply was cut short. If that is retryable, drop its lines and read again.
     */
    public Optional<String> next() {
        Optional<String> line = first.isPresent() ? first : read();
        first = Optional.empty();
        return line;
    }

    /** Present if the lines may lack what was saved in some time. */
    public Optional<Gap> gap() {
        Matcher gap = GAP.matcher(Objects.requireNonNullElse(http.getHeaderField("Surety-Gap"), ""));
        return gap.matches() ? Optional.of(new Gap(timeOf(gap.group(1)), timeOf(gap.group(2)))) : Optional.empty();
    }

    /** The other reasons why they may lack something, as JSON like a result's {@code quality.doubts}. */
    public Optional<String> doubts() {
        return Optional.ofNullable(http.getHeaderField("Surety-Doubts"));
    }

    @Override
    public void close() {
        http.disconnect();
    }

    private static Instant timeOf(String seconds) {
        return Instant.ofEpochSecond(Long.parseLong(seconds));
    }

    private Optional<String> read() {
        while (!whole && failure == null) {
            try {
                String line = Objects.requireNonNull(lines.readLine());
                // A row's first value is its time, and so a number.
                if (line.startsWith("{\"error\":\"")) {
                    failure = HttpFailures.ofReply(line);
                } else if (line.equals(END)) {
                    whole = true;
                } else if (!line.isEmpty()) {
                    return Optional.of(line);
                }
            } catch (IOException e) {
                failure = SuretyException.unavailable("the reply from " + node + " was cut short (" + e + ")");
            }
        }
        if (failure != null) {
            throw failure;
        }
        return Optional.empty();
    }

    /** What to read. The methods that start a read try each node in turn, until one has given a line or the end. */
    public static final class Builder {
        private final List<URI> nodes;
        private final Credentials credentials;
        private final String stream;
        private List<String> key = List.of();
        private Duration giveUpAfter = Duration.ofSeconds(10);

        private Builder(List<String> nodeUrls, Credentials credentials, String stream) {
            this.nodes = credentials.nodes(nodeUrls);
            this.credentials = credentials;
            this.stream = stream;
        }

        /** Only the rows whose keys start with these values. */
        public Builder key(String... values) {
            key = List.of(values);
            return this;
        }

        /** Tries to start for this long, in place of 10 seconds. */
        public Builder giveUpAfter(Duration wait) {
            giveUpAfter = wait;
            return this;
        }

        /** The readings, or a table's changes, with {@code from <= time < until}. All those seconds must be closed. */
        public Past readings(Instant from, Instant until) throws InterruptedException {
            return open("readings", "&from=" + secondsOf(from) + "&until=" + secondsOf(until));
        }

        /** The same through the newest closed second. */
        public Past readings(Instant from) throws InterruptedException {
            return open("readings", "&from=" + secondsOf(from));
        }

        /** A table's rows after all its closed seconds. */
        public Past rows() throws InterruptedException {
            return open("rows", "");
        }

        /** A table's rows as of a time whose second is closed. */
        public Past rows(Instant asOf) throws InterruptedException {
            return open("rows", "&as_of=" + secondsOf(asOf));
        }

        private static String secondsOf(Instant time) {
            return BigDecimal.valueOf(time.getEpochSecond())
                    .add(BigDecimal.valueOf(time.getNano(), 9))
                    .toPlainString();
        }

        private Past open(String what, String times) throws InterruptedException {
            String path = "/v1/streams/" + encode(stream) + "/" + what + "?progress=true" + times
                    + key.stream().map(value -> "&key=" + encode(value)).collect(Collectors.joining());
            long startNs = System.nanoTime();
            int turn = ThreadLocalRandom.current().nextInt(nodes.size());
            for (int attempts = 1; ; attempts++) {
                try {
                    return openAt(nodes.get((turn + attempts) % nodes.size()), path);
                } catch (SuretyException e) {
                    if (!e.code().retryable()
                            || (attempts >= nodes.size()
                                    && System.nanoTime() - startNs >= Waits.toNanos(giveUpAfter))) {
                        throw e;
                    }
                }
                Thread.sleep(attempts < nodes.size() ? 0 : RETRY_PAUSE_MS);
            }
        }

        private Past openAt(URI node, String path) {
            Past past = null;
            try {
                past = new Past(node, LineReplies.get(node.resolve(path), credentials, SILENCE_MS));
                past.first = past.read();
                return past;
            } catch (IOException e) {
                throw HttpFailures.unreachable(node, e);
            } finally {
                if (past != null && past.failure != null) {
                    past.close();
                }
            }
        }

        private static String encode(String text) {
            return URLEncoder.encode(text, UTF_8).replace("+", "%20");
        }
    }
}
