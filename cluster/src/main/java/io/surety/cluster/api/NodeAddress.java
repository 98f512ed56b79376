package io.surety.cluster.api;

import java.util.Objects;

/**
 * Where a node listens.
 *
 * @param url its HTTP base, such as http://127.0.0.1:7400
 * @param ingest host:port of the binary protocol
 * @param peer host:port for other nodes
 * @param zone empty if it declares none
 */
public record NodeAddress(String id, String url, String ingest, String peer, String zone) {
    public NodeAddress {
        // Its JSON may leave the zone out.
        zone = Objects.requireNonNullElse(zone, "");
    }

    public NodeAddress(String id, String url, String ingest, String peer) {
        this(id, url, ingest, peer, "");
    }

    public NodeAddress inZone(String newZone) {
        return new NodeAddress(id, url, ingest, peer, newZone);
    }

    /** What fails together: its zone, or else this node alone. */
    public String failureDomain() {
        return zone.isEmpty() ? "node " + id : "zone " + zone;
    }

    /** The machine, as other nodes name it. */
    public String host() {
        int colon = peer.lastIndexOf(':');
        return colon < 0 ? peer : peer.substring(0, colon);
    }
}
