package io.surety.ingest;

import io.surety.protocol.StreamSchema;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * How much a partition may hold on the heap. The leader writes it into the log, so that every replica refuses the same
 * rows.
 *
 * @param keys in the units of the key table's weight, where a long text counts as several keys
 * @param openReadings in listed readings. Tiles, packed pages and the open seconds themselves count as some.
 * @param openSeconds how many may have readings. It bounds what one entry adds: see {@link #withMoreSeconds}
 * @param spillRoom the open readings that the smallest replica could hold, counting one that has yet to arrive. It only
 *     says when they are packed and spilled, and refuses none.
 */
public record Room(int keys, int openReadings, int openSeconds, int spillRoom) {
    /** What the formats allow. */
    public static final Room MOST = new Room(Integer.MAX_VALUE, 1 << 24, Integer.MAX_VALUE, Integer.MAX_VALUE);

    /** The unit in which the key table weighs texts. */
    private static final int BYTES_PER_TEXT_KEY = 120;

    /** Up to four slots of the hash table, and its rhythm. */
    private static final int BYTES_OF_ANY_KEY = 16 + 10;

    /** A part of a key, its newest time or its newest sequence, in an array that has just grown. */
    private static final int BYTES_PER_KEYS_NUMBER = 10;

    /** A snapshot copies them. */
    private static final int PACKED_COPIES = 2;

    /** An open second's objects, and its places among the open and the held ones. */
    private static final int BYTES_PER_SECOND = 272;

    /** A column's first array in an open second. */
    private static final int BYTES_PER_SECONDS_COLUMN = 52;

    /** Any partition may have so many open, at a cost too small to count. */
    private static final int FREE_SECONDS = 64;

    /** An entry may always open so many seconds, if there is room for their weight. */
    private static final int LEAST_MORE_SECONDS = 1_024;

    /** With seconds limited by their weight alone. */
    public Room(int keys, int openReadings) {
        this(keys, openReadings, Integer.MAX_VALUE, openReadings);
    }

    /**
     * Lets new seconds take only so much heap. All partitions are offered the same free heap at once, and a batch that opens
     * a second with each row takes many times what its request was charged.
     */
    public Room withMoreSeconds(StreamSchema schema, int presentSeconds, long heapBytes) {
        long more = Math.max(LEAST_MORE_SECONDS, heapBytes / bytesPerSecond(schema));
        return new Room(keys, openReadings, (int) Math.min(openSeconds, presentSeconds + more), spillRoom);
    }

    /** Spills as if the room were no larger than another. */
    public Room spillingFor(Room smaller) {
        return new Room(keys, openReadings, openSeconds, Math.min(spillRoom, smaller.spillRoom));
    }

    public void write(ByteWriter out) {
        out.putInt(keys).putInt(openReadings).putInt(openSeconds).putInt(spillRoom);
    }

    public static Room read(ByteReader in, int version) {
        int keys = in.getInt();
        int readings = in.getInt();
        return new Room(
                keys,
                readings,
                version < Formats.LIMITED_SECONDS ? MOST.openSeconds : in.getInt(),
                version < Formats.ANY_SPILLS ? readings : in.getInt());
    }

    /** How many open readings some open seconds count as, apart from the readings in them. */
    public static long weightOfSeconds(StreamSchema schema, int seconds) {
        return Math.ceilDiv(Math.max(0, seconds - FREE_SECONDS) * bytesPerSecond(schema), bytesPerOpenReading(schema));
    }

    /** How many open readings some tiles count as. A snapshot or a close copies them, at about half their size. */
    public static long weightOfDense(StreamSchema schema, long bytes) {
        return Math.ceilDiv(bytes + bytes / 2, bytesPerOpenReading(schema));
    }

    /** How many open readings some packed ones count as. */
    public static long weightOfPacked(StreamSchema schema, long bytes) {
        return Math.ceilDiv(PACKED_COPIES * bytes, bytesPerOpenReading(schema));
    }

    /** Shares some heap between keys and open readings. Keys last for hours, so they leave readings a quarter at least. */
    public static Room within(StreamSchema schema, long heapBytes, int presentKeys, long mostKeys) {
        long forReadings = Math.max(heapBytes / 4, heapBytes - (long) presentKeys * bytesPerKey(schema));
        long keys = Math.min(mostKeys, heapBytes * 3 / 4 / bytesPerKey(schema));
        long readings = forReadings / bytesPerOpenReading(schema);
        return new Room(
                (int) Math.min(MOST.keys, keys), (int) Math.min(MOST.openReadings, readings), MOST.openSeconds, (int)
                        Math.min(MOST.spillRoom, readings));
    }

    /** The heap that {@link #within} allows for so many keys and open readings. */
    public static long bytesOf(StreamSchema schema, int keys, long openReadings) {
        return (long) keys * bytesPerKey(schema) + openReadings * bytesPerOpenReading(schema);
    }

    /** The most that a key takes in its partition. */
    public static int bytesPerKey(StreamSchema schema) {
        int numbers = schema.keyColumns().size() + (schema.sequenceColumn() < 0 ? 1 : 2);
        return schema.hasText() ? BYTES_PER_TEXT_KEY : BYTES_OF_ANY_KEY + BYTES_PER_KEYS_NUMBER * numbers;
    }

    /** The size that spilling goes by. */
    public int least() {
        return Math.min(openReadings, spillRoom);
    }

    /** Others are offered the same free heap, so this comes early. Where only the formats limit the room, it can wait. */
    public boolean isCrowdedBy(long weight) {
        return weight > Math.min(spillRoom / 2, openReadings / 4 * 3);
    }

    public boolean isNearlyFilledBy(long weight) {
        return weight > Math.min(spillRoom / 4 * 3, openReadings / 8 * 7);
    }

    /**
     * A second is sealed, counted and searched whole, which takes several times its own size. For one reading of each key
     * that is less than the keys hold, so a large fleet may have more.
     */
    public static long readingsOfOneSecond(long openReadings, int keys) {
        long quarter = openReadings / 4;
        return Math.max(quarter, Math.min(MOST.openReadings / 4, quarter + Math.min(keys, 2 * quarter)));
    }

    /**
     * The price of a listed reading: a stamp, an index entry and a long for each other column, in arrays that may be half empty. A quarter of the
     * readings may also be being sealed and counted.
     */
    public static int bytesPerOpenReading(StreamSchema schema) {
        return 32 + 16 * otherColumns(schema);
    }

    private static long bytesPerSecond(StreamSchema schema) {
        return BYTES_PER_SECOND + (long) BYTES_PER_SECONDS_COLUMN * otherColumns(schema);
    }

    private static int otherColumns(StreamSchema schema) {
        return Math.max(1, schema.columns().size() - schema.keyColumns().size() - 1);
    }
}
