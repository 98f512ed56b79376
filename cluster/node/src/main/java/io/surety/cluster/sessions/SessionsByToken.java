package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Open;
import java.util.Comparator;
import java.util.List;

/** The rules of {@link Format#BY_TOKEN}, in which a client had a persistent session for each token. Only old logs need them. */
final class SessionsByToken {
    private SessionsByToken() {}

    /** Has a token's session go on from that of the client's last one. Gives how much more heap they take. */
    static long changeToken(SessionTable sessions, Open open, boolean hasRoom, long nowMs) {
        Connection next = open.connection();
        Session last = null;
        for (Session session : sessions.ofClient(next.client())) {
            boolean other = session.connection.token() != next.token();
            last = other && !session.setAside ? session : last;
            session.setAside = other;
        }
        if (last == null || !open.mayResume() || !last.isResumable(nowMs) || !hasRoom) {
            return 0;
        }
        Session own = sessions.of(next);
        long before = own == null ? 0 : own.bytes();
        if (own != null && own.isResumable(nowMs)) {
            catchUp(own, last, nowMs);
        } else {
            own = last.copy();
            own.renameFor(next);
            sessions.add(own);
        }
        return own.bytes() - before;
    }

    private static void catchUp(Session session, Session last, long nowMs) {
        last.forEachMessage((packetId, later) -> {
            Binding own = session.get(packetId);
            if (later.turn > session.turn && (own == null || own.orphaned || own.digest == later.digest)) {
                session.inherit(packetId, later.copy(), nowMs);
            }
        });
    }

    static void releaseTwins(SessionTable sessions, Session session, int packetId, Binding released) {
        for (Session other : sessions.ofClient(session.connection.client())) {
            Binding twin = other.get(packetId);
            if (twin != null && twin.digest == released.digest && twin.turn <= session.turn) {
                twin.received = true;
                twin.orphaned = true;
            }
        }
    }

    /** Makes one of each client's persistent sessions, going on from its last. Says whether a message was lost for that. */
    static boolean merge(SessionTable sessions, long nowMs) {
        List<Session> lastFirst = sessions.all().stream()
                .filter(session -> session.connection.token() != 0 && session.isResumable(nowMs))
                .sorted(Comparator.<Session>comparingLong(session -> session.turn)
                        .reversed())
                .toList();
        boolean lost = false;
        for (Session session : lastFirst) {
            sessions.remove(session);
            Session merged = sessions.of(session.connection.withNoToken());
            if (merged == null) {
                session.renameFor(session.connection.withNoToken());
                sessions.add(session);
            } else {
                lost |= merged.absorb(session, nowMs);
            }
        }
        return lost;
    }
}
