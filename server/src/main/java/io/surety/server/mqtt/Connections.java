package io.surety.server.mqtt;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** When each client last connected to this node. Not thread-safe. */
final class Connections {
    private static final int ENTRY_BYTES = 128;

    /** One connection of a client, or only the time since which it has made none. */
    static final class Connection {
        final long atMs;

        /** Whether its client is known to have made another since, at any node. Nothing more that it carries is saved or answered. */
        boolean left;

        Connection(long atMs) {
            this.atMs = atMs;
        }

        /** Whether this, being its last, shows that the client has made no other since it was on that one. */
        boolean isNoLaterThan(Connection other, long onItMs) {
            return equals(other) || atMs < onItMs;
        }
    }

    private final LinkedHashMap<Long, Connection> oldestFirst = new LinkedHashMap<>();

    /** The last connections that may still carry messages. However old, they must be found, to be marked as left. */
    private final Map<Long, Connection> open = new HashMap<>();

    private final long maxEntries;
    private final long keepMs;
    private long forgottenThroughMs;

    Connections(long maxBytes, long keepMs, long nowMs) {
        maxEntries = maxBytes / ENTRY_BYTES;
        this.keepMs = keepMs;
        forgottenThroughMs = nowMs;
    }

    Connection add(long client, long nowMs) {
        Connection connection = new Connection(nowMs);
        open.put(client, connection);
        oldestFirst.putLast(client, connection);
        for (Map.Entry<Long, Connection> oldest = oldestFirst.firstEntry();
                oldest != null && (oldestFirst.size() > maxEntries || oldest.getValue().atMs < nowMs - keepMs);
                oldest = oldestFirst.firstEntry()) {
            forgottenThroughMs = oldestFirst.pollFirstEntry().getValue().atMs;
        }
        return connection;
    }

    void close(long client, Connection connection) {
        open.remove(client, connection);
    }

    Connection lastOf(long client) {
        Connection last = open.get(client);
        return last != null ? last : oldestFirst.getOrDefault(client, new Connection(forgottenThroughMs));
    }
}
