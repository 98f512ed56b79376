package io.surety.platform;

import java.util.function.Supplier;

/** Sees replicas' states, so that a simulation can compare them. */
public interface StateWatcher {
    StateWatcher NONE = (_, _, _, _, _) -> {};

    /** Called on a replica's loop after each entry. The state can be had only during the call. */
    void applied(String node, String group, int term, long index, Supplier<byte[]> state);
}
