package io.surety.cluster.sessions;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;

/** The versions of commands and snapshots. A command is applied by the rules of its own, since its replies were acted on. */
enum Format {
    FIRST(1),
    BY_TOKEN(2),
    CURRENT(3);

    final int version;

    Format(int version) {
        this.version = version;
    }

    static Format read(ByteReader in) {
        int version = in.getByte();
        for (Format format : values()) {
            if (format.version == version) {
                return format;
            }
        }
        throw new MalformedBytesException(
                "the MQTT sessions have format version " + version + ", which this release cannot read");
    }

    /** Reads a number that the first format lacks. */
    long added(ByteReader in, long absent) {
        return this == FIRST ? absent : in.getSigned();
    }

    boolean addedFlag(ByteReader in) {
        return this != FIRST && in.getBoolean();
    }

    byte[] addedBytes(ByteReader in) {
        return this == FIRST ? new byte[0] : in.getBytes();
    }

    String addedText(ByteReader in) {
        return this == FIRST ? "" : in.getString();
    }
}
