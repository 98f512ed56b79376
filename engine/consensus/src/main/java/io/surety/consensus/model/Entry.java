package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;

/** One entry of a group's log. */
public record Entry(Position position, Content content) {
    private static final int OVERHEAD_BYTES = 64;

    /** What an entry says. */
    public sealed interface Content permits Command, Shelved, NewTerm, Members {}

    /** Bytes for the state machine. */
    public record Command(byte[] bytes) implements Content {}

    /** A command that the log in memory has moved aside. The log hands out copies of it to be sent. */
    public record Shelved(long start, int length) implements Content {}

    /** A leader's first entry. Committing it commits all that came before. */
    public record NewTerm() implements Content {}

    public long index() {
        return position.index();
    }

    /** About how much memory or disk the entry takes. */
    public int sizeBytes() {
        return OVERHEAD_BYTES
                + switch (content) {
                    case Command command -> command.bytes().length;
                    case Shelved shelved -> shelved.length();
                    case NewTerm _, Members _ -> 0;
                };
    }

    public void write(ByteWriter out) {
        position.write(out);
        switch (content) {
            case Command command -> out.putByte(0).putBytes(command.bytes());
            case Shelved _ -> throw new IllegalStateException("entry " + index() + " is on its log's shelf");
            case NewTerm _ -> out.putByte(1);
            case Members members -> {
                members.write(out.putByte(3));
                members.writeSwap(out);
            }
        }
    }

    public static Entry read(ByteReader in) {
        Position position = Position.read(in);
        int kind = in.getByte();
        return new Entry(
                position,
                switch (kind) {
                    case 0 -> new Command(in.getBytes());
                    case 1 -> new NewTerm();
                    case 2 -> Members.read(in);
                    case 3 -> Members.read(in).readSwap(in);
                    default -> throw new MalformedBytesException("unknown kind of log entry: " + kind);
                });
    }
}
