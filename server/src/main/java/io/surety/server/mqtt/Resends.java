package io.surety.server.mqtt;

import io.surety.api.OtherServers;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.mqtt.Connections.Connection;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * Remembers messages that got their time here, for as long as their packet ids may stand for them: until the node has sent
 * the PUBACK, or at QoS 2 has had the PUBREL. On a later connection, to any node, a client may have freed the id and used
 * it for a new message with the same content. So a message is known again only on the very next one. Thread-safe.
 */
final class Resends {
    static final String LEFT = "a client with this id has made a newer connection";

    private static final long KEEP_MS = Duration.ofMinutes(10).toMillis();

    /** How long before a node reads a packet its client may have left. */
    private static final long TRANSIT_MS = Duration.ofMinutes(1).toMillis();

    private static final int ENTRY_BYTES = 1024;

    /**
     * A client on one connection.
     *
     * @param previous its last one before that, at this node
     */
    record Sender(long client, Connection connection, Connection previous, boolean cleanStart, FreedIds freed) {}

    /**
     * How far a message got.
     *
     * @param timesMs see {@link Delivery#timesMs}
     * @param answer null if its outcome is unknown
     * @param presentMs when its client was still on that connection
     */
    record Progress(
            List<Parcel> stamped,
            Map<Long, Long> timesMs,
            @Nullable List<Refusal> answer,
            Connection connection,
            long presentMs) {}

    /** What the other nodes are asked about a message with the DUP flag. */
    record Question(long client, int packetId, long digest, boolean cleanStart, long connectedAgoMs) {}

    /**
     * @param absentMs for how long the client has made no connection to the node
     * @param busy whether the node is still saving the message
     * @param answer its refusals, if the node has saved it and it came on the client's last connection there
     * @param timesMs that the node gave it, if it came on that connection
     * @param presentAgoMs how long ago the client was still on that connection
     */
    record Reply(
            long absentMs, boolean busy, @Nullable List<Refusal> answer, Map<Long, Long> timesMs, long presentAgoMs) {}

    private record Id(long client, int packetId) {}

    private static final class Sent {
        final Message message;
        final Connection connection;
        final long presentMs;
        final long atMs;
        final CompletableFuture<Optional<Progress>> progress;
        boolean received;

        /** None while it is being delivered, since its lease covers it. */
        long bytes;

        Sent(Message message, Connection connection, long nowMs, CompletableFuture<Optional<Progress>> progress) {
            this.message = message;
            this.connection = connection;
            this.presentMs = presentMs(connection, nowMs);
            this.atMs = nowMs;
            this.progress = progress;
        }
    }

    final Enquiries enquiries;
    final OtherServers others;
    private final long maxBytes;
    private final Connections connections;
    private final FreedIds.Room roomForIds;
    private final LinkedHashMap<Id, Sent> oldestFirst = new LinkedHashMap<>();
    private long bytes;

    /** @param maxBytes for messages, and as much again for connections and for freed ids */
    Resends(Function<UnaryOperator<byte[]>, OtherServers> meetOthers, long maxBytes) {
        this.maxBytes = maxBytes;
        roomForIds = new FreedIds.Room(maxBytes);
        // Questions may come at once.
        synchronized (this) {
            others = meetOthers.apply(this::reply);
            enquiries = new Enquiries(others);
            connections = new Connections(maxBytes, KEEP_MS + TRANSIT_MS, others.nowMs());
        }
    }

    static long presentMs(Connection connection, long readAtMs) {
        return Math.max(connection.atMs, readAtMs - TRANSIT_MS);
    }

    /** Called before the client is told that it is connected. */
    Sender connected(Devices.Name name, boolean cleanStart) {
        long client = name.digest();
        synchronized (this) {
            Connection previous = connections.lastOf(client);
            // Its loop may yet read messages that this connection sends again.
            previous.left = true;
            return new Sender(
                    client, connections.add(client, others.nowMs()), previous, cleanStart, new FreedIds(roomForIds));
        }
    }

    /** Called once nothing more is read from the connection. */
    synchronized void closed(Sender sender) {
        connections.close(sender.client, sender.connection);
    }

    /**
     * Notes a message. If it repeats one as far as this node can tell, returns how far that got, once it has stopped.
     * It fails if the message must not be saved.
     *
     * @param repeated its DUP flag
     */
    CompletableFuture<Optional<Progress>> add(
            Sender sender,
            int packetId,
            Message message,
            boolean repeated,
            CompletableFuture<Optional<Progress>> progress) {
        Id id = new Id(sender.client, packetId);
        Sent sent = new Sent(message, sender.connection, others.nowMs(), progress);
        Sent earlier;
        synchronized (this) {
            if (sender.connection.left) {
                // A later connection goes by what has come on it so far, and saves the rest.
                return CompletableFuture.failedFuture(SuretyException.unavailable(LEFT));
            }
            earlier = oldestFirst.get(id);
            boolean holdsItsId = earlier != null
                    && (earlier.connection.equals(sender.connection)
                            || lastsPast(earlier, sender.previous, sender.cleanStart));
            earlier = holdsItsId ? earlier : null;
            forget(id);
            oldestFirst.put(id, sent);
        }
        var _ = progress.thenAccept(reached -> weigh(id, sent, reached));
        return repeated
                        && earlier != null
                        && earlier.message.topic().equals(message.topic())
                        && Arrays.equals(earlier.message.payload(), message.payload())
                ? earlier.progress
                : CompletableFuture.completedFuture(Optional.empty());
    }

    /**
     * Notes an answer that is about to be sent, and says whether it may be. On a connection that has been left it may not:
     * a later one is to be told of the message, and the client may be there after all and use the id again.
     *
     * @param freesId false for a PUBREC that a PUBREL is to follow
     */
    synchronized boolean answer(Sender sender, int packetId, boolean freesId) {
        Id id = new Id(sender.client, packetId);
        Sent sent = oldestFirst.get(id);
        if (sender.connection.left) {
            return false;
        } else if (freesId) {
            sender.freed.add(packetId);
            forget(id);
        } else if (sent != null) {
            sent.received = true;
        }
        return true;
    }

    synchronized boolean hasFreed(Sender sender, int packetId) {
        return sender.freed.contains(packetId);
    }

    synchronized boolean hasLeft(Sender sender) {
        return sender.connection.left;
    }

    /** A client that starts clean owes no PUBREL. Many still send again what had no answer. */
    private boolean lastsPast(Sent sent, Connection last, boolean cleanStart) {
        return !expired(sent) && last.isNoLaterThan(sent.connection, sent.presentMs) && !(cleanStart && sent.received);
    }

    private boolean expired(Sent sent) {
        return others.nowMs() - sent.atMs > KEEP_MS;
    }

    private byte[] reply(byte[] question) {
        try {
            return Json.MAPPER.writeValueAsBytes(Arrays.stream(Json.MAPPER.readValue(question, Question[].class))
                    .map(this::reply)
                    .toList());
        } catch (JacksonException e) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "not a question: " + e.getOriginalMessage());
        }
    }

    private synchronized Reply reply(Question question) {
        Connection last = connections.lastOf(question.client);
        Sent sent = oldestFirst.get(new Id(question.client, question.packetId));
        long nowMs = others.nowMs();
        last.left |= nowMs - last.atMs > question.connectedAgoMs;
        Reply nothing = new Reply(nowMs - last.atMs, false, null, Map.of(), 0);
        if (sent == null || !lastsPast(sent, last, question.cleanStart) || sent.message.digest() != question.digest) {
            return nothing;
        } else if (!sent.progress.isDone()) {
            return new Reply(nothing.absentMs, true, null, Map.of(), 0);
        }
        return sent.progress
                .resultNow()
                .map(reached ->
                        new Reply(nothing.absentMs, false, reached.answer, reached.timesMs, nowMs - reached.presentMs))
                .orElse(nothing);
    }

    private void forget(Id id) {
        Sent sent = oldestFirst.remove(id);
        bytes -= sent == null ? 0 : sent.bytes;
    }

    private synchronized void weigh(Id id, Sent sent, Optional<Progress> reached) {
        if (!sent.equals(oldestFirst.get(id))) {
            return;
        } else if (reached.isEmpty()) {
            forget(id);
            return;
        }
        sent.bytes = (long) ENTRY_BYTES
                + sent.message.topic().length()
                + sent.message.payload().length
                + reached.get().stamped.stream().mapToLong(Parcel::bytes).sum();
        bytes += sent.bytes;
        while (!oldestFirst.isEmpty()
                && (bytes > maxBytes || expired(oldestFirst.firstEntry().getValue()))) {
            forget(oldestFirst.firstEntry().getKey());
        }
    }
}
