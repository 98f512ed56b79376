package io.surety.platform;

import java.util.function.Consumer;

/** Messages between nodes. They arrive whole or not at all, and may be lost, delayed, reordered or repeated. */
public interface Network {
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** Lanes have separate connections, so that copying history never delays a heartbeat. */
    enum Lane {
        URGENT,
        BULK
    }

    /** Takes a message, which is the start of an array. The array is used again, so it must copy what it keeps. */
    interface Receiver {
        void accept(byte[] bytes, int length);
    }

    /**
     * Sends a copy of the start of an array, from the main loop and without blocking. Drops the message if the peer's
     * bounded queue is full.
     *
     * @param address the peer's host:port
     */
    void send(String address, Lane lane, byte[] bytes, int length);

    default void send(String address, Lane lane, byte[] message) {
        send(address, lane, message, message.length);
    }

    /** Starts delivering messages, on the main loop. */
    void listen(Receiver receiver);

    /**
     * Says, while a message is being delivered, whether it is meant for this node. A connection that brings only others'
     * messages is closed, so that its sender looks the address up again.
     */
    default void noteAddressee(boolean isThisNode) {}

    /** Asks to hear, on the main loop, of an address where nothing listens any more. A hint, which may never come. */
    default void onRefused(Consumer<String> listener) {}
}
