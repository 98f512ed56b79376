package io.surety.server.http;

import io.netty.handler.codec.http.HttpUtil;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.wire.Frame;
import io.surety.server.access.Caller;
import io.surety.server.request.Arrival;
import io.surety.server.request.Crowds;
import io.surety.server.request.Failures;
import io.surety.server.request.Merger;
import io.surety.server.request.Routes;
import io.surety.server.request.Summary;
import io.surety.server.watch.MeteredGateway;
import io.surety.text.Chunk;
import io.surety.text.Text;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import io.surety.text.TextSeries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes readings as text, and answers with their verdicts. */
record ReadingsCall(
        MeteredGateway gateway, Routes routes, Crowds crowds, Merger merger, Parsers parsers, LargeBodies largeBodies) {
    static final List<String> PARAMETERS = List.of(
            "columns",
            "separator",
            "skip",
            "encoding",
            "decimal_comma",
            "decimal_point",
            "repeated_hour",
            "doubtful_hour",
            "quotes",
            "time_format",
            "time_zone",
            "set",
            "auto_sequence");

    /** A request with fewer rows shares its batches with others. */
    private static final int MERGED_ROWS = 4096;

    CompletableFuture<Reply> post(Request request) {
        Arrival arrival = Arrival.now(gateway);
        TextReader.Format format = format(request);
        TextOptions options = options(request);
        TicketClocks ticket = Tickets.clocksOf(request);
        return routes.of(request.name())
                .thenCompose(target -> inTurn(
                        request.body(),
                        target.route(),
                        () -> save(request.caller(), request.body(), format, options, target, arrival, ticket)))
                .handle((summary, thrown) -> {
                    if (thrown == null) {
                        return Reply.ok(summary);
                    }
                    // A cluster that is held up may say by which task.
                    SuretyException failure = Failures.explain(thrown);
                    throw failure.code().retryable() ? request.caller().told(failure) : failure;
                });
    }

    private CompletableFuture<Summary> inTurn(Body body, StreamRoute route, Supplier<CompletableFuture<Summary>> save) {
        Supplier<CompletableFuture<Summary>> parse =
                () -> CompletableFuture.completedFuture(save).thenComposeAsync(Supplier::get, parsers.of(body));
        return body.isLarge()
                ? largeBodies.inTurn(route.id(), route.schema().latenessMs(), body.likelyTextBytes(), parse)
                : parse.get();
    }

    private CompletableFuture<Summary> save(
            Caller caller,
            Body body,
            TextReader.Format format,
            TextOptions options,
            Merger.Target target,
            Arrival arrival,
            @Nullable TicketClocks ticket) {
        StreamRoute route = target.route();
        try (InputStream in = body.open()) {
            Text text = new Text(format, body::open, body.bytes(), options, false);
            TextReader reader = new TextSeries(route.schema(), List.of(text), () -> wallClockMs(route, arrival))
                    .open(0, in)
                    .mapped(caller::confine);
            int chunkRows = Frame.maxRows(route.schema());
            Chunk first = reader.read(chunkRows);
            // A batch has one date, so a request with a ticket shares none.
            if (ticket != null || first.rows() >= Math.min(MERGED_ROWS, chunkRows)) {
                return new Upload(first, reader, route, body.lease(), arrival, ticket).save(gateway, parsers.of(body));
            }
            if (arrival.heldUp() && arrival.anyRowWasAhead(route.id(), first.readings())) {
                throw Arrival.sendAgain();
            }
            body.lease().take(Merger.bytesHeldBy(first));
            return crowds.together(route.id(), first.rows(), () -> merger.save(target, first, true, arrival))
                    .thenApply(verdicts -> Summary.of(verdicts, Summary.MAX_REJECTIONS));
        } catch (IOException e) {
            throw Body.unreadable(e);
        }
    }

    private static OptionalLong wallClockMs(StreamRoute route, Arrival arrival) {
        long clockMs = arrival.streams().clockMs(route.id());
        return clockMs == StreamsView.UNKNOWN_CLOCK || arrival.streams().hasManualClock(route.id())
                ? OptionalLong.empty()
                : OptionalLong.of(clockMs);
    }

    private static TextReader.Format format(Request request) {
        String type = Objects.requireNonNullElse(HttpUtil.getMimeType(request.head()), "absent")
                .toString();
        return switch (type.strip().toLowerCase(Locale.ROOT)) {
            case "text/csv", "text/tab-separated-values" -> TextReader.Format.CSV;
            case "application/x-ndjson", "application/ndjson", "application/jsonl", "application/json" ->
                TextReader.Format.NDJSON;
            default ->
                throw new SuretyException(
                        ErrorCode.UNSUPPORTED_MEDIA_TYPE,
                        "Content-Type must be text/csv or application/x-ndjson, but is " + type);
        };
    }

    private static TextOptions options(Request request) {
        Parameters parameters = request.parameters();
        String encoding = parameters.text("encoding");
        String zone = parameters.text("time_zone");
        try {
            return new TextOptions(
                    encoding == null
                            ? HttpUtil.getCharset(request.head(), StandardCharsets.UTF_8)
                            : Charset.forName(encoding),
                    parameters.list("columns"),
                    TextOptions.separator(parameters.text("separator")),
                    Objects.requireNonNullElse(parameters.number("skip", 0, Integer.MAX_VALUE), 0L)
                            .intValue(),
                    TextOptions.DecimalMark.of(parameters.flag("decimal_point"), parameters.flag("decimal_comma")),
                    parameters.text("time_format"),
                    zone == null ? null : ZoneId.of(zone),
                    TextOptions.RepeatedHour.named(parameters.text("repeated_hour")),
                    constants(parameters.list("set")),
                    parameters.flag("auto_sequence"),
                    false,
                    TextOptions.DoubtfulHour.named(parameters.text("doubtful_hour")),
                    TextOptions.Quotes.named(parameters.text("quotes")));
        } catch (DateTimeException e) {
            throw Parameters.bad("time_zone: " + e.getMessage());
        } catch (IllegalArgumentException e) {
            throw Parameters.bad("unknown encoding '" + encoding + "'");
        }
    }

    private static Map<String, String> constants(List<String> assignments) {
        Map<String, String> constants = new LinkedHashMap<>();
        for (String assignment : assignments) {
            String[] nameAndValue = assignment.split("=", 2);
            if (nameAndValue.length != 2 || constants.put(nameAndValue[0], nameAndValue[1]) != null) {
                throw Parameters.bad("set must be COLUMN=VALUE, once for each column, not '" + assignment + "'");
            }
        }
        return constants;
    }
}
