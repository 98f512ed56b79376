package io.surety.cluster.sessions;

import static io.surety.api.StreamsView.UNKNOWN_CLOCK;

import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Finding;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Release;
import io.surety.cluster.sessions.Binding.Answered;
import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client's last connection, and the messages that its packet ids stand for. A client may use a free id for a new
 * message with the same content, so a packet is a resend only if its id cannot have been freed. Times are the group's age.
 */
final class Session {
    static final int BYTES = 224;

    /** How long a connection that has said nothing may still be open, and how long a resend may take with no session. */
    static final long SILENCE_MS = Duration.ofMinutes(10).toMillis();

    /** How long a session with nothing in it stays, to shut out an earlier connection whose node was paused. */
    static final long FENCE_MS = Duration.ofMinutes(2).toMillis();

    /** How long a resend waits for the last connection's node to say whether it sent the answer. */
    private static final long CLOSE_PATIENCE_MS = 4_000;

    /**
     * How long a message with no answer outlasts any number of connections, as a client makes in a fault. An equal new one
     * that took its place would still count, and be dated no earlier than if it had waited at its node.
     */
    private static final long FRESH_MS = 10_000;

    enum Match {
        NEW,
        SAME,
        NOT_KNOWN_YET
    }

    Connection connection;
    long turn;
    long sequence;
    boolean resumed;
    boolean closed;
    int subscriptions;

    /** Only for {@link SessionsByToken}: whether the client has since connected with another token. */
    boolean setAside;

    private long usedAtMs;
    private long expiryMs;

    /** The cluster's time by which the present connection's CONNECT had come. */
    long connectedByMs = UNKNOWN_CLOCK;

    /** When a message was last bound, by any connection and by one before the present. */
    private long boundAtMs = Long.MIN_VALUE;

    private long boundByOthersAtMs = Long.MIN_VALUE;
    private SortedMap<Integer, Binding> bindings = new TreeMap<>();
    private long bytes = BYTES;

    Session(Connection connection, long turn, long nowMs) {
        this.connection = connection;
        this.turn = turn;
        expiryMs = connection.expiryMs();
        usedAtMs = nowMs;
    }

    void passTo(Connection next, long nextTurn, boolean mayResume, long nowMs) {
        resumed = mayResume && isResumable(nowMs);
        // A client that was told of no session, and did not send a message again at once, may have dropped it.
        dropIf(binding -> binding.orphaned && (binding.mayHaveBeenReceived() || nowMs > binding.boundAtMs + FRESH_MS));
        // One that starts clean owes no PUBREL.
        dropIf(binding -> !mayResume && binding.received);
        for (Binding binding : bindings.values()) {
            binding.orphaned |= !resumed;
            binding.leftAtMs = binding.nonce == connection.nonce() ? nowMs : binding.leftAtMs;
            if (!mayResume && binding.answered == Answered.HOLDING_THE_ID) {
                binding.answered = Answered.FREEING_THE_ID;
            }
        }
        boundByOthersAtMs = boundAtMs;
        connection = next;
        expiryMs = next.expiryMs();
        turn = nextTurn;
        sequence = 0;
        closed = false;
        subscriptions = resumed ? subscriptions : 0;
        usedAtMs = nowMs;
    }

    /** Opens that were held up can give a connection a second turn, under which its old steps would pass for new. */
    boolean belongsTo(Caller caller) {
        return connection.equals(caller.connection())
                && turn == caller.turn()
                && boundByOthersAtMs < caller.unsureFromMs();
    }

    boolean isResumable(long nowMs) {
        return expiryMs > 0 && nowMs <= usedAtMs + (closed ? 0 : SILENCE_MS) + expiryMs;
    }

    void use(long nextSequence, long nowMs) {
        sequence = nextSequence;
        usedAtMs = nowMs;
    }

    List<Integer> packetIds() {
        return List.copyOf(bindings.keySet());
    }

    @Nullable
    Binding get(int packetId) {
        return bindings.get(packetId);
    }

    void forEachMessage(BiConsumer<Integer, Binding> action) {
        bindings.forEach(action);
    }

    /** Whether a packet of the present connection is the message that its id has stood for. */
    Match match(Binding binding, Packet packet, long nowMs, Format rules) {
        if (binding.isCarriedBy(connection, packet)) {
            return Match.SAME;
        }
        boolean sameConnection = binding.nonce == connection.nonce();
        // Some clients set no DUP flag. At QoS 2 the id is enough in a resumed session, and until its PUBREL.
        boolean unreleased = rules != Format.FIRST && binding.answered == Answered.HOLDING_THE_ID;
        boolean mayBeResend =
                packet.repeated() || (!packet.qos1() && (sameConnection ? unreleased : !binding.orphaned));
        if (!mayBeResend || binding.digest != packet.digest()) {
            return Match.NEW;
        } else if (binding.answered != Answered.FREEING_THE_ID) {
            return Match.SAME;
        }
        return sameConnection || nowMs > binding.leftAtMs + CLOSE_PATIENCE_MS ? Match.NEW : Match.NOT_KNOWN_YET;
    }

    /** Whether a bound message cannot be answered, and so give back its room, until this one is. */
    boolean waitsFor(Packet packet) {
        return bindings.values().stream()
                .anyMatch(binding -> binding.nonce == connection.nonce() && binding.number > packet.number());
    }

    /** Has a packet's id stand for the binding, with one more stamp if that is given. */
    void bind(Packet packet, Binding binding, @Nullable Doubt added, long nowMs) {
        drop(packet.id());
        if (!binding.isCarriedBy(connection, packet)) {
            binding.passTo(connection, turn, packet);
        }
        if (added != null) {
            binding.add(added);
        }
        binding.sequence = sequence;
        binding.boundAtMs = nowMs;
        boundAtMs = nowMs;
        bindings.put(packet.id(), binding);
        bytes += binding.bytes();
    }

    /** Whether a message is still in the hands of an earlier connection, since no later one has carried it. */
    boolean isLeftTo(Caller caller, Packet packet) {
        Binding binding = bindings.get(packet.id());
        return binding != null
                && binding.isCarriedBy(caller.connection(), packet)
                && caller.sequence() > binding.sequence;
    }

    /** For a message that {@link #isLeftTo} the caller. */
    void renew(Caller caller, Packet packet, Doubt added) {
        Binding binding = Objects.requireNonNull(bindings.get(packet.id()));
        bytes -= binding.bytes();
        binding.add(added);
        binding.sequence = caller.sequence();
        bytes += binding.bytes();
    }

    void answer(Answer answer) {
        Binding binding = bindings.get(answer.packet().id());
        if (binding != null && binding.isCarriedBy(connection, answer.packet())) {
            binding.answered = answer.releaseFollows() ? Answered.HOLDING_THE_ID : Answered.FREEING_THE_ID;
            binding.settled = answer.success();
            bytes -= binding.bytes();
            binding.keptFor = answer.keptFor();
            binding.doubts = answer.success() ? List.of() : binding.doubts;
            bytes += binding.bytes();
        }
    }

    void refuse(Packet packet) {
        Binding binding = bindings.get(packet.id());
        if (binding != null && binding.isCarriedBy(connection, packet)) {
            binding.refused = true;
        }
    }

    void listDoubts(List<Inquests.Case> cases) {
        bindings.forEach((packetId, binding) ->
                binding.doubts.forEach(doubt -> cases.add(new Inquests.Case(connection, packetId, doubt))));
    }

    void learn(Finding finding) {
        Binding binding = bindings.get(finding.packetId());
        if (binding != null) {
            bytes -= binding.bytes();
            binding.learn(finding);
            bytes += binding.bytes();
        }
    }

    /** Gives the message that the id stood for, if it is let go of. */
    @Nullable
    Binding release(Release release) {
        Binding binding = bindings.get(release.packetId());
        if (binding == null || (binding.nonce == connection.nonce() && binding.number > release.throughNumber())) {
            return null;
        }
        drop(release.packetId());
        return binding;
    }

    /** Takes on a message of another session of its client. */
    void inherit(int packetId, Binding binding, long nowMs) {
        drop(packetId);
        binding.leftAtMs = nowMs;
        bindings.put(packetId, binding);
        bytes += binding.bytes();
    }

    /** Takes on all of them. Under each id the later stays. Says whether that has lost a different one. */
    boolean absorb(Session other, long nowMs) {
        boolean lost = false;
        for (Map.Entry<Integer, Binding> theirs : other.bindings.entrySet()) {
            Binding own = bindings.get(theirs.getKey());
            lost |= own != null && own.digest != theirs.getValue().digest;
            if (own == null || own.turn < theirs.getValue().turn) {
                inherit(theirs.getKey(), theirs.getValue(), nowMs);
            }
        }
        return lost;
    }

    /** Takes a connection's last word, which holds even if a later one has been made. */
    void close(long nonce, long answeredThroughNumber, long nowMs) {
        for (Binding binding : bindings.values()) {
            if (binding.nonce == nonce && binding.number > answeredThroughNumber) {
                binding.answered = Answered.NOTHING;
            } else if (binding.nonce == nonce) {
                binding.received = binding.mayHaveBeenReceived();
            }
        }
        dropIf(binding -> binding.nonce == nonce && binding.answered == Answered.FREEING_THE_ID);
        if (nonce == connection.nonce() && !closed) {
            closed = true;
            usedAtMs = nowMs;
        }
    }

    /** Takes the interval of a connection's DISCONNECT. The next connection may have been quicker. */
    void changeExpiry(long nonce, long nextExpiryMs) {
        if (nonce == connection.nonce()) {
            expiryMs = nextExpiryMs;
        }
        if (nextExpiryMs == 0) {
            dropIf(binding -> binding.nonce == nonce || nonce == connection.nonce());
        }
    }

    /** For a Clean Start that is heard of only after a later connection. It freed the ids that were in use by then. */
    void cleanBefore(long timeMs) {
        dropIf(binding -> binding.nonce != connection.nonce() && binding.boundAtMs < timeMs && !binding.orphaned);
    }

    /** Drops what has expired, and says whether that is the whole session. */
    boolean expire(long nowMs) {
        // A node may take long to notice that its client has gone, and the session's expiry counts only from then.
        boolean resumable = isResumable(nowMs);
        dropIf(binding -> nowMs > Math.max(binding.boundAtMs, binding.leftAtMs) + SILENCE_MS + expiryMs
                && !(resumable && binding.nonce == connection.nonce()));
        return bindings.isEmpty() && !resumable && nowMs > usedAtMs + FENCE_MS;
    }

    /** About how much heap it takes. */
    long bytes() {
        return bytes;
    }

    private void drop(int packetId) {
        Binding dropped = bindings.remove(packetId);
        bytes -= dropped == null ? 0 : dropped.bytes();
    }

    void dropIf(Predicate<Binding> unwanted) {
        if (bindings.values().removeIf(unwanted)) {
            weigh();
        }
    }

    private void weigh() {
        bytes = BYTES + bindings.values().stream().mapToLong(Binding::bytes).sum();
    }

    /** Makes it the session of that connection's client and token. */
    void renameFor(Connection next) {
        setAside = false;
        connection = new Connection(next.client(), connection.nonce(), connection.expiryMs(), next.token());
    }

    Session copy() {
        return read(new ByteReader(encode()), Format.CURRENT);
    }

    /** That group's turns and age mean nothing in this one. */
    static Session fromAnotherGroup(byte[] encoded, Format format, long nowMs) {
        Session session = read(new ByteReader(encoded), format);
        session.turn = 0;
        session.usedAtMs = nowMs;
        session.boundAtMs = Long.MIN_VALUE;
        for (Binding binding : session.bindings.values()) {
            binding.turn = 0;
            binding.boundAtMs = nowMs;
            binding.leftAtMs = nowMs;
        }
        return session;
    }

    byte[] encode() {
        ByteWriter out = new ByteWriter();
        write(out);
        return out.finish();
    }

    void write(ByteWriter out) {
        SessionCalls.writeConnection(out, connection);
        out.putVarint(turn).putSigned(usedAtMs).putVarint(sequence);
        out.putSigned(boundAtMs).putSigned(boundByOthersAtMs);
        bindings(Format.CURRENT)
                .write(out.putBoolean(resumed).putBoolean(closed).putByte(subscriptions), bindings);
        out.putSigned(expiryMs).putSigned(connectedByMs).putBoolean(setAside);
    }

    static Session read(ByteReader in, Format format) {
        Session session = new Session(SessionCalls.readConnection(in, format), in.getVarint(), in.getSigned());
        session.sequence = in.getVarint();
        session.boundAtMs = in.getSigned();
        session.boundByOthersAtMs = in.getSigned();
        session.resumed = in.getBoolean();
        session.closed = in.getBoolean();
        session.subscriptions = in.getByte();
        session.bindings = bindings(format).read(in);
        session.expiryMs = format.added(in, session.expiryMs);
        session.connectedByMs = format.added(in, UNKNOWN_CLOCK);
        session.setAside = format.addedFlag(in);
        session.weigh();
        return session;
    }

    private static Codec<SortedMap<Integer, Binding>> bindings(Format format) {
        return SessionCalls.PACKET_ID.mapTo(
                new Codec<>((out, binding) -> binding.write(out), in -> Binding.read(in, format)));
    }
}
