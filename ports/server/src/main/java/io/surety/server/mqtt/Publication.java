package io.surety.server.mqtt;

import io.surety.api.MqttSessions.Packet;
import org.jspecify.annotations.Nullable;

/** One PUBLISH, and what its client's session has to do with it. Used on the connection's loop. */
final class Publication {
    final Message message;

    /** 0 at QoS 0. */
    final int packetId;

    /** Its place among the messages of its connection, from 1. */
    final long number;

    /** Its DUP flag. */
    final boolean repeated;

    /** See {@link ClientSession#holdsIdOf}. */
    boolean holdsId;

    /** Whether a row of it may be saved under a time that it was given. */
    boolean savedByStamp;

    /** Why an earlier send of it was kept, or else empty. */
    String keptFor = "";

    /** Why it must be kept even if nothing in it is refused. */
    @Nullable
    MessageDoubt doubt;

    final TimeTried tried = new TimeTried();

    private final long earliestMs;
    private final boolean qos1;
    private @Nullable Packet packet;

    Publication(Message message, long envelope, long number, long earliestMs) {
        this.earliestMs = earliestMs;
        this.message = message;
        this.packetId = Envelope.packetId(envelope);
        this.number = number;
        this.repeated = packetId != 0 && Envelope.repeated(envelope);
        this.qos1 = Envelope.qosOf(envelope) == 1;
    }

    boolean repeats(Publication earlier) {
        return packetId == earlier.packetId && message.digest() == earlier.message.digest();
    }

    /** As it is to be known to the session. */
    Packet enter() {
        if (packet == null) {
            packet = new Packet(packetId, number, message.digest(), repeated, earliestMs, qos1);
        }
        return packet;
    }

    /** Null if it has never needed the session. */
    @Nullable
    Packet entered() {
        return packet;
    }
}
