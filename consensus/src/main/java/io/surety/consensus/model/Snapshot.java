package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** A machine's state, and its group's members, once every entry up to {@code position} is applied. */
public record Snapshot(Position position, Members members, byte[] state) {
    public byte[] toBytes() {
        ByteWriter out = new ByteWriter(state.length + 1024);
        position.write(out);
        members.write(out);
        return out.putBytes(state).toBytes();
    }

    public static Snapshot fromBytes(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Snapshot(Position.read(in), Members.read(in), in.getBytes());
    }
}
