package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Where a node listens.
 *
 * @param url its HTTP base, such as http://127.0.0.1:7400
 * @param ingest host:port of the binary protocol
 * @param peer host:port for other nodes
 * @param zone empty if it declares none
 * @param generation of the last process that the controller admitted under this id; 0 outside the list of members
 */
public record NodeAddress(
        String id,
        String url,
        String ingest,
        String peer,
        String zone,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        long generation) {
    private static final int MAX_NODES_NAMED = 5;

    public NodeAddress {
        // Its JSON may leave the zone out.
        zone = Objects.requireNonNullElse(zone, "");
    }

    public NodeAddress(String id, String url, String ingest, String peer, String zone) {
        this(id, url, ingest, peer, zone, 0);
    }

    public NodeAddress(String id, String url, String ingest, String peer) {
        this(id, url, ingest, peer, "");
    }

    public NodeAddress inZone(String newZone) {
        return new NodeAddress(id, url, ingest, peer, newZone, generation);
    }

    public NodeAddress withPeer(String newPeer) {
        return new NodeAddress(id, url, ingest, newPeer, zone, generation);
    }

    public NodeAddress withGeneration(long newGeneration) {
        return new NodeAddress(id, url, ingest, peer, zone, newGeneration);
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

    /** The first few of some nodes' ids, in order, for a sentence. */
    public static String named(Stream<String> nodes) {
        List<String> all = nodes.distinct().sorted().toList();
        return all.size() <= MAX_NODES_NAMED
                ? String.join(", ", all)
                : String.join(", ", all.subList(0, MAX_NODES_NAMED)) + " and " + (all.size() - MAX_NODES_NAMED)
                        + " more";
    }
}
