package io.surety.cli.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.postgres.engine.FileExport;
import io.surety.postgres.link.SqlTable;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.Json;
import io.surety.text.Chunk;
import io.surety.text.TextOptions;
import io.surety.text.TextReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The CSV that Surety writes has no formula, and loads again as it was. */
class OwnCsvTest {
    private static final List<Column> COLUMNS = List.of(
            new Column("ts", ColumnType.TIMESTAMP),
            new Column("id", ColumnType.BIGINT),
            new Column("label", ColumnType.VARCHAR));
    private static final StreamSchema TABLE = new StreamSchema(
            COLUMNS, 0, List.of(1), -1, 1_000_000_000, null, 5000, 10_000, 600_000, StreamSchema.Kind.TABLE);
    private static final TextOptions OPTIONS = new TextOptions(
            UTF_8,
            List.of(),
            null,
            0,
            TextOptions.DecimalMark.UNSTATED,
            null,
            null,
            null,
            Map.of(),
            false,
            true,
            null,
            null,
            true);

    @TempDir
    Path dir;

    private static Chunk read(String csv) throws IOException {
        return TextReader.open(TextReader.Format.CSV, csv.getBytes(UTF_8), TABLE, OPTIONS)
                .read(100);
    }

    @Test
    void anExport() throws IOException {
        List<String> labels = Arrays.asList("=1+2", "'=x", "'a", "-5", "@a,\"b\"", "a;=1", "\\N", "a#b", "a\nb", null);
        String lines = labels.stream()
                .map(label -> "{\"ts\":1,\"id\":-7,\"label\":" + Json.MAPPER.writeValueAsString(label) + "}\n")
                .collect(Collectors.joining());
        Iterator<byte[]> pieces = List.of(lines.getBytes(UTF_8)).iterator();
        SqlTable table = new SqlTable("t", SqlTable.Kind.TABLE, COLUMNS, List.of(), false, 0, 3);
        new FileExport(table, () -> pieces.hasNext() ? pieces.next() : new byte[0], _ -> {})
                .write(dir.resolve("t.csv"), FileExport.Format.CSV);

        String csv = Files.readString(dir.resolve("t.csv"));
        assertThat(csv.replace("1,-7,", "")).isEqualTo("""
                ts,id,label
                '=1+2
                ''=x
                'a
                '-5
                "'@a,""b\"""
                "a;=1"
                "\\N"
                a#b
                "a
                b"

                """);
        Chunk loaded = read(csv);
        assertThat(loaded.invalid()).isEmpty();
        assertThat(Arrays.copyOf(loaded.readings().strings(2), labels.size() - 1))
                .containsExactlyElementsOf(labels.subList(0, labels.size() - 1));
    }

    @Test
    void refusedRows() throws IOException {
        StringWriter refused = new StringWriter();
        try (Report report = new Report(TABLE, List.of("a"), refused)) {
            report.addInvalid(0, read("ts,id,label\n=now(),-7,=1+2\n"));
        }
        assertThat(refused.toString().lines().toList().getLast()).startsWith("'=now(),-7,'=1+2,");
        assertThat(read(refused.toString().replace("'=now()", "1")).readings().strings(2)[0])
                .isEqualTo("=1+2");
    }

    @Test
    void aTextThatStopsWithinALineIsNoticed() throws IOException {
        for (String text : List.of("", "1,2\n", "1,2\r", "1,2\n1,")) {
            try (LastByte in = new LastByte(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
                assertThat(in.readAllBytes()).hasSize(text.length());
                assertThat(in.endsLine()).as(text).isNotEqualTo(text.endsWith(","));
            }
        }
    }
}
