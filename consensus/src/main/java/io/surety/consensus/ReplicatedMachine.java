package io.surety.consensus;

import java.util.concurrent.CompletableFuture;

/** Deterministic state that a group replicates. Every call comes on the machine's own loop; an exception halts the node. */
public interface ReplicatedMachine<R> {
    /** Applies a committed command. On the replica that proposed it, the result completes the proposal. */
    R apply(long index, byte[] command);

    /** Captures the state now. Completes once any files that the log's entries went into are durable too. */
    CompletableFuture<byte[]> snapshot();

    void restore(byte[] snapshot);
}
