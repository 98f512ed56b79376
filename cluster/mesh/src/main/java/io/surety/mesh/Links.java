package io.surety.mesh;

import io.surety.api.FileSizes;
import io.surety.api.NodeSettings;
import io.surety.consensus.Consensus;
import io.surety.platform.Platform;
import java.util.TreeSet;
import java.util.function.Consumer;

/** A formed node's ways of reaching the others. */
public record Links(
        Platform platform,
        Peers peers,
        Rpc rpc,
        Leaders leaders,
        Relay relay,
        ClusterClock clock,
        Consensus consensus) {
    /** Connects a node that has its identity, and keeps the parts in step with it. Called on the main loop. */
    public static Links open(Platform platform, Messenger messenger, Formation formation, NodeSettings settings) {
        FileSizes fileSizes = settings.fileSizes();
        ClusterClock clock = new ClusterClock(platform.clock());
        Peers peers = new Peers(platform, messenger, clock, settings.fanOut());
        peers.onStranger(formation::consult);
        Rpc rpc = new Rpc(platform, messenger, peers);
        Consensus consensus = new Consensus(
                platform,
                peers.self(),
                (node, lane, body) -> messenger.send(node, lane, Messenger.Kind.CONSENSUS, body),
                fileSizes.logSegmentBytes(),
                fileSizes.snapshotAfterBytes());
        messenger.handle(Messenger.Kind.CONSENSUS, consensus::receive);
        messenger.generation().beforeRaising(consensus::askAgain);
        consensus.setGenerations(messenger.generation()::value, messenger::hearOf);
        messenger.onGone(consensus::suspect);
        Consumer<Identity> follow = identity -> {
            peers.setMembers(identity.nodes());
            consensus.setLost(new TreeSet<>(identity.removed()));
        };
        follow.accept(formation.identity());
        formation.onChange(follow);
        consensus.setRoundTrip(peers::nearestRoundTripMs);
        consensus.setRunning(peers::reachable);
        consensus.setMayLead(false);
        peers.onCutOffChange(new LeadWhileInTouch(platform.mainLoop(), peers, consensus));
        peers.start();
        return new Links(
                platform,
                peers,
                rpc,
                new Leaders(platform, rpc, peers),
                new Relay(platform, rpc, peers),
                clock,
                consensus);
    }

    public String self() {
        return peers.self();
    }
}
