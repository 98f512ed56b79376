package io.surety.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.ingest.replica.Partition;
import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdicts;
import io.surety.storage.block.HashKeyTable;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Keys that nothing needs any more give their heap back. */
class DeadKeysTest {
    private static final StreamSchema SITES = new StreamSchema(
            List.of(new Column("ts", ColumnType.TIMESTAMP), new Column("site", ColumnType.VARCHAR)),
            0,
            List.of(1),
            -1,
            1_000_000_000,
            null,
            5000,
            10_000,
            60_000);

    private final TestStream stream = new TestStream(1, SITES, 1);
    private final Partition partition = stream.partitions.getFirst();

    @Test
    void aBurstOfKeysLeavesNoWeightOnceItHasExpired() {
        assertThat(stream.send(sites(10_000, key -> "burst " + key))).isEqualTo(Verdicts.allSaved(10_000));
        long peakBytes = keys().heapBytes();
        expireAll();
        assertThat(keys().weight()).isZero();
        assertThat(keys().heapBytes()).isLessThan(peakBytes / 100);
    }

    @Test
    void longKeysThatFollowShortOnesStopAtTheLimit() {
        stream.room = new Room(1000, 100_000);
        assertThat(stream.send(sites(700, Integer::toString))).isEqualTo(Verdicts.allSaved(700));
        expireAll();
        var sent = partition.ingest(sites(700, key -> "x".repeat(240) + key).encode());
        assertThatThrownBy(() -> stream.host.await(sent)).hasMessageContaining("as the heap allows");
        assertThat(keys().weight()).isBetween(1000, 1010);
    }

    @Test
    void aFullTableFindsRoomBeyondARunOfLiveKeys() {
        stream.room = new Room(Integer.MAX_VALUE, 100_000);
        assertThat(stream.send(sites(2000, Integer::toString))).isEqualTo(Verdicts.allSaved(2000));
        stream.room = new Room(keys().weight(), 100_000);
        stream.advance(50_000);
        assertThat(stream.send(sites(1000, key -> Integer.toString(key / 500 * 1000 + key % 500))))
                .isEqualTo(Verdicts.allSaved(1000));
        stream.floor = Long.MAX_VALUE;
        stream.advance(30_000);
        assertThat(stream.send(sites(700, key -> "n" + key))).isEqualTo(Verdicts.allSaved(700));
    }

    private void expireAll() {
        stream.floor = Long.MAX_VALUE;
        stream.advance(100_000);
    }

    private HashKeyTable keys() {
        return (HashKeyTable) partition.blocks().keys();
    }

    private ReadingBatch sites(int count, IntFunction<String> name) {
        ReadingBatch batch = new ReadingBatch(SITES, count);
        for (int key = 0; key < count; key++) {
            int row = batch.addRow();
            batch.longs(0)[row] = stream.clockMs();
            batch.strings(1)[row] = name.apply(key);
        }
        return batch;
    }
}
