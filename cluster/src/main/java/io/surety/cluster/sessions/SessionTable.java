package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Connection;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A group's sessions, by client and token. That of a client's last token can be found by the client alone. */
final class SessionTable {
    private final Map<Long, Session> byKey = new LinkedHashMap<>();

    /** Removing from it removes from the table. */
    Collection<Session> all() {
        return byKey.values();
    }

    @Nullable
    Session of(Connection connection) {
        Session last = byKey.get(connection.client());
        return last != null && last.connection.token() == connection.token() ? last : byKey.get(asideKey(connection));
    }

    void add(Session session) {
        session.setAside |= byKey.containsKey(session.connection.client());
        byKey.put(session.setAside ? asideKey(session.connection) : session.connection.client(), session);
    }

    /** Makes a connection's token its client's last. Gives the session of the one that was, if that is another. */
    @Nullable
    Session turnTo(Connection connection) {
        Session last = byKey.get(connection.client());
        if (last != null && last.connection.token() == connection.token()) {
            return null;
        }
        move(connection.client(), true);
        move(asideKey(connection), false);
        return last;
    }

    private void move(long key, boolean aside) {
        Session session = byKey.remove(key);
        if (session != null) {
            session.setAside = aside;
            add(session);
        }
    }

    private static long asideKey(Connection connection) {
        return connection.client() ^ connection.token();
    }
}
