package io.surety.cluster.net;

import io.surety.cluster.api.NodeAddress;
import io.surety.platform.Clock;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Addresses messages by node id, and drops those meant for another node or cluster. Used on the main loop. */
public final class Messenger {
    private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);

    /** In every version, a message begins with this, its kind, its cluster's id and its sender's id. */
    private static final int WIRE_VERSION = 4;

    private static final long VERSION_WARNING_GAP_MS = 10_000;

    /** Who handles a message. */
    public enum Kind {
        ASK_IDENTITY,
        IDENTITY,
        PING,
        PONG,
        CONSENSUS,
        REQUEST,
        REPLY,
        ENQUIRY
    }

    /** Takes the messages of one kind. */
    public interface Handler {
        void handle(String from, ByteReader message);
    }

    private static final Kind[] KINDS = Kind.values();

    private final Network network;
    private final Clock clock;
    private final NodeAddress self;
    private final Map<Kind, Handler> handlers = new TreeMap<>();
    private final Map<String, String> addresses = new HashMap<>();
    private @Nullable Identity identity;
    private Consumer<ByteReader> onInvitation = _ -> {};
    private long nextVersionWarningMs = Long.MIN_VALUE;

    public Messenger(Platform platform, NodeAddress self) {
        this.network = platform.network();
        this.clock = platform.clock();
        this.self = self;
    }

    public NodeAddress self() {
        return self;
    }

    public void listen() {
        network.listen(this::receive);
    }

    /** The listener hears of nodes whose process seems to have ended. */
    void onGone(Consumer<String> listener) {
        network.onRefused(refused -> addresses.forEach((node, address) -> {
            if (address.equals(refused)) {
                listener.accept(node);
            }
        }));
    }

    public void handle(Kind kind, Handler handler) {
        handlers.put(kind, handler);
    }

    /** Takes the pings that reach this node while it has no identity: their sender counts it as a member. */
    void onInvitation(Consumer<ByteReader> listener) {
        onInvitation = listener;
    }

    void identify(Identity current) {
        Map<String, String> listed = new HashMap<>();
        if (identity != null) {
            identity.nodes().forEach(node -> listed.put(node.id(), node.peer()));
        }
        identity = current;
        for (NodeAddress node : current.nodes()) {
            // A node's own pings are fresher than the membership, unless that has just moved it.
            boolean moved = !node.peer().equals(listed.getOrDefault(node.id(), node.peer()));
            if (moved || !addresses.containsKey(node.id())) {
                addresses.put(node.id(), node.peer());
            }
        }
    }

    @Nullable
    String addressOf(String node) {
        return addresses.get(node);
    }

    void learn(String node, String address) {
        addresses.put(node, address);
    }

    public void send(String node, Network.Lane lane, Kind kind, Consumer<ByteWriter> body) {
        String address = addresses.get(node);
        if (address != null) {
            sendTo(address, node, lane, kind, body);
        }
    }

    void sendTo(String address, String node, Network.Lane lane, Kind kind, Consumer<ByteWriter> body) {
        ByteWriter out = new ByteWriter(128).putByte(WIRE_VERSION).putByte(kind.ordinal());
        out.putLong(identity == null ? 0 : identity.clusterId())
                .putString(self.id())
                .putString(node);
        body.accept(out);
        if (out.size() > Network.MAX_MESSAGE_BYTES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE, "a message of " + out.size() + " bytes is too large to send to " + node);
        }
        network.send(address, lane, out.finish());
    }

    private void receive(byte[] message) {
        try {
            dispatch(new ByteReader(message));
        } catch (MalformedBytesException e) {
            // Losing a message is always safe.
            LOG.warn("dropped a malformed message from another node", e);
        }
    }

    private void dispatch(ByteReader in) {
        if (in.remaining() < 2) {
            return;
        }
        int version = in.getByte();
        if (version != WIRE_VERSION) {
            warnOfVersion(version, in);
            return;
        }
        Kind kind = KINDS[in.getCount(KINDS.length - 1)];
        long clusterId = in.getLong();
        String from = in.getString();
        boolean forThisNode = in.getString().equals(self.id());
        boolean forming = kind == Kind.ASK_IDENTITY || kind == Kind.IDENTITY;
        Handler handler = handlers.get(kind);
        if (identity == null && kind == Kind.PING && forThisNode) {
            onInvitation.accept(in);
        } else if (handler != null && (forming || (forThisNode && isMember(clusterId, from)))) {
            handler.handle(from, in);
        }
    }

    private void warnOfVersion(int version, ByteReader rest) {
        long nowMs = clock.monotonicMs();
        if (nowMs >= nextVersionWarningMs) {
            nextVersionWarningMs = nowMs + VERSION_WARNING_GAP_MS;
            var _ = rest.getRaw(1 + Long.BYTES);
            LOG.error(
                    "node {} sends messages of version {}, but this node's are of version {}, so it is ignored;"
                            + " run the same release on every node",
                    rest.getString(),
                    version,
                    WIRE_VERSION);
        }
    }

    private boolean isMember(long clusterId, String node) {
        return identity != null
                && identity.clusterId() == clusterId
                && !identity.removed().contains(node);
    }
}
