package io.surety.ingest;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What a leader writes to a partition's log. The parts apply in this order, and a stale one changes nothing.
 *
 * @param limits all of the stream's rate limits, or none if the leader has no news of them
 */
record Entry(List<RateLimit> limits, Room room, List<Command> commands, long clockMs, long floor) {
    private static final int FORMAT_VERSION = 3;

    byte[] encode(int expectedBytes) {
        ByteWriter out = new ByteWriter(64 + 16 * commands.size() + expectedBytes).putByte(FORMAT_VERSION);
        Formats.writeLimits(out, limits);
        out.putInt(room.keys()).putInt(room.openReadings());
        Formats.writeList(out, commands, command -> command.write(out));
        return out.putLong(clockMs).putLong(floor).toBytes();
    }

    static Entry decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        Formats.requireVersion(in, FORMAT_VERSION, "a partition's log entry");
        return new Entry(
                Formats.readLimits(in),
                new Room(in.getInt(), in.getInt()),
                Formats.readList(in, Command::read),
                in.getLong(),
                in.getLong());
    }
}
