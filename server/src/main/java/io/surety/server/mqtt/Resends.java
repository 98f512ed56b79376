package io.surety.server.mqtt;

import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Recognises a message that a client sends again, so that rows with no time of their own keep the one that they were
 * given. A packet id stands for its message until the node has sent the PUBACK, or at QoS 2 has had the PUBREL. After
 * that the standard lets a client use it for a new one, even with the same content. Thread-safe.
 */
final class Resends {
    private static final long KEEP_NS = Duration.ofMinutes(10).toNanos();
    private static final int ENTRY_BYTES = 1024;

    /** A client's name for a message. */
    record Id(Devices.Name client, int packetId) {}

    private static final class Sent {
        final Message message;
        final CompletableFuture<List<Parcel>> stamped;
        final long atNs = System.nanoTime();

        /** None while it is being delivered, since its lease covers it. */
        long bytes;

        Sent(Message message, CompletableFuture<List<Parcel>> stamped) {
            this.message = message;
            this.stamped = stamped;
        }

        boolean expired() {
            return System.nanoTime() - atNs > KEEP_NS;
        }
    }

    private final long maxBytes;
    private final LinkedHashMap<Id, Sent> oldestFirst = new LinkedHashMap<>();
    private long bytes;

    Resends(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Notes a message. If it repeats one, returns that one's stamped parcels, once nothing else uses them.
     *
     * @param repeated its DUP flag
     */
    CompletableFuture<List<Parcel>> add(Id id, Message message, boolean repeated, Delivery delivery) {
        Sent sent = new Sent(message, delivery.result.handle((_, _) -> delivery.stamped()));
        Sent earlier;
        synchronized (this) {
            earlier = oldestFirst.get(id);
            forget(id);
            oldestFirst.put(id, sent);
        }
        var _ = sent.stamped.thenAccept(parcels -> weigh(id, sent, parcels));
        return repeated
                        && earlier != null
                        && !earlier.expired()
                        && earlier.message.topic().equals(message.topic())
                        && Arrays.equals(earlier.message.payload(), message.payload())
                ? earlier.stamped
                : CompletableFuture.completedFuture(List.of());
    }

    synchronized void forget(Id id) {
        Sent sent = oldestFirst.remove(id);
        bytes -= sent == null ? 0 : sent.bytes;
    }

    private synchronized void weigh(Id id, Sent sent, List<Parcel> parcels) {
        if (!sent.equals(oldestFirst.get(id))) {
            return;
        } else if (parcels.isEmpty()) {
            forget(id);
            return;
        }
        sent.bytes = (long) ENTRY_BYTES
                + sent.message.topic().length()
                + sent.message.payload().length
                + parcels.stream().mapToLong(Parcel::bytes).sum();
        bytes += sent.bytes;
        while (!oldestFirst.isEmpty()
                && (bytes > maxBytes || oldestFirst.firstEntry().getValue().expired())) {
            forget(oldestFirst.firstEntry().getKey());
        }
    }
}
