package io.surety.client;

import java.time.Duration;

/**
 * How a client sends.
 *
 * @param batchInterval a partition is sent one small batch in each such interval; sends in between are merged. Where
 *     nodes lead many partitions each, it is up to six times as long.
 * @param batchesInFlight for each partition. With 1, an earlier send always wins an identity over a later one.
 * @param maxPendingBytes for each writer: the memory of readings with no verdict yet, past which sending blocks
 * @param silence how long a node may leave a ping unanswered before its batches go to another
 * @param giveUpAfter how long a batch is resent before its sends fail with their outcome unknown
 * @param credentials for nodes that want TLS and an ingest token
 */
public record ClientOptions(
        Duration batchInterval,
        int batchesInFlight,
        long maxPendingBytes,
        Duration silence,
        Duration giveUpAfter,
        Credentials credentials) {
    public static final ClientOptions DEFAULTS = new ClientOptions(
            Duration.ofMillis(30), 4, 128 << 20, Duration.ofMillis(200), Duration.ofMinutes(5), Credentials.NONE);

    public ClientOptions {
        if (batchInterval.isNegative()
                || batchesInFlight < 1
                || maxPendingBytes < 1
                || !silence.isPositive()
                || !giveUpAfter.isPositive()) {
            throw new IllegalArgumentException("batchInterval may be zero; every other option must be positive");
        }
    }

    public ClientOptions withBatchInterval(Duration value) {
        return new ClientOptions(value, batchesInFlight, maxPendingBytes, silence, giveUpAfter, credentials);
    }

    public ClientOptions withBatchesInFlight(int value) {
        return new ClientOptions(batchInterval, value, maxPendingBytes, silence, giveUpAfter, credentials);
    }

    public ClientOptions withMaxPendingBytes(long value) {
        return new ClientOptions(batchInterval, batchesInFlight, value, silence, giveUpAfter, credentials);
    }

    public ClientOptions withSilence(Duration value) {
        return new ClientOptions(batchInterval, batchesInFlight, maxPendingBytes, value, giveUpAfter, credentials);
    }

    public ClientOptions withGiveUpAfter(Duration value) {
        return new ClientOptions(batchInterval, batchesInFlight, maxPendingBytes, silence, value, credentials);
    }

    public ClientOptions withCredentials(Credentials value) {
        return new ClientOptions(batchInterval, batchesInFlight, maxPendingBytes, silence, giveUpAfter, value);
    }
}
