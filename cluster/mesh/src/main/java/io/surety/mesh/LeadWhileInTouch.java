package io.surety.mesh;

import io.surety.consensus.Consensus;
import io.surety.platform.Loop;

/**
 * Has a node that is cut off give up its leads. A starved one stops serving just as soon, but keeps them for a while: it
 * is more likely late than cut off, and each election has clients send everything again. Used on the main loop.
 */
final class LeadWhileInTouch implements Runnable {
    private final Loop loop;
    private final Peers peers;
    private final Consensus consensus;
    private Loop.Timer resignation = () -> {};

    LeadWhileInTouch(Loop loop, Peers peers, Consensus consensus) {
        this.loop = loop;
        this.peers = peers;
        this.consensus = consensus;
    }

    /** Called whenever the node is cut off, or no longer. */
    @Override
    public void run() {
        resignation.cancel();
        if (peers.cutOff() && peers.extraPatienceMs() > 0) {
            resignation = loop.schedule(peers.extraPatienceMs(), () -> consensus.setMayLead(false));
        } else {
            consensus.setMayLead(!peers.cutOff());
        }
    }
}
