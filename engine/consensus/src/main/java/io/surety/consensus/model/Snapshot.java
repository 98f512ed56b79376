package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** A machine's state, and its group's members, once every entry up to {@code position} is applied. */
public record Snapshot(Position position, Members members, byte[] state) {
    private static final int START_BYTES = 256;

    /** Its bytes are these, the state, which may be too large to copy, and the {@link #tail}. */
    public byte[] head() {
        ByteWriter out = new ByteWriter();
        position.write(out);
        members.write(out);
        return out.putVarint(state.length).toBytes();
    }

    public byte[] tail() {
        ByteWriter out = new ByteWriter();
        members.writeSwap(out);
        return out.toBytes();
    }

    /** From its first bytes, with as much of the state as a machine needs to tell its size. */
    public static Snapshot startOf(byte[] firstBytes) {
        ByteReader in = new ByteReader(firstBytes);
        Position position = Position.read(in);
        Members members = Members.read(in);
        int length = Math.clamp(in.getVarint(), 0, START_BYTES);
        return new Snapshot(position, members, in.getRaw(length));
    }

    public static Snapshot fromBytes(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Position position = Position.read(in);
        Members members = Members.read(in);
        byte[] state = in.getBytes();
        // The first format ended here.
        return new Snapshot(position, in.remaining() == 0 ? members : members.readSwap(in), state);
    }
}
