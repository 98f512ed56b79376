package io.surety.cli.local;

import io.surety.api.NodeAddress;

/** The five consecutive ports of a node. */
public record NodePorts(int http) {
    public static final int DEFAULT = 7400;
    public static final String LOOPBACK = "127.0.0.1";

    public NodePorts {
        if (http < 1 || http > 65_532) {
            throw new IllegalArgumentException("a node's port must be from 1 to 65532, not " + http);
        }
    }

    public int ingest() {
        return http + 1;
    }

    public int peer() {
        return http + 2;
    }

    public int mqtt() {
        return http + 3;
    }

    public int postgres() {
        return http + 4;
    }

    public NodeAddress address(String id, String host, boolean tls) {
        String prefix = (host.contains(":") && !host.startsWith("[") ? "[" + host + "]" : host) + ":";
        return new NodeAddress(id, (tls ? "https://" : "http://") + prefix + http, prefix + ingest(), prefix + peer());
    }
}
