package io.surety.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.text.Chunk;
import io.surety.text.Messages;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.function.Uncheck;

/** CSV and NDJSON, and the numbers and times in them. */
final class TextTarget {
    static final String CSV =
            "\uFEFFts,Service,id,note,millis\r\n1800000004.5,\"a, \"\"b\"\"\",1,,15e-1\r\n\r\n2027-01-15T09:00:05+01:00,é,2,x,-7\n";
    static final String NDJSON = """
            {"ts": 1800000004, "service": "a\\u00e9\\n", "id": "1", "millis": 1.5e2, "bytes": -3, "more": {"x": [1, null]}}

            {"ts": "2027-01-15 09:00:05", "SERVICE": "b", "id": 2, "bytes": null, "millis": NaN}
            """;

    private static final String AUTUMN = """
            title
            31/10/2027 01:50:00;1.500;"a
            note"
            31/10/2027 02:30:00 to 31/10/2027 02:10:00;2;
            31/10/2027 02:10:00;3;
            31/10/2027 02:50:00;4;
            31/10/2027 03:30:00;5;
            """;
    private static final TextOptions SPREADSHEET = new TextOptions(
            ISO_8859_1,
            List.of("ts", "millis", "_"),
            ';',
            1,
            TextOptions.DecimalMark.COMMA,
            "dd/MM/yyyy HH:mm:ss",
            ZoneId.of("Europe/Berlin"),
            TextOptions.RepeatedHour.OLDEST_FIRST,
            Map.of("service", "a"),
            true,
            true);
    private static final BigDecimal LOAD_LIMIT = BigDecimal.valueOf(1_000_000);

    private TextTarget() {}

    static Target rows() {
        return new Decoders(SuretyException.class)
                .add(Decoders.utf8(CSV), text -> compare(TextReader.Format.CSV, text))
                .add(Decoders.utf8(NDJSON), text -> compare(TextReader.Format.NDJSON, text))
                .add(
                        Decoders.utf8(Events.HOMES_CSV.formatted(1)),
                        text -> read(TextReader.Format.CSV, text, Events.HOMES, TextOptions.DEFAULTS))
                .add(
                        Decoders.utf8("title\n15/01/2027 09:00:05;1,5;x\n31/10/2027 02:30:00;\"2\";\n", AUTUMN),
                        text -> read(TextReader.Format.CSV, text, Specimen.REQUESTS, SPREADSHEET));
    }

    /** What is accepted must have the value that the JDK gives it. */
    static Target fields() {
        return new Decoders(SuretyException.class)
                .add(
                        Decoders.utf8("41.5", "-0.0005", "+15e-1", "999999.9994", ".5E3", "000000000000000000001"),
                        TextTarget::number)
                .add(
                        Decoders.utf8(
                                "1800000004.25",
                                "18e8",
                                "2027-01-15T08:00:01.25+01:00",
                                "2028-02-29T23:59:59.999999Z",
                                "20270115T080001Z"),
                        TextTarget::time);
    }

    private static void number(byte[] field) {
        String text = new String(field, UTF_8);
        ReadingBatch batch = oneRow("0", text);
        if (batch.size() == 1) {
            BigDecimal read = BigDecimal.valueOf(batch.longs(3)[0], 3);
            assertThat(read.abs()).isLessThan(LOAD_LIMIT);
            plain(text).ifPresent(value -> assertThat(read).isEqualTo(value.setScale(3, RoundingMode.HALF_UP)));
        } else {
            plain(text)
                    .ifPresent(value -> assertThat(
                                    value.setScale(3, RoundingMode.HALF_UP).abs())
                            .isGreaterThanOrEqualTo(LOAD_LIMIT));
        }
    }

    private static void time(byte[] field) {
        String text = new String(field, UTF_8);
        ReadingBatch batch = oneRow(text, "0");
        if (batch.size() == 1) {
            long readMs = batch.longs(0)[0];
            plain(text)
                    .ifPresent(seconds -> assertThat(readMs)
                            .isEqualTo(seconds.movePointRight(3)
                                    .setScale(0, RoundingMode.FLOOR)
                                    .longValueExact()));
            try {
                assertThat(readMs)
                        .isEqualTo(OffsetDateTime.parse(text).toInstant().toEpochMilli());
            } catch (DateTimeParseException _) {
                // A number, or a form that only Surety reads.
            }
        }
    }

    /** Leaves out the exponents that would take BigDecimal too long. */
    private static Optional<BigDecimal> plain(String text) {
        return Optional.of(text)
                .filter(each -> each.matches("[-+]?(\\d{1,30}(\\.\\d{0,30})?|\\.\\d{1,30})([eE][-+]?\\d{1,2})?"))
                .map(BigDecimal::new);
    }

    private static ReadingBatch oneRow(String time, String load) {
        String row = "ts,home,plug,load\n\"%s\",1,1,\"%s\"\n".formatted(time.replace('"', '?'), load.replace('"', '?'));
        return read(TextReader.Format.CSV, row.getBytes(UTF_8), Specimen.READINGS, TextOptions.DEFAULTS)
                .readings();
    }

    /** A message and a stream are read alike, unless a byte-order mark names another encoding. */
    private static void compare(TextReader.Format format, byte[] text) {
        Chunk streamed = read(format, text, Specimen.REQUESTS, TextOptions.DEFAULTS);
        if (Arrays.equals(text, new String(text, UTF_8).getBytes(UTF_8))) {
            Chunk whole = Uncheck.get(() -> new Messages(Specimen.REQUESTS).read(format, text, ReadingBatch.MAX_ROWS));
            assertThat(whole.readings().encode()).isEqualTo(streamed.readings().encode());
            assertThat(whole.invalid()).isEqualTo(streamed.invalid());
        }
    }

    /** Whatever is read, a partition must be able to decode, or it would refuse other senders' rows with it. */
    static Chunk read(TextReader.Format format, byte[] text, StreamSchema schema, TextOptions options) {
        Chunk chunk =
                Uncheck.get(() -> TextReader.open(format, text, schema, options).read(ReadingBatch.MAX_ROWS));
        assertThat(ReadingBatch.decode(schema, chunk.readings().encode()).size()
                        + chunk.invalid().size())
                .isEqualTo(chunk.rows());
        return chunk;
    }
}
