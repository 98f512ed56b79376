package io.surety.server.mqtt;

/**
 * What a client published.
 *
 * @param payload only its start, if the packet is larger than {@link Packets#MAX_READ_BYTES}
 * @param packetBytes the length of the packet as it was sent, without its fixed header
 */
record Message(String topic, byte[] payload, int packetBytes) {
    long digest() {
        return Digests.of(topic, payload);
    }

    int payloadBytes() {
        return payload.length + Math.max(0, packetBytes - Packets.MAX_READ_BYTES);
    }
}
