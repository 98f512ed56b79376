package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.api.WrongStartException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Says when a directory that an earlier release wrote may be changed. That release cannot read it afterwards, so it
 * stays as it is until most control nodes are known to run this one.
 */
final class UpgradeGate {
    private final Identity stored;
    private final Set<String> onThisRelease = new HashSet<>();
    private final Set<String> onAnother = new TreeSet<>();

    UpgradeGate(Identity stored, String self) {
        this.stored = stored;
        noteThisRelease(self);
    }

    Identity stored() {
        return stored;
    }

    /** Where the control nodes were last known. */
    List<String> addressesToAsk() {
        return stored.confirmedNodes().stream()
                .filter(node -> stored.controllers().contains(node.id()))
                .map(NodeAddress::peer)
                .toList();
    }

    boolean isOpen() {
        return 2 * onThisRelease.size() > stored.controllers().size();
    }

    void noteThisRelease(String node) {
        if (stored.controllers().contains(node)) {
            onThisRelease.add(node);
            onAnother.remove(node);
        }
    }

    /** @throws WrongStartException if the cluster is running on another release */
    void noteAnotherRelease(long clusterId, String node) {
        if (clusterId == stored.clusterId() && stored.controllers().contains(node)) {
            onAnother.add(node);
            onThisRelease.remove(node);
        }
        if (2 * onAnother.size() > stored.controllers().size()) {
            throw new WrongStartException("its cluster runs another release, on " + String.join(", ", onAnother)
                    + ", so this node cannot join. Its directory is unchanged: start it on that release again,"
                    + " or stop every node and then start them all on this one");
        }
    }
}
