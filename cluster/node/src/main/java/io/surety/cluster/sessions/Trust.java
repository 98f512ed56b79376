package io.surety.cluster.sessions;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Guess;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;

/**
 * How far a group's memory can tell a resend from a new, equal message. A setback covers the messages of every connection
 * that was opened before it, since those may be bound at any later time. See journal/decisions/sessions-in-doubt.md.
 */
final class Trust {
    private Setbacks noted = new Setbacks(0, 0, 0);

    /** A message that came from another group has the turn 0, and so is always in doubt. */
    private long doubtedThroughTurn;

    private long returnedThroughTurn = -1;

    /** The group's age until which a client may resend a message that the group has lost. */
    private long lossUntilMs = Long.MIN_VALUE;

    /** Takes them in any order, and any number of times. */
    void note(Setbacks told, long lastTurn, long ageMs) {
        if (told.doubt() > noted.doubt()) {
            doubtThrough(lastTurn);
        }
        if (told.loss() > noted.loss()) {
            noteLoss(ageMs);
        }
        noteReturn(told.declaredReturn(), lastTurn);
        noted = new Setbacks(
                Math.max(told.doubt(), noted.doubt()), Math.max(told.loss(), noted.loss()), noted.declaredReturn());
    }

    void doubtThrough(long turn) {
        doubtedThroughTurn = turn;
    }

    void noteLoss(long ageMs) {
        lossUntilMs = ageMs + Session.SILENCE_MS + MqttSessions.MAX_EXPIRY_MS;
    }

    /** Says whether it is news. */
    boolean noteReturn(long declaredReturn, long lastTurn) {
        if (declaredReturn <= noted.declaredReturn()) {
            return false;
        }
        noted = new Setbacks(noted.doubt(), noted.loss(), declaredReturn);
        returnedThroughTurn = lastTurn;
        return true;
    }

    /** The message that a packet stands for, if it looks like a resend of one that is held. */
    Binding forMatch(Binding held) {
        if (held.turn <= returnedThroughTurn) {
            Binding another = new Binding(held.digest);
            another.guess = Guess.NEW_MESSAGE;
            return another;
        } else if (held.turn <= doubtedThroughTurn) {
            held.guess = Guess.RESEND;
        }
        return held;
    }

    /** The same, if it does not. */
    Binding forNoMatch(Packet packet, long ageMs) {
        Binding fresh = new Binding(packet.digest());
        fresh.guess = packet.repeated() && ageMs <= lossUntilMs ? Guess.NEW_MESSAGE : Guess.NONE;
        return fresh;
    }

    void write(ByteWriter out) {
        out.putSigned(noted.doubt()).putSigned(noted.loss()).putSigned(noted.declaredReturn());
        out.putSigned(doubtedThroughTurn).putSigned(returnedThroughTurn).putSigned(lossUntilMs);
    }

    static Trust read(ByteReader in, Format format) {
        Trust trust = new Trust();
        if (format == Format.CURRENT) {
            trust.noted = new Setbacks(in.getSigned(), in.getSigned(), in.getSigned());
            trust.doubtedThroughTurn = in.getSigned();
            trust.returnedThroughTurn = in.getSigned();
            trust.lossUntilMs = in.getSigned();
        } else {
            trust.noted = new Setbacks(0, 0, format.added(in, 0));
        }
        return trust;
    }
}
