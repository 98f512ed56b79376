package io.surety.storage.block;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Readings of one slide with distinct identities, whose keys are small enough to serve as their own ids. */
final class SampleReadings {
    static final long SLIDE = -3;

    private SampleReadings() {}

    /** Time, key, values and sequence, in that order. */
    static StreamSchema schema(int valueCount, boolean sequenced) {
        List<Column> columns = new ArrayList<>(List.of(new Column("ts", ColumnType.TIMESTAMP)));
        while (columns.size() < 2 + valueCount + (sequenced ? 1 : 0)) {
            columns.add(new Column("c" + columns.size(), ColumnType.BIGINT));
        }
        return new StreamSchema(columns, 0, List.of(1), sequenced ? 2 + valueCount : -1, 1, null, 0, 0, 0);
    }

    /** The keys come in runs of any length, and values of any width may be mostly 0, or have a few wide ones among them. */
    static ReadingBatch of(Random random, StreamSchema schema, int mostRows) {
        ReadingBatch batch = new ReadingBatch(schema, mostRows);
        int keys = random.nextBoolean() ? mostRows : 1 + (3_999_999 >> random.nextInt(23));
        int runLength = 1 << random.nextInt(13);
        int milliseconds = List.of(1, 2, 1000).get(random.nextInt(3));
        int zerosInTen = random.nextInt(11);
        int shift = random.nextInt(64);
        Set<List<Long>> identities = new HashSet<>();
        for (int tries = 0, key = 0; tries < mostRows; tries++) {
            int row = batch.addRow();
            batch.longs(0)[row] = (SLIDE - 1) * 1000 + random.nextInt(milliseconds);
            batch.longs(1)[row] = key;
            for (int column = 2; column < schema.columns().size(); column++) {
                long value = random.nextLong() >> (random.nextInt(2000) == 0 ? 0 : shift);
                batch.longs(column)[row] = random.nextInt(10) < zerosInTen ? 0 : value;
            }
            if (!identities.add(List.of(batch.longs(0)[row], (long) key, batch.sequenceOf(row)))) {
                batch.truncate(row);
            }
            key = random.nextInt(runLength) == 0 ? random.nextInt(keys) : (key + 1) % keys;
        }
        return batch;
    }
}
