package io.surety.ingest.log;

import io.surety.ingest.Formats;
import io.surety.ingest.Room;
import io.surety.ingest.Terms;
import io.surety.protocol.Column;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * What a leader writes to a partition's log. The parts apply in this order, and a stale one changes nothing.
 *
 * @param version of its format. An older one than a leader may write is encoded as the oldest that it may.
 * @param terms all of the stream's, or none if the leader has no news of them
 * @param answeredBeforeMs the leader has answered every batch that reached it before this time
 * @param nullable all the stream's columns that may be null, or none if the leader has no news of them
 */
public record Entry(
        int version,
        List<Terms> terms,
        boolean wallClock,
        Room room,
        List<Command> commands,
        long clockMs,
        long floor,
        long answeredBeforeMs,
        List<Column> nullable) {

    public byte[] encode(int expectedBytes) {
        ByteWriter out = new ByteWriter(128 + 96 * commands.size() + expectedBytes)
                .putByte(Math.clamp(version, Formats.FIRST_LEVELS_VERSION, Formats.VERSION));
        Formats.writeTerms(out, terms);
        room.write(out.putBoolean(wallClock));
        Formats.writeList(out, commands, command -> command.write(out));
        out.putLong(clockMs).putLong(floor).putLong(answeredBeforeMs);
        if (!nullable.isEmpty()) {
            Column.writeAll(out, nullable);
        }
        return out.toBytes();
    }

    public static Entry decode(byte[] encoded) {
        ByteReader in = new ByteReader(encoded);
        int version = Formats.readVersion(in, "a partition's log entry");
        return new Entry(
                version,
                Formats.readTerms(in, version),
                version > Formats.OLDEST_VERSION && in.getBoolean(),
                Room.read(in, version),
                Formats.readList(in, _ -> Command.read(in, version)),
                in.getLong(),
                in.getLong(),
                version < Formats.SETTLED_TERMS ? Long.MAX_VALUE : in.getLong(),
                in.remaining() > 0 ? Column.readAll(in) : List.of());
    }
}
