package io.surety.cli;

import io.surety.cli.ingest.Source;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how a file of readings is laid out. */
final class FileLayout {
    @Option(
            names = "--format",
            paramLabel = "NAME",
            description = "csv or ndjson. Default: csv, unless the file's name ends in .ndjson, .jsonl or .json.")
    TextReader.@Nullable Format format;

    @Option(
            names = "--columns",
            paramLabel = "NAME",
            split = ",",
            description =
                    "The fields of a file with no header. Those that the stream lacks are ignored. Name the time twice if it has two fields.")
    List<String> columns = List.of();

    @Option(
            names = "--separator",
            paramLabel = "CHAR",
            description =
                    "One character, or tab, semicolon or space (any number of spaces). Default: told from the header.")
    @Nullable
    String separator;

    @Option(names = "--skip", paramLabel = "N", description = "Lines to pass over at the top, such as a title.")
    int skipLines;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Of a CSV with no byte-order mark. Default: UTF-8.")
    Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--decimal-comma", description = "Numbers are written as 1,5.")
    boolean decimalComma;

    @Option(names = "--decimal-point", description = "Numbers are written as 1.5, so 1.500 is no thousand.")
    boolean decimalPoint;

    @Option(
            names = "--time-format",
            paramLabel = "PATTERN",
            description = "Such as 'dd/MM/yyyy HH:mm:ss'. Default: ISO 8601, or epoch numbers.")
    @Nullable
    String timeFormat;

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description = "Of times with no offset, such as Europe/Berlin. Default: the stream's.")
    @Nullable
    ZoneId timeZone;

    @Option(
            names = "--repeated-hour",
            paramLabel = "ORDER",
            description =
                    "oldest-first or newest-first: the order of each key's rows, which places local times that occur twice. Or refuse.")
    @Nullable
    String repeatedHour;

    @Option(
            names = "--doubtful-hour",
            paramLabel = "HOUR",
            description = "first or second: where such times belong if the order does not show it. Or refuse.")
    @Nullable
    String doubtfulHour;

    @Option(
            names = "--quotes",
            paramLabel = "KIND",
            description = "text or rows: what lines inside quotes are, if they could be read as readings.")
    @Nullable
    String quotes;

    @Option(names = "--set", paramLabel = "COLUMN=VALUE", description = "A constant for a column that the file lacks.")
    Map<String, String> constants = new LinkedHashMap<>();

    @Option(
            names = "--from-name",
            paramLabel = "PATTERN",
            description =
                    "Columns that each file's path gives, as in 'house_{home}/{plug}.csv'. A * stands for any text.")
    @Nullable
    String namePattern;

    @Option(names = "--auto-sequence", description = "Fill the stream's sequence column with the line number.")
    boolean autoSequence;

    TextOptions toOptions(Source source, boolean keepText) {
        if (skipLines < 0) {
            throw new IllegalArgumentException("--skip must not be negative");
        }
        Map<String, String> filled = new LinkedHashMap<>(constants);
        if (namePattern != null) {
            filled.putAll(source.columnsInPath(namePattern));
        }
        return new TextOptions(
                encoding,
                columns,
                TextOptions.separator(separator),
                skipLines,
                TextOptions.DecimalMark.of(decimalPoint, decimalComma),
                timeFormat,
                timeZone,
                TextOptions.RepeatedHour.named(repeatedHour),
                filled,
                autoSequence,
                keepText,
                TextOptions.DoubtfulHour.named(doubtfulHour),
                TextOptions.Quotes.named(quotes),
                true);
    }
}
