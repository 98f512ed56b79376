package io.surety.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExampleStreamTest {
    @Test
    void anAppendedColumnIsLeftNull() {
        StreamSchema wider = PlugStream.SCHEMA.withNullable(List.of(new Column("volts", ColumnType.BIGINT)));
        ReadingBatch plugs = new ReadingBatch(PlugStream.SCHEMA, 1);
        plugs.resize(1);
        IntStream.range(0, 4).forEach(column -> plugs.longs(column)[0] = column + 1L);

        assertThat(ExampleStream.READINGS.fits(wider)).isTrue();
        assertThat(ExampleStream.REQUESTS.fits(wider)).isFalse();
        ReadingBatch sent = ExampleStream.READINGS.recast(plugs, wider);
        assertThat(sent.valuesOf(0, IntStream.range(0, 4))).containsExactly(1L, 2L, 3L, 4L);
        assertThat(sent.isNull(0, 4)).isTrue();
    }
}
