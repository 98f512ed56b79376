package io.surety.simulation.faults;

import io.surety.mesh.Messenger;
import io.surety.protocol.bytes.ByteReader;
import java.util.function.Predicate;

/** Picks one node's calls of some kind, so that it falls behind its peers in one matter only. */
public final class LostCalls {
    private LostCalls() {}

    /** Those whose method starts with {@code prefix}. */
    public static Predicate<byte[]> from(String node, String prefix) {
        return message -> {
            // The version, the kind, the cluster, the sender, the receiver, the call and its method.
            ByteReader in = new ByteReader(message);
            in.skip(1);
            if (in.getByte() != Messenger.Kind.REQUEST.ordinal()) {
                return false;
            }
            in.skip(Long.BYTES);
            boolean fromNode = in.getString().equals(node);
            var _ = in.getString();
            in.skip(Long.BYTES);
            return fromNode && in.getString().startsWith(prefix);
        };
    }
}
