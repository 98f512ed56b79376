package io.surety.consensus.model;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/** Names a log entry. The order is Raft's: a log that ends at a later position is more up to date. */
public record Position(int term, long index) {
    public static final Position START = new Position(0, 0);

    public boolean isBefore(Position other) {
        return term != other.term ? term < other.term : index < other.index;
    }

    public void write(ByteWriter out) {
        out.putVarint(term).putVarint(index);
    }

    public static Position read(ByteReader in) {
        return new Position(in.getCount(Integer.MAX_VALUE), in.getVarint());
    }
}
