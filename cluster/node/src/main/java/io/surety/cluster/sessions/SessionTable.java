package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Connection;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A group's sessions, by client and token. */
final class SessionTable {
    private record Key(long client, long token) {
        Key(Connection connection) {
            this(connection.client(), connection.token());
        }
    }

    private final NavigableMap<Key, Session> byKey =
            new TreeMap<>(Comparator.comparingLong(Key::client).thenComparingLong(Key::token));

    /** Removing from it removes from the table. */
    Collection<Session> all() {
        return byKey.values();
    }

    @Nullable
    Session of(Connection connection) {
        return byKey.get(new Key(connection));
    }

    /** One for each token that it has used. */
    Collection<Session> ofClient(long client) {
        return byKey.subMap(new Key(client, Long.MIN_VALUE), true, new Key(client, Long.MAX_VALUE), true)
                .values();
    }

    void add(Session session) {
        byKey.put(new Key(session.connection), session);
    }

    void remove(Session session) {
        byKey.remove(new Key(session.connection));
    }
}
