package io.surety.server.http;

import io.netty.handler.codec.http.HttpUtil;
import io.surety.cluster.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.server.text.TextOptions;
import io.surety.server.text.TextReader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Takes readings as text, and answers with their verdicts. */
record ReadingsCall(Gateway gateway, Executor parsers) {
    static final List<String> PARAMETERS = List.of(
            "columns",
            "separator",
            "skip",
            "encoding",
            "decimal_comma",
            "time_format",
            "time_zone",
            "set",
            "auto_sequence");

    private static final int MAX_DETAILS = 10_000;

    record Summary(int saved, int duplicate, int refused, List<Rejection> rejections) {}

    record Rejection(int first, int last, String reason, String detail) {}

    CompletableFuture<Reply> post(Request request) {
        TextReader.Format format = format(request);
        TextOptions options = options(request);
        return gateway.route(request.name())
                .thenComposeAsync(
                        route -> parse(request.body(), format, options, route).save(gateway, parsers), parsers)
                .thenApply(verdicts -> Reply.ok(summarize(verdicts)));
    }

    private static Upload parse(Body body, TextReader.Format format, TextOptions options, StreamRoute route) {
        try (InputStream in = body.open()) {
            return new Upload(TextReader.open(format, in, route.schema(), options), route, body.lease());
        } catch (IOException e) {
            throw Body.unreadable(e);
        }
    }

    private static Summary summarize(Verdicts verdicts) {
        List<Rejection> rejections = new ArrayList<>();
        for (Verdicts.Run run : verdicts.runs()) {
            if (run.verdict().refused()) {
                rejections.add(new Rejection(
                        run.first() + 1,
                        run.last() + 1,
                        run.verdict().wireName(),
                        rejections.size() < MAX_DETAILS ? run.detail() : ""));
            }
        }
        return new Summary(
                verdicts.count(Verdict.SAVED), verdicts.count(Verdict.DUPLICATE), verdicts.refused(), rejections);
    }

    private static TextReader.Format format(Request request) {
        String type = Objects.requireNonNullElse(HttpUtil.getMimeType(request.head()), "absent")
                .toString();
        return switch (type.strip().toLowerCase(Locale.ROOT)) {
            case "text/csv" -> TextReader.Format.CSV;
            case "application/x-ndjson", "application/ndjson", "application/jsonl" -> TextReader.Format.NDJSON;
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
                    TextOptions.separator(Objects.requireNonNullElse(parameters.text("separator"), ",")),
                    Objects.requireNonNullElse(parameters.number("skip", 0, Integer.MAX_VALUE), 0L)
                            .intValue(),
                    parameters.flag("decimal_comma"),
                    parameters.text("time_format"),
                    zone == null ? null : ZoneId.of(zone),
                    constants(parameters.list("set")),
                    parameters.flag("auto_sequence"),
                    false);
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
