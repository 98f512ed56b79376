package io.surety.ingest;

import io.surety.protocol.StreamSchema;

/**
 * How much a partition may hold on the heap. The leader writes it into the log, so that every replica refuses the same
 * rows.
 *
 * @param keys in the units of the key table's weight, where a long text counts as several keys
 */
public record Room(int keys, int openReadings) {
    /** What the formats allow. */
    public static final Room MOST = new Room(Integer.MAX_VALUE, 1 << 24);

    /** About what a key of two columns takes at most in its partition. */
    private static final int BYTES_PER_KEY = 48;

    /** And in the leanest keyed operators. Those that take more are charged for it, and stopped if it does not fit. */
    private static final int BYTES_PER_KEY_AND_TASK = 48;

    /** A flood of new keys is refused before it stops so many tasks. More tasks than that take no keys from ingest. */
    private static final int TASKS_IN_A_KEYS_PRICE = 2;

    /** Shares some heap between keys and open readings. Keys last for hours, so they leave readings a quarter at least. */
    public static Room within(StreamSchema schema, long heapBytes, int presentKeys, long mostKeys) {
        long forReadings = Math.max(heapBytes / 4, heapBytes - (long) presentKeys * BYTES_PER_KEY);
        long keys = Math.min(mostKeys, heapBytes * 3 / 4 / BYTES_PER_KEY);
        return new Room((int) Math.min(MOST.keys, keys), (int)
                Math.min(MOST.openReadings, forReadings / bytesPerOpenReading(schema)));
    }

    /** What a key counts as, on a stream with so many keyed tasks. */
    public static int bytesPerKey(int keyedTasks) {
        return BYTES_PER_KEY + BYTES_PER_KEY_AND_TASK * Math.min(keyedTasks, TASKS_IN_A_KEYS_PRICE);
    }

    /** Small, since the room is only a little more than what is held once a node runs short. */
    long reserve() {
        return openReadings / 8;
    }

    /** A second is unpacked and encoded whole, which takes several times its own size. */
    int readingsOfOneSecond() {
        return openReadings / 4;
    }

    /**
     * The most that a packed reading takes, with a snapshot's copy of it. A quarter of the readings may also be unpacked, to
     * close their second.
     */
    public static int bytesPerOpenReading(StreamSchema schema) {
        int otherColumns = schema.columns().size() - schema.keyColumns().size() - 1;
        return 12 + 18 * Math.max(1, otherColumns);
    }
}
