package io.surety.cli;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.surety.query.Json;
import io.surety.text.FormulaGuard;
import java.io.StringWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/** Turns one task's JSON lines into text. No format shows a row without the quality of its result. */
final class ResultPrinter {
    enum Format {
        TABLE,
        CSV,
        JSON
    }

    private static final ObjectReader EXACT =
            Json.MAPPER.reader().with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    private static final List<String> QUALITY_FIELDS = List.of("level", "rank_error", "coverage", "doubts", "gap");

    private final Format format;
    private final int rowsShown;
    private boolean csvHeaderWritten;

    ResultPrinter(Format format, int rowsShown) {
        if (rowsShown < 0) {
            throw new IllegalArgumentException("--show cannot be negative");
        }
        this.format = format;
        this.rowsShown = rowsShown;
    }

    String render(String json) {
        return switch (format) {
            case JSON -> json + "\n";
            case CSV -> csv(EXACT.readTree(json));
            case TABLE -> table(EXACT.readTree(json));
        };
    }

    /** For a subscription to changes, in which any line may be whole. */
    String renderChanges(String json, boolean whole) {
        if (format == Format.JSON) {
            return render(json.substring(0, json.lastIndexOf('}')) + ",\"whole\":" + whole + "}");
        }
        return render(json) + (whole ? "  whole: replaces all earlier rows\n" : "");
    }

    private String csv(JsonNode result) {
        List<List<String>> lines = new ArrayList<>();
        if (!csvHeaderWritten) {
            lines.add(join(List.of("window_end"), cells(result.path("columns")), QUALITY_FIELDS));
            csvHeaderWritten = true;
        }
        List<String> windowEnd = List.of(text(result.path("window_end")));
        List<String> quality = QUALITY_FIELDS.stream()
                .map(field -> labelText(field, result.path("quality").path(field)))
                .toList();
        result.path("rows").forEach(row -> lines.add(join(windowEnd, cells(row), quality)));
        StringWriter text = new StringWriter();
        CsvWriter csv = CsvWriter.builder()
                .lineDelimiter(LineDelimiter.LF)
                .quoteStrategy(FormulaGuard.QUOTES)
                .bufferSize(0)
                .build(text);
        lines.forEach(csv::writeRecord);
        return text.toString();
    }

    private String table(JsonNode result) {
        StringBuilder text = new StringBuilder(heading(result)).append('\n');
        JsonNode rows = result.path("rows");
        if (!rows.isEmpty() && rowsShown > 0) {
            Table table = new Table(texts(result.path("columns")).toArray(String[]::new));
            rows.valueStream()
                    .limit(rowsShown)
                    .forEach(row -> table.add(texts(row).toArray()));
            text.append(table.toString().indent(2));
            if (rows.size() > rowsShown) {
                text.append("  and ").append(rows.size() - rowsShown).append(" more rows\n");
            }
        }
        if (!result.path("removed").isEmpty()) {
            int withheld = result.path("withheld").size();
            text.append("  ").append(result.path("removed").size()).append(" rows removed");
            text.append(withheld == 0 ? "\n" : ", of which " + withheld + " are only withheld\n");
        }
        return text.toString();
    }

    private static String heading(JsonNode result) {
        long windowEnd = result.path("window_end").asLong();
        List<String> parts = new ArrayList<>(List.of(windowEnd + " (" + Instant.ofEpochSecond(windowEnd) + ")"));
        JsonNode quality = result.path("quality");
        parts.add(text(quality.path("level")));
        if (!parts.getLast().equals("exact")) {
            parts.add("rank_error=" + text(quality.path("rank_error")));
            parts.add("coverage=" + text(quality.path("coverage")));
        }
        Stream.of("degraded", "delayed")
                .filter(flag -> quality.path(flag).asBoolean(false))
                .forEach(parts::add);
        if (quality.hasNonNull("cause")) {
            parts.add("(" + text(quality.path("cause")) + ")");
        }
        Stream.of("gap", "doubts")
                .filter(quality::has)
                .forEach(field -> parts.add(field + "=" + labelText(field, quality.path(field))));
        if (result.has("slide_readings")) {
            parts.add("slide_readings=" + text(result.path("slide_readings")));
        }
        result.path("globals")
                .forEachEntry((name, value) -> parts.add(name + "=" + (value.isNull() ? "null" : text(value))));
        return String.join("  ", parts);
    }

    private static List<String> join(List<String> first, List<String> second, List<String> third) {
        return Stream.of(first, second, third).flatMap(List::stream).toList();
    }

    private static String labelText(String field, JsonNode value) {
        return switch (field) {
            case "gap" -> String.join("..", texts(value));
            case "doubts" -> value.valueStream().map(ResultPrinter::doubtText).collect(Collectors.joining("; "));
            default -> text(value);
        };
    }

    private static String doubtText(JsonNode doubt) {
        return text(doubt.path("cause")) + (doubt.has("source") ? " " + text(doubt.path("source")) : "") + " "
                + text(doubt.path("from")) + ".." + text(doubt.path("to"));
    }

    private static List<String> cells(JsonNode array) {
        return array.valueStream()
                .map(value -> value.isString() ? FormulaGuard.put(text(value)) : text(value))
                .toList();
    }

    private static List<String> texts(JsonNode array) {
        return array.valueStream().map(ResultPrinter::text).toList();
    }

    private static String text(JsonNode value) {
        return value.isBigDecimal() ? value.decimalValue().toPlainString() : value.isNull() ? "" : value.asString("");
    }
}
