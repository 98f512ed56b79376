package io.surety.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A text reads the same as one whose first row has a space after it, which leaves all its lines to the parser. */
class NumberLinesTest {
    private static final List<String> ODD_FIELDS = List.of(
            "",
            "-",
            ".",
            "-.",
            "1.",
            ".5",
            "-0",
            "1.234",
            "1,234",
            "1,5",
            "1.2.3",
            "1e3",
            "+4",
            " 4",
            "4-",
            "x",
            "12:34",
            "\"7\"",
            "\"1,5\"",
            "\"",
            "\\N",
            "/123",
            "123:",
            "١٢٣٤",
            "9223372036854775807",
            "9223372036854775808",
            "-9223372036854775808",
            "18446744073709551617",
            "999999.9995",
            "2027-01-15T08:00:00Z",
            "0".repeat(5000));

    private final Random random = new Random(1);

    @Test
    void linesOfNumbersReadAsTheParserWouldReadThem() throws IOException {
        for (int draw = 0; draw < 1500; draw++) {
            StreamSchema schema = new StreamSchema(
                            List.of(
                                    new Column("ts", ColumnType.TIMESTAMP),
                                    new Column("k", pick(List.of(ColumnType.BIGINT, ColumnType.VARCHAR))),
                                    new Column("v", ColumnType.decimal(9, 3))),
                            0,
                            List.of(1),
                            -1,
                            pick(List.of(1_000L, 1_000_000L, 1_000_000_000L)),
                            null,
                            0,
                            0,
                            0)
                    .withNullable(List.of(new Column("w", ColumnType.BIGINT)));
            String separator = pick(List.of(",", ";", "\t"));
            String lineEnd = pick(List.of("\n", "\n", "\r\n", "\r"));
            int oddOneIn = 4 << random.nextInt(12);
            String first =
                    String.join(separator, "ts", "k", "v", "w") + lineEnd + String.join(separator, "1", "2", "3", "4");
            String rest = Stream.generate(() -> lineEnd + lineOf(separator, oddOneIn))
                            .limit(random.nextInt(1 << random.nextInt(11)))
                            .collect(Collectors.joining())
                    + pick(List.of("", lineEnd, "\r", lineEnd + lineEnd));
            int chunkRows = 1 + random.nextInt(300);

            assertThat(read(first + rest, schema, chunkRows))
                    .as("%.300s", rest)
                    .isEqualTo(read(first + " " + rest, schema, chunkRows));
        }
    }

    private String lineOf(String separator, int oddOneIn) {
        return IntStream.range(0, random.nextInt(oddOneIn) == 0 ? random.nextInt(6) : 4)
                .mapToObj(field -> random.nextInt(oddOneIn) == 0 ? pick(ODD_FIELDS) : number(field % 2 == 0))
                .collect(Collectors.joining(separator));
    }

    private String number(boolean mostlyDecimal) {
        String whole = (random.nextInt(8) == 0 ? "-" : "") + digits(1 + random.nextInt(random.nextBoolean() ? 6 : 21));
        return (random.nextInt(10) > 0) == mostlyDecimal ? whole + "." + digits(1 + random.nextInt(5)) : whole;
    }

    private String digits(int count) {
        return random.ints(count, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining());
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<Object> read(String text, StreamSchema schema, int chunkRows) throws IOException {
        List<Object> seen = new ArrayList<>();
        try {
            TextReader reader =
                    TextReader.open(TextReader.Format.CSV, text.getBytes(UTF_8), schema, TextOptions.DEFAULTS);
            for (Chunk chunk = reader.read(chunkRows); chunk.rows() > 0; chunk = reader.read(chunkRows)) {
                seen.add(chunk.invalid());
                for (int row = 0; row < chunk.rows(); row++) {
                    seen.add(chunk.lineOfRow()[row]);
                }
                for (int row = 0; row < chunk.readings().size(); row++) {
                    seen.add(chunk.readings().valuesOf(row, IntStream.range(0, 4)));
                }
            }
        } catch (SuretyException refusal) {
            seen.add(refusal.detail());
        }
        return seen;
    }
}
