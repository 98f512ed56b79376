package io.surety.mesh;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.SortedMap;

/**
 * What stands between a message's version and its body. It is the same at every level, so that any node can tell when it
 * has been left behind.
 *
 * @param clusterId 0 from a node that belongs to none
 * @param address the sender's
 * @param generation the sender's {@link Generation}
 * @param joined whether the controller has admitted that generation
 * @param remembered if the sender has yet to join and is at the address that its directory lists, the generation that is listed there. Otherwise {@link #NOTHING}.
 * @param known the latest generations that the sender knows of some other nodes
 * @param level the sender's {@link Level}
 */
public record Envelope(
        Messenger.Kind kind,
        long clusterId,
        String from,
        String to,
        String address,
        long generation,
        boolean joined,
        long remembered,
        SortedMap<String, Long> known,
        int level) {
    static final long NOTHING = -1;
    static final Codec<SortedMap<String, Long>> GENERATIONS = Codec.STRING.mapTo(Codec.LONG);
    private static final Messenger.Kind[] KINDS = Messenger.Kind.values();

    public static Envelope read(ByteReader in) {
        return new Envelope(
                KINDS[in.getCount(KINDS.length - 1)],
                in.getLong(),
                in.getString(),
                in.getString(),
                in.getString(),
                in.getLong(),
                in.getBoolean(),
                in.getSigned(),
                GENERATIONS.read(in),
                in.getCount(Integer.MAX_VALUE));
    }

    void write(ByteWriter out) {
        out.putByte(kind.ordinal()).putLong(clusterId).putString(from).putString(to);
        GENERATIONS.write(
                out.putString(address).putLong(generation).putBoolean(joined).putSigned(remembered), known);
        out.putVarint(level);
    }
}
