package io.surety.cluster.api;

/**
 * Where a node listens.
 *
 * @param url its HTTP base, such as http://127.0.0.1:7400
 * @param ingest host:port of the binary protocol
 * @param peer host:port for other nodes
 */
public record NodeAddress(String id, String url, String ingest, String peer) {
    /** The machine, as other nodes name it. */
    public String host() {
        int colon = peer.lastIndexOf(':');
        return colon < 0 ? peer : peer.substring(0, colon);
    }
}
