package io.surety.server.mqtt;

import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttQoS;

/** All that it takes to acknowledge a PUBLISH, in a long: its flags, packet id and length, and whether it is saved. */
final class Envelope {
    private static final int DUP = 0x08;
    private static final int SAVED = 0x10;
    private static final int ID_SHIFT = 16;

    private Envelope() {}

    /** @param packetId 0 at QoS 0 */
    static long of(int flags, int packetId, int packetBytes) {
        return flags | ((long) packetId << ID_SHIFT) | ((long) packetBytes << Integer.SIZE);
    }

    static int flagsOf(MqttFixedHeader header) {
        return (header.isDup() ? DUP : 0) | (header.qosLevel().value() << 1);
    }

    static int qosOf(long envelope) {
        return (int) (envelope >> 1) & 3;
    }

    static MqttQoS qos(long envelope) {
        return MqttQoS.valueOf(qosOf(envelope));
    }

    static boolean repeated(long envelope) {
        return (envelope & DUP) != 0;
    }

    /** At QoS 2 an id stands for one message until its PUBREL, whatever the DUP flag says. */
    static boolean mayRepeat(long envelope) {
        return packetId(envelope) != 0 && (repeated(envelope) || qos(envelope) == MqttQoS.EXACTLY_ONCE);
    }

    static int packetId(long envelope) {
        return (char) (envelope >> ID_SHIFT);
    }

    /** As it was sent, without its fixed header. */
    static int packetBytes(long envelope) {
        return (int) (envelope >> Integer.SIZE);
    }

    static long saved(long envelope) {
        return envelope | SAVED;
    }

    static boolean isSaved(long envelope) {
        return (envelope & SAVED) != 0;
    }
}
