package io.surety.stages.root;

import io.surety.api.NodeAddress;
import io.surety.control.ControlReplica;
import io.surety.control.catalog.Overload;
import io.surety.control.catalog.StreamEntry;
import io.surety.mesh.Links;

/** What a controller knows that may explain why a result is late. */
interface Circumstances {
    /** Cluster time. */
    long nowMs();

    Overload overload();

    /** Whether some partition holds slides of a stream, or did until a moment ago. */
    boolean heldLately(StreamEntry stream);

    /** The share of the keys whose partitions hold a slide or an earlier one. */
    double shareHeld(StreamEntry stream, long slide);

    /** Their names, in words; empty if all answer. */
    String silentNodes();

    String controller();

    long ledForMs();

    /** As this node sees them. */
    record Seen(Links links, ControlReplica control) implements Circumstances {
        @Override
        public long nowMs() {
            return links.clock().nowMs();
        }

        @Override
        public Overload overload() {
            return control.state().map().overload();
        }

        @Override
        public boolean heldLately(StreamEntry stream) {
            return control.held().heldLately(stream.id());
        }

        @Override
        public double shareHeld(StreamEntry stream, long slide) {
            return control.held().shareHeld(stream, slide);
        }

        @Override
        public String silentNodes() {
            return NodeAddress.named(control.state().map().nodes().stream()
                    .map(NodeAddress::id)
                    .filter(node -> !links.peers().reachable(node)));
        }

        @Override
        public String controller() {
            return links.self();
        }

        @Override
        public long ledForMs() {
            return control.ledForMs();
        }
    }
}
