package io.surety.server.webhook;

import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * One result's JSON, where it lies among a subscription's bytes.
 *
 * @param standing what of its label and globals a receiver is told of even if no row changes
 * @param namesRows whether it has a row, or a removed key
 */
record ResultLine(byte[] bytes, int start, int end, long windowEnd, String standing, boolean namesRows) {
    static final String FAILED = "failed";

    /** Whether replicas computed it differently, so that a receiver may have had other rows for it. */
    boolean differed() {
        return standing.contains("{\"cause\":\"differed\"");
    }

    static List<ResultLine> allIn(byte[] lines) {
        List<ResultLine> all = new ArrayList<>();
        for (int start = 0, end = 0; end < lines.length; end++) {
            if (lines[end] == '\n') {
                all.add(read(lines, start, end));
                start = end + 1;
            }
        }
        return all;
    }

    static ResultLine ofFailure(String task, long windowEnd, SuretyException failure) {
        byte[] json = Json.MAPPER.writeValueAsBytes(
                new Failure(task, windowEnd, failure.code().wireName(), failure.detail()));
        return new ResultLine(json, 0, json.length, windowEnd, FAILED, false);
    }

    private record Failure(String task, long windowEnd, String error, String detail) {}

    private static ResultLine read(byte[] lines, int start, int end) {
        long windowEnd = 0;
        StringBuilder standing = new StringBuilder();
        boolean namesRows = false;
        try (JsonParser parser = Json.MAPPER.createParser(lines, start, end - start)) {
            parser.nextToken();
            while (!namesRows && parser.nextValue() != JsonToken.END_OBJECT) {
                switch (parser.currentName()) {
                    case "window_end" -> windowEnd = parser.getLongValue();
                    case "quality" -> {
                        JsonNode label = parser.readValueAsTree();
                        standing.append(label.path("level"))
                                .append(label.path("complete"))
                                .append(label.path("gap"))
                                .append(label.path("doubts"));
                    }
                    case "globals" -> {
                        // As text, since a parser would round long decimals.
                        while (parser.nextValue() != JsonToken.END_OBJECT) {
                            standing.append(parser.currentToken())
                                    .append(parser.getStringLength())
                                    .append(' ')
                                    .append(parser.getString());
                        }
                    }
                    case "rows", "removed" -> namesRows = parser.nextToken() != JsonToken.END_ARRAY;
                    default -> parser.skipChildren();
                }
            }
        }
        return new ResultLine(lines, start, end, windowEnd, standing.toString(), namesRows);
    }
}
