package io.surety.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.StreamSchema;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowsTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("meter", ColumnType.VARCHAR),
                    new Column("plug", ColumnType.BIGINT),
                    new Column("kwh", ColumnType.BIGINT)),
            0,
            List.of(1, 2),
            -1,
            1000,
            null,
            5000,
            10_000,
            600_000);

    private final Outbox outbox = new Outbox(
            StreamRoute.even(7, SCHEMA, List.of("a:1"), List.of("a:1")),
            ClientOptions.DEFAULTS,
            new Callbacks(Runnable::run));
    private final StreamWriter writer = new StreamWriter(7, SCHEMA, outbox, () -> {});

    @Test
    void keysAreSentWithoutOuterSpacesAsTextIsRead() {
        ReadingBatch batch = writer.newBatch();
        List<String> keys = List.of("M 17", "\tM 17\u00a0", "M 17" + " ".repeat(300), " ");
        keys.forEach(key -> Rows.add(batch, Instant.EPOCH, key, 1, 1));
        var _ = writer.send(batch);

        assertThat(outbox.take(0, true, true).readings.strings(1)).startsWith("M 17", "M 17", "M 17", "");
        assertThat(batch.strings(1)).startsWith(keys.toArray(String[]::new));
    }

    @Test
    void aValueIsRoundedButAKeyIsNot() {
        ReadingBatch batch = writer.newBatch();
        Rows.add(batch, Instant.EPOCH, "M", 17.0, 17.5);
        assertThat(batch.longs(2)[0]).isEqualTo(17);
        assertThat(batch.longs(3)[0]).isEqualTo(18);
        assertThatThrownBy(() -> Rows.add(batch, Instant.EPOCH, "M", 17.5, 1)).hasMessageContaining("column plug");
    }
}
