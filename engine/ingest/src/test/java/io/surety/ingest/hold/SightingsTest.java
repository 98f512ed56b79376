package io.surety.ingest.hold;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SingleMachine;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.storage.SlideLog;
import io.surety.storage.block.BlockStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class SightingsTest {
    private static final StreamSchema METERS = new StreamSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("meter", ColumnType.VARCHAR)),
            0,
            List.of(1),
            -1,
            1,
            null,
            5_000,
            10_000,
            60_000);

    @Test
    void anHeirDoesNotTakeASilentKeyForAnotherThatIsRoutedAlike() {
        assertThat(Routing.hashOf("meter-1463")).isEqualTo(Routing.hashOf("meter-111150"));
        long[] sought = {withReading("meter-1463", 1).fingerprint(0)};

        assertThat(withReading("meter-1463", 3).nextOfEach(sought, 1)).containsExactly(3);
        assertThat(withReading("meter-111150", 3).nextOfEach(sought, 1)).containsExactly(Long.MAX_VALUE);
    }

    private static Sightings withReading(String meter, long slide) {
        SingleMachine host = new SingleMachine(1);
        SlideLog log = SlideLog.open(host.disk(), "blocks", host.loop());
        BlockStore store = new BlockStore(METERS, () -> log, 0, 1);
        ReadingBatch batch = new ReadingBatch(METERS, 1);
        int row = batch.addRow();
        batch.longs(0)[row] = slide * 1000 - 1;
        batch.strings(1)[row] = meter;
        store.addAll(batch);
        return new Sightings(store);
    }
}
