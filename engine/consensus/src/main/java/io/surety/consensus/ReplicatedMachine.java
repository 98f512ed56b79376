package io.surety.consensus;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Deterministic state that a group replicates. Every call comes on the machine's own loop; an exception halts the node. */
public interface ReplicatedMachine<R> {
    /** Applies a committed command. On the replica that proposed it, the result completes the proposal. */
    R apply(long index, byte[] command);

    /** What a simulation is to compare between replicas. It changes nothing, here or on disk. */
    default byte[] comparedState() {
        return new byte[0];
    }

    /** Captures the state now. Completes once any files that the log's entries went into are durable too. */
    CompletableFuture<byte[]> snapshot();

    /**
     * Says whether another replica's snapshot may take the place of this one's log. That needs the files that the snapshot
     * stands on to be durable here, or on two other nodes. If not, it is offered again.
     */
    default CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        return CompletableFuture.completedFuture(true);
    }

    void restore(byte[] snapshot);

    /** Its own stored snapshot cannot be restored for now. The files that it stands on must stay. */
    default void keepFilesOf(byte[] snapshot) {}

    /** Called once, on the main loop. */
    default MachineHeap heap() {
        return MachineHeap.UNLIMITED;
    }

    /**
     * How this copy has turned out to differ from the group's, or null. Its replica then takes no more part in the group, and
     * keeps all that it has stored, since the leader may be the one that is wrong. Called on any loop.
     */
    default @Nullable String flaw() {
        return null;
    }
}
