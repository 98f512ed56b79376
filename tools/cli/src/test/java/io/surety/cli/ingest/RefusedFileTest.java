package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import io.surety.text.Chunk;
import io.surety.text.Text;
import io.surety.text.TextReader.Format;
import io.surety.text.TextSeries;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file of refused rows reads back as the rows that were given, or is refused again. */
class RefusedFileTest {
    private static final StreamSchema HOMES = ManifestCompiler.compile(
                    "tables: {homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, fuse: 'DECIMAL(9,3)'}, time: since, key: [home], lateness: 5s}}",
                    new Manifest(List.of(), List.of()))
            .streams()
            .getFirst()
            .schema();

    private final List<String> saved = new ArrayList<>();

    @Test
    void aValueInAnotherEncodingDoesNotBecomeNull() throws IOException {
        String refused = load(Format.CSV, "since,home,feeder,fuse\n2,1,Süd,3\n".getBytes(ISO_8859_1));
        refused = load(load(refused));
        assertThat(saved).isEmpty();
        load(refused.replace("2,1,,3", "2,1,Süd,3"));
        assertThat(saved).containsExactly("2000 1 Süd 3000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'feder':'true'", "'feeder':true", "'feeder':['true']", "'feeder':'true','feeder':'b'"})
    void norDoesOneThatNoColumnCanHold(String members) throws IOException {
        String row = ("{'since':2,'home':'1x'," + members + "}").replace('\'', '"');
        String refused = load(load(Format.NDJSON, row.getBytes(UTF_8)).replace("2,1x,", "2,1,"));
        assertThat(saved).isEmpty();
        assertThat(refused).contains("true");
    }

    @Test
    void aNumberInDoubtStaysInDoubt() throws IOException {
        String refused = load("since;home;feeder;fuse\n2;1;a;700,5\n2;2x;a;1.500\n");
        refused = load(load(refused.replace("2,2x,", "2,2,")));
        assertThat(refused).contains(Chunk.TWO_WAYS);
        load(refused.replace("a,1.500", "a,1500"));
        assertThat(saved).containsExactly("2000 1 a 700500", "2000 2 a 1500000");
    }

    @Test
    void soDoesAnExportsNullUntilItIsEmptiedOrQuoted() throws IOException {
        String refused = load(load("since,home,feeder,fuse\n2,1,\\N,3\n2,2,\\N,3\n"));
        assertThat(saved).isEmpty();
        load(refused.replace("1,\\N,", "1,,").replace("2,\\N,", "2,\"\\N\","));
        assertThat(saved).containsExactly("2000 1 null 3000", "2000 2 \\N 3000");
    }

    @Test
    void aRowWithNoTimeOrValuesStillHasNone() throws IOException {
        load(load("home,feeder,fuse\n1x,,\n").replace(",1x,", ",1,"));
        assertThat(saved).containsExactly("7 1 null null");
    }

    @Test
    void aRowWhoseTimeMayBeInAnotherFieldIsNotStampedWhenItIsLoadedAgain() throws IOException {
        assertThat(load(load("home,feeder,fuse,updated\n1,a,2,1799971200000\n")))
                .contains("1799971200000");
        assertThat(saved).isEmpty();
    }

    @Test
    void correctingTheRefusedRowsOfARandomFileGivesWhatACleanOneDoes() throws IOException {
        Random random = new Random(1);
        for (int round = 0; round < 200; round++) {
            boolean timed = random.nextBoolean();
            StringBuilder rows = new StringBuilder(timed ? "since," : "").append("home,feeder,fuse\n");
            for (int home = 0; home < 20; home++) {
                String values = List.of("a,1", ",", "a,", ",2.5", "Süd,77").get(random.nextInt(5));
                rows.append(timed ? "2," : "")
                        .append(home)
                        .append(random.nextInt(4) == 0 ? "~," : ",")
                        .append(values)
                        .append('\n');
            }
            String text = rows.toString().replace(',', ",;\t".charAt(random.nextInt(3)));
            load(text.replace("~", ""));
            List<String> clean = List.copyOf(saved);
            saved.clear();
            String refused = load(load(Format.CSV, text.getBytes(ISO_8859_1)).replace("~", ""));
            load(refused.replace(",,77,", ",Süd,77,"));
            assertThat(saved).hasSize(20).containsExactlyInAnyOrderElementsOf(clean);
            saved.clear();
        }
    }

    private String load(String csv) throws IOException {
        return load(Format.CSV, csv.getBytes(UTF_8));
    }

    /** Returns the file of refused rows. */
    private String load(Format format, byte[] bytes) throws IOException {
        Text text = new Text(format, () -> new ByteArrayInputStream(bytes), 0, LoadTest.OPTIONS, false);
        TextSeries series = new TextSeries(HOMES, List.of(text), OptionalLong::empty);
        series.takeUndated();
        Chunk chunk = series.open(0, text.content().open()).read(1000);
        ReadingBatch rows = chunk.readings();
        Arrays.setAll(rows.longs(0), row -> rows.longs(0)[row] == Chunk.UNDATED ? 7 : rows.longs(0)[row]);
        IntStream.range(0, rows.size()).forEach(row -> saved.add(shown(rows, row)));
        StringWriter refused = new StringWriter();
        try (Report report = new Report(HOMES, List.of("a"), refused)) {
            report.addInvalid(0, chunk);
        }
        return refused.toString();
    }

    private static String shown(ReadingBatch rows, int row) {
        return IntStream.range(0, 4)
                .mapToObj(column -> rows.isNull(row, column)
                        ? "null"
                        : rows.valuesOf(row, IntStream.of(column)).getFirst().toString())
                .collect(Collectors.joining(" "));
    }
}
