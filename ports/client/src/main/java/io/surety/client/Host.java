package io.surety.client;

import io.surety.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The clocks, randomness and sockets that writers go by, so that tests can replace them. */
interface Host {
    /** A socket that nobody ever waits for. */
    interface Wire {
        void send(Frame frame);

        void close();
    }

    /** Since the client began. It runs on while the process is paused. */
    long nowNs();

    long wallMs();

    RandomGenerator random();

    /** The callbacks run on any thread, and may still run after it is closed. */
    Wire connect(
            InetSocketAddress unresolved, Credentials credentials, Consumer<Frame> onFrame, Consumer<String> onBroken);

    static Host real() {
        long originNs = System.nanoTime();
        return new Host() {
            @Override
            public long nowNs() {
                return System.nanoTime() - originNs;
            }

            @Override
            public long wallMs() {
                return System.currentTimeMillis();
            }

            @Override
            public RandomGenerator random() {
                return ThreadLocalRandom.current();
            }

            @Override
            public Wire connect(
                    InetSocketAddress unresolved,
                    Credentials credentials,
                    Consumer<Frame> onFrame,
                    Consumer<String> onBroken) {
                return new Connection(unresolved, credentials, onFrame, onBroken);
            }
        };
    }
}
