package io.surety.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.surety.api.Gateway;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.api.Subscription;
import io.surety.query.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a stream's readings or a table's rows back. */
record PastCall(Gateway gateway) {
    /** Years 0 to 9999 need no more, and a time in milliseconds has more. */
    private static final Pattern SECONDS = Pattern.compile("-?[0-9]{1,12}(\\.[0-9]{1,9})?");

    private static final byte[] END = "{\"end\":true}\n".getBytes(UTF_8);

    CompletableFuture<Reply> readings(Request request) {
        Parameters parameters = request.parameters();
        Long fromMs = timeMs(parameters, "from", RoundingMode.CEILING);
        Long untilMs = timeMs(parameters, "until", RoundingMode.CEILING);
        if (fromMs == null) {
            throw Parameters.bad("from is missing: give the first epoch second to read");
        } else if (untilMs != null && untilMs < fromMs) {
            throw Parameters.bad(
                    "until (" + parameters.text("until") + ") is before from (" + parameters.text("from") + ")");
        }
        return read(request, new PastQuery.Readings(fromMs, untilMs, parameters.list("key")));
    }

    CompletableFuture<Reply> rows(Request request) {
        Parameters parameters = request.parameters();
        return read(
                request, new PastQuery.Rows(timeMs(parameters, "as_of", RoundingMode.FLOOR), parameters.list("key")));
    }

    private CompletableFuture<Reply> read(Request request, PastQuery query) {
        boolean progress = request.parameters().flag("progress");
        return gateway.read(request.name(), query)
                .thenApply(past ->
                        new Reply.Lines(progress ? new Ended(past.lines()) : past.lines(), headersOf(past), progress));
    }

    private static Map<String, String> headersOf(PastLines past) {
        Map<String, String> headers = new TreeMap<>();
        PastLines.Gap gap = past.gap();
        if (gap != null) {
            headers.put("Surety-Gap", "[" + gap.from() + "," + gap.to() + "]");
        }
        if (!past.doubts().isEmpty()) {
            headers.put("Surety-Doubts", Json.MAPPER.writeValueAsString(past.doubts()));
        }
        return headers;
    }

    private static @Nullable Long timeMs(Parameters parameters, String name, RoundingMode rounding) {
        String text = parameters.text(name);
        if (text != null && !SECONDS.matcher(text).matches()) {
            throw Parameters.bad(name + " must be in epoch seconds, such as 1800000000, not '" + text + "'");
        }
        return text == null
                ? null
                : new BigDecimal(text).movePointRight(3).setScale(0, rounding).longValueExact();
    }

    /** Says in a last line that the reply is whole, since a proxy may end one cleanly when its node dies. */
    static final class Ended implements Subscription {
        private final Subscription lines;
        private volatile boolean told;

        Ended(Subscription lines) {
            this.lines = lines;
        }

        @Override
        public CompletableFuture<byte[]> next() {
            if (told) {
                return CompletableFuture.completedFuture(new byte[0]);
            }
            return lines.next().thenApply(piece -> {
                told = piece.length == 0;
                return told ? END : piece;
            });
        }

        @Override
        public CompletableFuture<Boolean> dropped() {
            return lines.dropped();
        }

        @Override
        public void close() {
            lines.close();
        }
    }
}
