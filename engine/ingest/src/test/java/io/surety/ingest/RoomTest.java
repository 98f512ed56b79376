package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoomTest {
    private static final long HEAP_BYTES = 64 << 20;

    @Test
    void theOpenReadingsOfAWideStreamFitTheHeapToo() {
        List<Column> columns = new ArrayList<>(TestStream.PLUGS.columns());
        while (columns.size() < 32) {
            columns.add(new Column("v" + columns.size(), ColumnType.BIGINT));
        }
        StreamSchema wide = new StreamSchema(columns, 0, List.of(1, 2), -1, 1_000_000_000, null, 0, 0, 0);

        assertThat(Room.within(TestStream.PLUGS, HEAP_BYTES, 0, 0).openReadings())
                .isEqualTo(HEAP_BYTES / 48);
        assertThat(Room.within(wide, HEAP_BYTES, 0, 0).openReadings() * 29L * Long.BYTES)
                .isBetween(HEAP_BYTES / 3, HEAP_BYTES / 2);
    }
}
