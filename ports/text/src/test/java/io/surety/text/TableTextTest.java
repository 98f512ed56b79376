package io.surety.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Manifest;
import io.surety.sql.ManifestCompiler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nulls and missing times in a table's text. */
class TableTextTest {
    private static final StreamSchema HOMES = ManifestCompiler.compile(
                    "tables: {homes: {columns: {since: TIMESTAMP, home: BIGINT, feeder: VARCHAR, fuse: BIGINT}, time: since, key: [home], lateness: 5s}}",
                    new Manifest(List.of(), List.of()))
            .streams()
            .getFirst()
            .schema();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CSV    | since,home,feeder,fuse/2,1,north,-9223372036854775808 | 2000 1 north -9223372036854775808
            CSV    | since,home,feeder,fuse/2,1, ,                         | 2000 1 null null
            CSV    | home,feeder,fuse/1,north,                             | 7 1 north null
            CSV    | since,home,feeder,fuse/,1,north,3                     | column since: is empty
            CSV    | since,home,feeder,fuse/2,,north,3                     | column home: is empty
            NDJSON | {"since":2,"home":1,"feeder":null,"fuse":3,"x":1}     | 2000 1 null 3
            NDJSON | {"home":1}                                            | 7 1 null null
            NDJSON | {"since":2,"home":null,"feeder":"a"}                  | column home: is null
            NDJSON | {"since":2,"home":1,"feder":"a","fuse":null}          | column feeder: is missing beside a field that names no column
            """)
    void onlyValuesMayBeNull(TextReader.Format format, String lines, String expected) throws IOException {
        assertThat(firstRow(format, lines)).startsWith(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CSV    | home,feeder,fuse/1,\\N,3               | column feeder: \\N could be read two ways
            CSV    | x\thome\tfuse\tfeeder/x\t1\t3\t \\N /  | column feeder: \\N could be read two ways
            CSV    | home,feeder,fuse/ "1" ,\\N,3           | column feeder: \\N could be read two ways
            CSV    | home,feeder,fuse/1,"\\N",3             | 7 1 \\N 3
            CSV    | home,feeder,fuse/1, "\\N" ,3           | 7 1 \\N 3
            CSV    | since,home,feeder,fuse,x/2,1,\\North\\,3,\\N | 2000 1 \\North\\ 3
            CSV    | home,feeder,fuse,x/1,a,3,"/2,\\N,3,b"  | lines 2 to 3 could be read two ways
            NDJSON | {"home":1,"feeder":"\\\\N"}            | 7 1 \\N null
            """)
    void anExportsNullIsNotTakenForText(TextReader.Format format, String lines, String expected) throws IOException {
        assertThat(firstRow(format, lines)).startsWith(expected);
    }

    @Test
    void aQuotedTextOfTwoLinesMayComeBeforeAnotherValue() throws IOException {
        assertThat(firstRow(TextReader.Format.CSV, "since,home,feeder,fuse/2,1,\"north/gate\",3/"))
                .isEqualTo("2000 1 north\ngate 3");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            since,home,fuse,feeder/2,1,3,"north/gate"/      | 2000 1 north/gate 3
            feeder,since,home,fuse/"north/gate",2,1,3/      | 2000 1 north/gate 3
            since,home,fuse,feeder/2,1,3,"north/2,4,3,gate" | lines 2 to 3 could be read two ways
            """)
    void orBeginOrEndItsRowUnlessItHoldsAnother(String lines, String expected) throws IOException {
        assertThat(firstRow(TextReader.Format.CSV, lines)).startsWith(expected.replace('/', '\n'));
    }

    private static String firstRow(TextReader.Format format, String lines) throws IOException {
        Text text = new Text(
                format,
                () -> new ByteArrayInputStream(lines.replace('/', '\n').getBytes(StandardCharsets.UTF_8)),
                0,
                TextOptions.DEFAULTS,
                false);
        TextSeries series = new TextSeries(HOMES, List.of(text), OptionalLong::empty);
        series.takeUndated();
        Chunk chunk = series.open(0, text.content().open()).read(9);
        long[] timesMs = chunk.readings().longs(0);
        Arrays.setAll(timesMs, row -> timesMs[row] == Chunk.UNDATED ? 7 : timesMs[row]);
        ReadingBatch rows = ReadingBatch.decode(HOMES, chunk.readings().encode());
        return rows.size() == 0
                ? chunk.invalid().getFirst().detail()
                : IntStream.range(0, 4)
                        .mapToObj(column -> rows.isNull(0, column)
                                ? "null"
                                : rows.valuesOf(0, IntStream.of(column))
                                        .getFirst()
                                        .toString())
                        .collect(Collectors.joining(" "));
    }
}
