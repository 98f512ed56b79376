package io.surety.ingest;

import io.surety.protocol.StreamSchema;
import java.util.function.LongSupplier;

/**
 * How much a partition may hold on the heap. The leader writes it into the log, so that every replica refuses the same
 * rows.
 *
 * @param keys in the units of the key table's weight, where a long text counts as several keys
 */
public record Room(int keys, int openReadings) {
    /** What the formats allow. */
    public static final Room MOST = new Room(Integer.MAX_VALUE, 1 << 24);

    /** About what a key takes at most in its partition, and again in a task's keyed operators. */
    private static final int BYTES_PER_KEY = 120;

    /** A flood of new keys is refused before it stops so many tasks. More tasks than that take no keys from ingest. */
    private static final int TASKS_IN_A_KEYS_PRICE = 2;

    /** A snapshot copies them. */
    private static final int PACKED_COPIES = 2;

    /** How many open readings some packed ones count as. */
    static long weightOfPacked(StreamSchema schema, long bytes) {
        return Math.ceilDiv(PACKED_COPIES * bytes, bytesPerOpenReading(schema));
    }

    /** Shares some heap between keys and open readings. Keys last for hours, so they leave readings a quarter at least. */
    public static Room within(StreamSchema schema, long heapBytes, int presentKeys, long mostKeys) {
        long forReadings = Math.max(heapBytes / 4, heapBytes - (long) presentKeys * BYTES_PER_KEY);
        long keys = Math.min(mostKeys, heapBytes * 3 / 4 / BYTES_PER_KEY);
        return new Room((int) Math.min(MOST.keys, keys), (int)
                Math.min(MOST.openReadings, forReadings / bytesPerOpenReading(schema)));
    }

    /** The heap that {@link #within} allows for so many keys and open readings. */
    static long bytesOf(StreamSchema schema, int keys, long openReadings) {
        return (long) keys * BYTES_PER_KEY + openReadings * bytesPerOpenReading(schema);
    }

    /** What a key counts as, on a stream with so many keyed tasks. */
    public static int bytesPerKey(int keyedTasks) {
        return BYTES_PER_KEY * (1 + Math.min(keyedTasks, TASKS_IN_A_KEYS_PRICE));
    }

    /** Whether held readings that are too few for full pages should be packed anyway, so that they can spill. */
    boolean wantsTightPacking(long openWeight, LongSupplier looseHeld) {
        return openWeight > openReadings / 2 && looseHeld.getAsLong() > openReadings / 8;
    }

    /** Whether packed pages of this weight should go to disk: once the room is filling, and they are worth a write. */
    boolean wantsSpill(long openWeight, LongSupplier pagesWeight) {
        return openWeight > openReadings / 4 && pagesWeight.getAsLong() > openReadings / 32;
    }

    /** Small, since the room is only a little more than what is held once a node runs short. */
    long reserve() {
        return openReadings / 8;
    }

    /** A second is sorted, encoded and searched whole, which takes several times its own size. */
    int readingsOfOneSecond() {
        return openReadings / 4;
    }

    /**
     * A stamp, an index entry and a long for each other column, in arrays that may be a third empty. A quarter of the
     * readings may also be in the sorter and, decoded, in two caches.
     */
    public static int bytesPerOpenReading(StreamSchema schema) {
        int otherColumns = schema.columns().size() - schema.keyColumns().size() - 1;
        return 32 + 16 * Math.max(1, otherColumns);
    }
}
