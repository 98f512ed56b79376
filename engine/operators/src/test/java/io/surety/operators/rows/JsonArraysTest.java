package io.surety.operators.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonArraysTest {
    @Test
    void itsShortcutsWriteWhatTheLibrariesDo() {
        List<Row> rows = IntStream.range(0, 3_000)
                .mapToObj(i -> new Row(3)
                        .set(0, "a" + (char) i)
                        .set(1, Long.MIN_VALUE >> i)
                        .set(2, Double.doubleToLongBits(i % 1_500 / 7.0)))
                .toList();
        ByteWriter out = new ByteWriter(1);

        new JsonArrays(0, List.of(ColumnType.VARCHAR, ColumnType.BIGINT, ColumnType.DOUBLE), rows.size())
                .write(Rows.from(rows), 0, rows.size(), out);

        assertThat(new String(out.toBytes(), UTF_8))
                .isEqualTo(rows.stream()
                        .map(row -> "[" + JsonValues.quote(row.text(0)) + "," + row.number(1) + ","
                                + Double.longBitsToDouble(row.number(2)) + "]")
                        .collect(Collectors.joining(",")));
    }
}
