package io.surety.operators.rows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.operators.stage.Row;
import io.surety.operators.stage.Rows;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonArraysTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3, 9, 17, 18})
    void aDecimalKeepsItsScale(int scale) {
        List<Long> numbers = IntStream.range(0, Long.SIZE)
                .mapToObj(shift -> List.of(Long.MIN_VALUE >> shift, Long.MAX_VALUE >> shift, 1_000L * shift))
                .flatMap(List::stream)
                .toList();
        Rows rows = Rows.from(
                numbers.stream().map(number -> new Row(1).set(0, number)).toList());
        ByteWriter out = new ByteWriter(1);

        new JsonArrays(0, List.of(ColumnType.decimal(18, scale)), rows.size()).write(rows, 0, rows.size(), out);

        assertThat(new String(out.toBytes(), UTF_8))
                .isEqualTo(numbers.stream()
                        .map(number -> "[" + BigDecimal.valueOf(number, scale).toPlainString() + "]")
                        .collect(Collectors.joining(",")));
    }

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
