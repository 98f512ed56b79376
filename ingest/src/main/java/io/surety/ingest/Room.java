package io.surety.ingest;

import io.surety.protocol.StreamSchema;
import io.surety.storage.block.HashKeyTable;

/**
 * How much a partition may hold on the heap. The leader writes it into the log, so that every replica refuses the same
 * rows.
 */
public record Room(int keys, int openReadings) {
    /** What the formats allow. */
    public static final Room MOST = new Room(HashKeyTable.MAX_KEYS, 1 << 24);

    /** Shares some heap between keys and open readings. Keys last for hours, so they leave readings a quarter at least. */
    public static Room within(StreamSchema schema, long heapBytes, int bytesPerKey, int presentKeys) {
        long forReadings = Math.max(heapBytes / 4, heapBytes - (long) presentKeys * bytesPerKey);
        return new Room((int) Math.min(MOST.keys, heapBytes * 3 / 4 / bytesPerKey), (int)
                Math.min(MOST.openReadings, forReadings / bytesPerOpenReading(schema)));
    }

    /** An int for its key and time, a long for each other column, and a third more for arrays that are not full. */
    private static int bytesPerOpenReading(StreamSchema schema) {
        int otherColumns = schema.columns().size() - schema.keyColumns().size() - 1;
        return (Integer.BYTES + Long.BYTES * Math.max(1, otherColumns)) * 4 / 3;
    }
}
