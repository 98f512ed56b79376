package io.surety.storage.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashKeyTableTest {
    private static final StreamSchema SCHEMA = new StreamSchema(
            List.of(
                    new Column("ts", ColumnType.TIMESTAMP),
                    new Column("site", ColumnType.VARCHAR),
                    new Column("unit", ColumnType.BIGINT)),
            0,
            List.of(1, 2),
            -1,
            1,
            null,
            0,
            0,
            0);
    private static final int KEPT_SLIDES = 5;

    @Test
    void idsUnderChurnDependOnNeitherSeedNorRestores() {
        assertThat(churn(1, false, false)).isEqualTo(churn(2, true, false));
    }

    @Test
    void idsThatAreFreedDependOnNeitherSeedNorRestores() {
        assertThat(churn(1, false, true)).isEqualTo(churn(2, true, true));
    }

    @Test
    void aFreedKeyIsNotFoundAmongItsNeighbours() {
        StreamSchema schema = SampleReadings.schema(0, false);
        HashKeyTable keys = new HashKeyTable(schema, 3);
        ReadingBatch batch = new ReadingBatch(schema, 5);
        for (int key = 0; key < 5; key++) {
            batch.longs(1)[batch.addRow()] = key;
            keys.noteReading(keys.add(batch, key, 0), BlockColumns.startMs(key == 1 || key == 2 ? 1 : 2), 0);
        }
        keys.freeThrough(1);
        int[] ids = new int[5];
        keys.findAll(batch, 0, 5, ids);
        assertThat(ids).containsExactly(0, HashKeyTable.ABSENT, HashKeyTable.ABSENT, 3, 4);
    }

    @Test
    void onceTheLastIdsAreFreedNewKeysTakeTheLowestAndTheRestAreStillFound() {
        StreamSchema schema = SampleReadings.schema(0, false);
        HashKeyTable keys = new HashKeyTable(schema, 3);
        ReadingBatch batch = new ReadingBatch(schema, 1003);
        for (int key = 0; key < 1003; key++) {
            batch.longs(1)[batch.addRow()] = key;
            if (key < 1000) {
                keys.noteReading(keys.add(batch, key, 0), BlockColumns.startMs(key == 7 || key >= 990 ? 1 : 2), 0);
            }
        }

        keys.freeThrough(1);

        assertThat(keys.idLimit()).isEqualTo(990);
        for (int key = 0; key < 1000; key++) {
            assertThat(keys.find(batch, key)).isEqualTo(key == 7 || key >= 990 ? HashKeyTable.ABSENT : key);
        }
        assertThat(keys.add(batch, 1000, 0)).isEqualTo(7);
        assertThat(keys.add(batch, 1001, 0)).isEqualTo(990);
        ByteWriter out = new ByteWriter();
        keys.write(out);
        assertThat(HashKeyTable.read(schema, 4, new ByteReader(out.toBytes())).digest())
                .isEqualTo(keys.digest());
    }

    @Test
    void aFullTableRefusesKeysUntilSomeExpire() {
        StreamSchema schema = SampleReadings.schema(0, false);
        HashKeyTable keys = new HashKeyTable(schema, 3);
        ReadingBatch batch = new ReadingBatch(schema, 1);
        batch.addRow();
        for (int key = 0; key < HashKeyTable.MAX_KEYS; key++) {
            batch.longs(1)[0] = key;
            keys.noteReading(keys.add(batch, 0, 0), 0, 0);
        }
        assertThat(keys.find(batch, 0)).isEqualTo(HashKeyTable.MAX_KEYS - 1);
        batch.longs(1)[0] = -1;
        assertThat(keys.add(batch, 0, 0)).isEqualTo(HashKeyTable.ABSENT);
        assertThat(keys.add(batch, 0, 1)).isNotNegative().isEqualTo(keys.find(batch, 0));
    }

    @Test
    void longTextsFillATableSoonerAndStillDoAfterARestore() {
        HashKeyTable keys = new HashKeyTable(SCHEMA, 3);
        ReadingBatch batch = new ReadingBatch(SCHEMA, 1);
        batch.addRow();
        batch.strings(1)[0] = "x".repeat(220);
        for (int id = 0; id != HashKeyTable.ABSENT; id = keys.add(batch, 0, 0, 100)) {
            if (keys.idLimit() > 0) {
                keys.noteReading(id, 0, 0);
            }
            batch.longs(2)[0]++;
        }
        assertThat(keys.idLimit()).isEqualTo(20);

        ByteWriter out = new ByteWriter();
        keys.write(out);
        assertThat(HashKeyTable.read(SCHEMA, 4, new ByteReader(out.toBytes())).weight())
                .isEqualTo(100);
    }

    /** Returns the id of every reading, having checked that a key keeps its id for as long as it is needed. */
    private static List<Integer> churn(long hashSeed, boolean restore, boolean free) {
        record Seen(int id, long slide) {}
        SplittableRandom random = new SplittableRandom(7);
        HashKeyTable keys = new HashKeyTable(SCHEMA, hashSeed);
        Map<Long, Seen> model = new HashMap<>();
        List<Integer> ids = new ArrayList<>();
        int[] found = new int[HashKeyTable.LOOKUP_ROWS];
        for (long slide = 1; slide <= 300; slide++) {
            ReadingBatch batch = new ReadingBatch(SCHEMA, found.length);
            while (batch.size() < found.length) {
                int row = batch.addRow();
                long key = slide * 50 + random.nextInt(600);
                batch.strings(1)[row] = "site number " + key % 37;
                batch.longs(2)[row] = key << 40;
            }
            keys.findAll(batch, 0, found.length, found);
            for (int row = 0; row < found.length; row++) {
                assertThat(found[row]).isEqualTo(keys.find(batch, row));
            }
            for (int row = 0; row < found.length; row++) {
                int id = keys.find(batch, row);
                id = id == HashKeyTable.ABSENT ? keys.add(batch, row, slide - KEPT_SLIDES) : id;
                keys.noteReading(id, BlockColumns.startMs(slide), 0);
                Seen before = model.put(batch.longs(2)[row], new Seen(id, slide));
                if (before != null && before.slide > slide - KEPT_SLIDES) {
                    assertThat(id).isEqualTo(before.id);
                }
                assertThat(keys.stringPart(id, 0)).isEqualTo(batch.strings(1)[row]);
                assertThat(keys.longPart(id, 1)).isEqualTo(batch.longs(2)[row]);
                ids.add(id);
            }
            if (free) {
                keys.freeThrough(slide + 1 - KEPT_SLIDES);
            }
            if (restore) {
                ByteWriter out = new ByteWriter();
                keys.write(out);
                keys = HashKeyTable.read(SCHEMA, slide, new ByteReader(out.toBytes()));
            }
        }
        assertThat(keys.idLimit()).as("ids are reused").isLessThan(model.size() / 10);
        return ids;
    }

    @Test
    void moreKeysThanItsBytesCouldHoldAreRefusedBeforeRoomIsMadeForThem() {
        byte[] stored = new ByteWriter().putVarint(1_000_000).putVarint(0).toBytes();
        assertThatThrownBy(() -> HashKeyTable.read(SCHEMA, 1, new ByteReader(stored)))
                .hasMessageContaining("1000000");
    }
}
