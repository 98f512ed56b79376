package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** A machine's state, and its group's members, once every entry up to {@code position} is applied. */
public record Snapshot(Position position, Members members, byte[] state) {
    /** Its bytes are these and then the state, which may be too large to copy. */
    public byte[] head() {
        ByteWriter out = new ByteWriter();
        position.write(out);
        members.write(out);
        return out.putVarint(state.length).toBytes();
    }

    public static Snapshot fromBytes(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Snapshot(Position.read(in), Members.read(in), in.getBytes());
    }
}
