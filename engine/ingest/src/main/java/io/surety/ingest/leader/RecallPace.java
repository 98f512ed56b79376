package io.surety.ingest.leader;

import io.surety.ingest.Room;
import io.surety.ingest.log.Command;
import io.surety.platform.Loop;
import io.surety.protocol.StreamSchema;

/**
 * Limits how fast a leader brings spills back. They pass through the log, which is on every replica's heap, and all partitions
 * recall at once when a clock jumps or a hold ends.
 */
final class RecallPace {
    /** Long enough to hear what the last period has left free. */
    private static final long PERIOD_MS = 250;

    private static final long LEAST_BYTES = 32 << 10;
    private static final int PARTS_OF_FREE = 4;

    /** A full heap has nothing free, and only closing frees it. */
    private static final int PARTS_OF_ROOM = 32;

    private final Loop loop;
    private final StreamSchema schema;
    private long spentBytes;

    RecallPace(Loop loop, StreamSchema schema) {
        this.loop = loop;
        this.schema = schema;
    }

    long bytesLeft(Room room, long shareOfFreeBytes) {
        long ofRoom = Room.bytesOf(schema, 0, room.openReadings()) / PARTS_OF_ROOM;
        return Math.max(Math.max(LEAST_BYTES, ofRoom), shareOfFreeBytes / PARTS_OF_FREE) - spentBytes;
    }

    Command.Recall counted(Command.Recall recall) {
        if (spentBytes == 0) {
            loop.schedule(PERIOD_MS, () -> spentBytes = 0);
        }
        spentBytes +=
                recall.pages().stream().mapToLong(page -> page.bytes().length).sum();
        return recall;
    }
}
