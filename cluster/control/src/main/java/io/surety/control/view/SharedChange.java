package io.surety.control.view;

import io.surety.control.patch.StateChange;
import io.surety.mesh.Codec;
import org.jspecify.annotations.Nullable;

/** A change on its way down the {@link StateTree}. It is encoded once for all followers, who pass its bytes on as they came. */
final class SharedChange {
    private static final Codec<StateChange> JSON = Codec.json(StateChange.class);

    static final Codec<SharedChange> CODEC = new Codec<>((out, shared) -> out.putBytes(shared.bytes()), in -> {
        byte[] bytes = in.getBytes();
        SharedChange shared = new SharedChange(JSON.decode(bytes));
        shared.bytes = bytes;
        return shared;
    });

    private final StateChange change;
    private volatile byte @Nullable [] bytes;

    SharedChange(StateChange change) {
        this.change = change;
    }

    StateChange change() {
        return change;
    }

    private byte[] bytes() {
        byte[] encoded = bytes;
        if (encoded == null) {
            encoded = JSON.encode(change);
            bytes = encoded;
        }
        return encoded;
    }
}
