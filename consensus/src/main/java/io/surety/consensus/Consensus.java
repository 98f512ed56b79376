package io.surety.consensus;

import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.Set;

/** A node's replicas of all its groups, with their shared write-ahead log. Called on the main loop. */
public final class Consensus {
    /** Carries messages to another node's {@link #receive}, with the guarantees of {@link Network}. */
    public interface Transport {
        void send(String node, Network.Lane lane, byte[] message);
    }

    /** Reads what the node stored, under the directory {@code raft}. */
    public Consensus(Platform platform, String self, Transport transport) {
        throw new UnsupportedOperationException();
    }

    public void receive(String from, byte[] message) {
        throw new UnsupportedOperationException();
    }

    /** Starts this node's replica of a group, from what it stored, if anything. */
    public <R> Group<R> open(GroupSpec spec, ReplicatedMachine<R> machine, Loop machineLoop) {
        throw new UnsupportedOperationException();
    }

    /** Deletes what is stored for groups that are not open. */
    public void deleteUnopened() {
        throw new UnsupportedOperationException();
    }

    /** Nodes that the operator has declared lost for good. A restarted replica no longer waits for their word. */
    public void setLost(Set<String> nodes) {
        throw new UnsupportedOperationException();
    }

    /** While false, this node's replicas give up leadership and do not seek it. They still follow and vote. */
    public void setMayLead(boolean mayLead) {
        throw new UnsupportedOperationException();
    }
}
