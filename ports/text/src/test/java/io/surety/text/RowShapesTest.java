package io.surety.text;

import static io.surety.text.TextReader.Format.CSV;
import static io.surety.text.TextReader.Format.NDJSON;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row gets a verdict, and none is saved as another reading than was meant. */
class RowShapesTest {
    private static final String STREAM =
            "streams: {s: {columns: {ts: TIMESTAMP, id: BIGINT, load: 'DECIMAL(9,3)'%s}, time: ts, key: [id], lateness: 5s%s}}";

    private String manifest = STREAM.formatted("", "");
    private List<String> columns = List.of();
    private Map<String, String> constants = Map.of();
    private boolean autoSequence;

    @Test
    void rowsOnOneLineGetSequencesOfTheirOwn() throws IOException {
        manifest = STREAM.formatted(", n: BIGINT", ", sequence: n");
        autoSequence = true;
        String row = "{'ts':1,'id':1,'load':1}";
        assertThat(read(NDJSON, "[R,R,R]\n[R]".replace("R", row)))
                .containsExactly("1000 1", "1000 2", "1000 3", "1000 4");
        assertThat(read(NDJSON, "R\n\nR\n".replace("R", row))).containsExactly("1000 1", "1000 3");
    }

    @Test
    void indentedObjectsMayTouch() throws IOException {
        String row = "{\n 'ts':1,\n 'load':%s,\n 'id':1\n}";
        assertThat(read(NDJSON, row.repeat(4).formatted(1, "oops", 3, 4)))
                .containsExactly("1000", "invalid", "3000", "4000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'ts':1,", "{'ts"})
    void aCutLineHidesNoneThatAreIndentedFurther(String cut) throws IOException {
        assertThat(read(NDJSON, cut + "\n {'ts':1,'id':1,'load':1}".repeat(3)))
                .containsExactly("invalid", "1000", "1000", "1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'ts':", "{'ts'", "{'ts':1,'more':{'a': "})
    void norDoesOneThatWasCutAfterAName(String cut) throws IOException {
        aCutLineHidesNoneThatAreIndentedFurther(cut);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void norDoManyWhereverTheBufferEnds(String end) throws IOException {
        StringBuilder text = new StringBuilder();
        List<String> expected = new ArrayList<>();
        for (int cut = 1; cut < 200; cut++) {
            String row = " {'ts':1,'id':1,'note':'" + "n".repeat(cut * 97) + "','load':%s}" + end;
            text.append("{'ts':" + end + row.formatted(cut % 5 == 0 ? "oops" : cut) + row.formatted(-cut));
            expected.addAll(List.of("invalid", cut % 5 == 0 ? "invalid" : cut + "000", -cut + "000"));
        }
        assertThat(read(NDJSON, text.toString())).isEqualTo(expected);
    }

    @Test
    void norOneAboveRowsWithBlankLinesBetween() throws IOException {
        assertThat(read(NDJSON, "{'ts':\n" + " {'ts':1,'id':1,'load':1}\n\n".repeat(3)))
                .containsExactly("invalid", "1000", "1000", "1000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n\n", "\r\n \t\r\n\r\n", "\r\r"})
    void norDoManyWithBlankLinesAfterEachLine(String end) throws IOException {
        norDoManyWhereverTheBufferEnds(end);
        assertThat(read(NDJSON, String.join(end, "{'ts':1,'id':1,'load':2,'was':", " {'ts':1,'id':1,'load':1}", "}")))
                .containsExactly("2000");
    }

    @Test
    void aNestedObjectIsNoRowThoughTheTextIsCutAfterIt() throws IOException {
        String cut = "{'ts':1,'id':1,'load':2,'previous':\n {'ts':1,'id':1,'load':1}\n";
        assertThat(read(NDJSON, cut + "{'ts':1,'id':1,'load':3}\n" + cut))
                .containsExactly("invalid", "3000", "invalid");
    }

    @Test
    void anObjectOnTheLineAfterItsNameIsNoRow() throws IOException {
        assertThat(read(NDJSON, "{'ts':1,'id':1,'load':2,'previous':\n {'ts':1,'id':1,'load':1}\n}"))
                .containsExactly("2000");
    }

    @Test
    void quotedDecimalCommasPutPointsInDoubt() throws IOException {
        String text = "ts,id,load\n1,1,1.500\n1,2,'%s'\n1,3,%s\n";
        assertThat(read(CSV, text.formatted("700,5", "800"))).containsExactly("doubt", "doubt", "800000");
        assertThat(read(CSV, text.formatted("1.234,5", "800"))).containsExactly("doubt", "invalid", "800000");
        assertThat(read(CSV, text.formatted("700,5", "2.5"))).containsExactly("1500", "invalid", "2500");
        assertThat(read(CSV, text.formatted("7", "800"))).containsExactly("1500", "7000", "800000");
    }

    @Test
    void anEmptyFieldTooManyIsAllowedOnlyIfAllRowsHaveIt() throws IOException {
        assertThat(read(CSV, "ts,id,load,note\n1,1,41,5,\n1,2,3,\n")).containsExactly("invalid", "3000");
        assertThat(read(CSV, "ts,id,load,\n1,1,41,5,\n1,2,3,\n")).containsExactly("invalid", "3000");
        manifest = STREAM.formatted(", volts: BIGINT NULL", "");
        assertThat(read(CSV, "ts,id,load,volts\n1,1,41,5,\n1,2,3,\n")).containsExactly("invalid", "3000 null");
        assertThat(read(CSV, "ts,id,load,volts\n1,1,41,5,\n1,2,3,,\n")).containsExactly("41000 5", "3000 null");
    }

    @Test
    void aSenderWithNoHeaderMayBeOlderThanAColumn() throws IOException {
        manifest = STREAM.formatted(", volts: BIGINT NULL", "");
        columns = List.of("ts", "id", "load", "volts");
        assertThat(read(CSV, "1,1,41.5\n1,2,3,230\n1,3\n")).containsExactly("41500 null", "3000 230", "invalid");
        assertThat(read(CSV, "1;1;41.5\n")).containsExactly("41500 null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1;Main St, 5;41,5;230", "1;5, Main St, Leeds;41.5;230", "1,a;b;c,41.5,230"})
    void butASeparatorThatGivesEveryFieldComesFirst(String row) throws IOException {
        manifest = STREAM.formatted(", volts: BIGINT NULL", "").replace("id: BIGINT", "id: VARCHAR");
        columns = List.of("ts", "id", "load", "volts");
        assertThat(read(CSV, row + "\n")).containsExactly("41500 230");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1,a|b|c|d,41.5", "1;a|b|c|d;41.5", "1|a,b,c,d|41.5", "1|a;b;c;d|41,5", "1,a;b;c;d,41.5"})
    void butNotOneThatLiesInAnOlderSendersText(String row) throws IOException {
        manifest = STREAM.formatted(", volts: BIGINT NULL", "").replace("id: BIGINT", "id: VARCHAR");
        columns = List.of("ts", "id", "load", "volts");
        assertThat(read(CSV, row + "\n")).containsExactly("41500 null");
    }

    /** It is the plug a|1|2 with 5 W, or the plug a with 1 W at 2.5 V. */
    @Test
    void anOlderSendersRowThatAlsoReadsAsANewerOnesIsRefused() {
        manifest = STREAM.formatted(", volts: 'DECIMAL(9,3) NULL'", "").replace("id: BIGINT", "id: VARCHAR");
        columns = List.of("id", "load", "volts");
        constants = Map.of("ts", "1");
        assertThatThrownBy(() -> read(CSV, "a|1|2,5\n")).hasMessageContainingAll(Chunk.TWO_WAYS, "option separator");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-15T09:00:00Z",
                "2027-01-15",
                "15.01.2027 09:00",
                "1800003600",
                "1800003600000",
                "46402.375",
                "Jan 15",
                ""
            })
    void aTablesRowIsNotStampedBesideWhatMayBeItsTime(String time) throws IOException {
        manifest = manifest.replace("streams", "tables");
        String text = "valid_from,id,load\n" + time + ",1,2\n";
        assertThat(read(CSV, text)).containsExactly("doubt");
        assertThat(read(NDJSON, "{'from':'" + time + "','id':1,'load':2}")).containsExactly("doubt");
        assertThat(read(NDJSON, "{'meta':{'at':['" + time + "']},'id':1,'load':2}"))
                .containsExactly("doubt");
        assertThat(read(CSV, ",id,load\n" + time + ",1,2\n")).containsExactly("doubt");
        assertThat(read(CSV, "id,load,\n1,2,\n1,2,46402\n")).containsExactly("2000", "doubt");
        constants = Map.of("ts", "now");
        assertThat(read(CSV, text)).containsExactly("2000");
        assertThat(read(CSV, "note,zip,id,load\nnew,80331,1,2\n")).containsExactly("2000");
    }

    @ParameterizedTest
    @CsvSource({
        "00:30:01, 10s, 00:30:00",
        "01:30:01, 10s, 01:30:00",
        "00:40:00, 10s, 00:30:00",
        "01:20:00, 10s, 01:30:00",
        "00:30:01, 1h,"
    })
    void aDevicesLocalTimeIsReadWhileTheHourRepeats(String clock, String ahead, String meant) throws IOException {
        var stream = ManifestCompiler.compile(
                        STREAM.formatted("", ", time_zone: Europe/Berlin, ahead: " + ahead),
                        new Manifest(List.of(), List.of()))
                .streams()
                .getFirst();
        byte[] message = "ts,id,load\n2027-10-31T02:30:00,1,1\n".getBytes(UTF_8);
        Chunk chunk = new MessageReader(stream, () -> onThatNightMs(clock))
                .read(List.of(), CSV, new String[0], message, 9)
                .chunk();
        if (meant == null) {
            assertThat(chunk.invalid()).singleElement().asString().contains("give its offset");
        } else {
            assertThat(chunk.readings().latestMs()).isEqualTo(onThatNightMs(meant));
        }
    }

    private static long onThatNightMs(String utcTime) {
        return Instant.parse("2027-10-31T" + utcTime + "Z").toEpochMilli();
    }

    /** Each row's values after its key. The text has ' for each ". */
    private List<String> read(TextReader.Format format, String lines) throws IOException {
        StreamSchema schema = ManifestCompiler.compile(manifest, new Manifest(List.of(), List.of()))
                .streams()
                .getFirst()
                .schema();
        TextOptions options = new TextOptions(
                UTF_8,
                columns,
                null,
                0,
                TextOptions.DecimalMark.UNSTATED,
                null,
                null,
                null,
                constants,
                autoSequence,
                false);
        Text text = Text.inMemory(format, lines.replace('\'', '"').getBytes(UTF_8), options);
        TextSeries series = new TextSeries(schema, List.of(text), OptionalLong::empty);
        if (schema.ofTable()) {
            series.takeUndated();
        }
        Chunk chunk = series.open(0, text.content().open()).read(1000);
        String[] shown = new String[chunk.rows()];
        chunk.invalid()
                .forEach(run -> shown[run.first()] = run.detail().contains(Chunk.TWO_WAYS) ? "doubt" : "invalid");
        ReadingBatch rows = chunk.readings();
        IntStream.range(0, rows.size())
                .forEach(row -> shown[chunk.rowOfReading()[row]] = IntStream.range(
                                2, schema.columns().size())
                        .mapToObj(column -> rows.isNull(row, column) ? "null" : "" + rows.longs(column)[row])
                        .collect(Collectors.joining(" ")));
        return List.of(shown);
    }
}
