package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.api.Release;
import io.surety.platform.Clock;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Addresses messages by node id. It drops those meant for another node or cluster, and those from a process that does
 * not {@link Holders hold} its id. Used on the main loop.
 */
public final class Messenger {
    private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);

    /** In every version, a message begins with this, its kind, its cluster's id and its sender's id. */
    private static final int WIRE_VERSION = 7;

    private static final long VERSION_WARNING_GAP_MS = 10_000;
    private static final int LARGEST_KEPT_BYTES = 3 << 20;

    /** Who handles a message. */
    public enum Kind {
        ASK_IDENTITY,
        IDENTITY,
        PING,
        PONG,
        CONSENSUS,
        REQUEST,
        REPLY,
        ENQUIRY,
        /** Answers the ping of a process that does not hold its id. */
        NOT_THE_HOLDER,
        ASK_PROMISE,
        PROMISE
    }

    /** Takes the messages of one kind. It must copy any bytes that it keeps. */
    public interface Handler {
        void handle(String from, ByteReader message);
    }

    private final Network network;
    private final Clock clock;
    private final NodeAddress self;
    private final Map<Kind, Handler> handlers = new TreeMap<>();
    private final GenerationFile generations;
    private final Generation generation;
    private final Holders holders;
    private final Level level;
    private @Nullable Identity identity;
    private @Nullable ByteWriter outgoing;
    private Consumer<String> onInvitation = _ -> {};
    private Consumer<String> onContest = _ -> {};
    private Consumer<String> onLeftBehind = _ -> {};
    private BiConsumer<Long, String> onOtherVersion = (_, _) -> {};
    private long listedHere = Envelope.NOTHING;
    private long nextVersionWarningMs = Long.MIN_VALUE;

    public Messenger(Platform platform, NodeAddress self, Release release) {
        this.network = platform.network();
        this.clock = platform.clock();
        this.self = self;
        this.level = new Level(release);
        this.generations = new GenerationFile(platform);
        this.generation = new Generation(platform, self.id(), generations);
        this.holders = new Holders(clock, generations);
    }

    public NodeAddress self() {
        return self;
    }

    Level level() {
        return level;
    }

    Generation generation() {
        return generation;
    }

    /** Called before anything is sent. */
    public void listen() {
        generations.read().forEach(this::hearOf);
        network.listen(this::receive);
    }

    /** The listener hears of nodes whose process seems to have ended. */
    void onGone(Consumer<String> listener) {
        network.onRefused(refused -> holders.at(refused).forEach(listener));
    }

    public void handle(Kind kind, Handler handler) {
        handlers.put(kind, handler);
    }

    /** Takes the address of each node that pings this one while it has no identity: that node counts it as a member. */
    void onInvitation(Consumer<String> listener) {
        onInvitation = listener;
    }

    /** Takes each id that a second process claims. Unless its holder is heard from soon, the other takes over. */
    void onContest(Consumer<String> listener) {
        onContest = listener;
    }

    /** Takes the address that this node has moved to since its directory was last used here. */
    void onLeftBehind(Consumer<String> listener) {
        onLeftBehind = listener;
    }

    /** Takes the cluster and the id of each node that sends a message of another version. */
    void onOtherVersion(BiConsumer<Long, String> listener) {
        onOtherVersion = listener;
    }

    /** Whether this process relies on its directory's word that it is the node at this address. */
    boolean reliesOnMemory() {
        return listedHere != Envelope.NOTHING && !generation.joined();
    }

    void identify(Identity current) {
        identity = current;
        listedHere = Envelope.NOTHING;
        Set<String> unconfirmed = Set.copyOf(current.unconfirmed());
        for (NodeAddress node : current.nodes()) {
            holders.list(node, !unconfirmed.contains(node.id()));
            if (node.id().equals(self.id())) {
                generation.hearOf(node.generation(), node.peer());
                listedHere = node.peer().equals(self.peer()) ? node.generation() : Envelope.NOTHING;
            }
        }
        if (current.controllers().contains(self.id())) {
            current.controllers().forEach(holders::store);
        }
    }

    /** Forgets the other nodes' generations, as an empty directory has. */
    void forgetFloors() {
        holders.forgetFloors();
        generations.forgetAllBut(self.id());
    }

    /** Where this node is, and those that it has heard from. */
    SortedMap<String, String> addressesHeard() {
        SortedMap<String, String> addresses = holders.addressesHeard();
        addresses.put(self.id(), self.peer());
        return addresses;
    }

    /** Takes another node's word for where one is, unless that one has been heard from. */
    void suggest(String node, String address) {
        if (!node.equals(self.id())) {
            holders.suggest(node, address);
        }
    }

    @Nullable
    String addressOf(String node) {
        return holders.addressOf(node);
    }

    public void send(String node, Network.Lane lane, Kind kind, Consumer<ByteWriter> body) {
        String address = holders.addressOf(node);
        if (address != null) {
            sendTo(address, node, lane, kind, body);
        }
    }

    void sendTo(String address, String node, Network.Lane lane, Kind kind, Consumer<ByteWriter> body) {
        ByteWriter out = outgoing == null ? new ByteWriter() : outgoing;
        outgoing = null;
        out.resize(0);
        out.putByte(WIRE_VERSION);
        new Envelope(
                        kind,
                        identity == null ? 0 : identity.clusterId(),
                        self.id(),
                        node,
                        self.peer(),
                        generation.value(),
                        generation.joined(),
                        reliesOnMemory() ? listedHere : Envelope.NOTHING,
                        identity != null && kind == Kind.CONSENSUS
                                ? holders.floorsFor(node, identity.controllers())
                                : Collections.emptySortedMap(),
                        level.value())
                .write(out);
        body.accept(out);
        if (out.size() > Network.MAX_MESSAGE_BYTES) {
            throw new SuretyException(
                    ErrorCode.TOO_LARGE, "a message of " + out.size() + " bytes is too large to send to " + node);
        }
        network.send(address, lane, out.reserve(0), out.size());
        outgoing = out.size() <= LARGEST_KEPT_BYTES ? out : null;
    }

    private void receive(byte[] bytes, int length) {
        try {
            dispatch(new ByteReader(bytes, 0, length));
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
            var _ = in.getByte();
            long clusterId = in.getLong();
            String from = in.getString();
            warnOfVersion(version, from);
            onOtherVersion.accept(clusterId, from);
            return;
        }
        Envelope envelope = Envelope.read(in);
        Kind kind = envelope.kind();
        if (kind == Kind.ASK_IDENTITY || kind == Kind.IDENTITY) {
            deliver(envelope, in);
            return;
        }
        network.noteAddressee(envelope.to().equals(self.id()) && !isOfAnotherCluster(envelope));
        if (!envelope.to().equals(self.id()) || envelope.from().equals(self.id())) {
            return;
        } else if (kind == Kind.ASK_PROMISE || kind == Kind.PROMISE) {
            deliver(envelope, in);
        } else if (identity == null) {
            if (kind == Kind.PING) {
                onInvitation.accept(envelope.address());
            }
        } else if (identity.clusterId() == envelope.clusterId()
                && !identity.removed().contains(envelope.from())) {
            // The directory of a process that has yet to join may be of a history that was given up.
            if (envelope.level() > level.value() && envelope.joined()) {
                level.reach(envelope.level(), "its cluster");
            }
            if (kind == Kind.NOT_THE_HOLDER) {
                onNotTheHolder(envelope.joined(), in);
            } else {
                admit(envelope, in);
            }
        }
    }

    private boolean isOfAnotherCluster(Envelope envelope) {
        return identity != null && envelope.clusterId() != 0 && envelope.clusterId() != identity.clusterId();
    }

    private void deliver(Envelope envelope, ByteReader body) {
        Handler handler = handlers.get(envelope.kind());
        if (handler != null) {
            handler.handle(envelope.from(), body);
        }
    }

    private void admit(Envelope envelope, ByteReader body) {
        Holders.Standing standing = holders.hear(envelope);
        if (standing != Holders.Standing.HOLDER) {
            if (standing == Holders.Standing.OUTRANKED && mayKnowBetter(envelope)) {
                deliver(envelope, body);
            } else if (envelope.kind() == Kind.PING) {
                refuse(envelope, standing);
            }
            return;
        }
        envelope.known().forEach(this::hearOf);
        // The control group votes before it has a map, so its floors must be on disk.
        List<String> controllers = Objects.requireNonNull(identity).controllers();
        boolean mayBeControl =
                !envelope.joined() || (controllers.contains(self.id()) && controllers.contains(envelope.from()));
        if (envelope.kind() != Kind.CONSENSUS || !mayBeControl || holders.store(envelope.from())) {
            deliver(envelope, body);
        } else {
            ByteReader kept = new ByteReader(body.getRaw(body.remaining()));
            generations.afterWrite(() -> admit(envelope, kept));
        }
    }

    /**
     * Until its directory has been checked, this node's floors may be of a history that was given up, and only the nodes
     * that they shut out can say so. It lets none of those vote.
     */
    private boolean mayKnowBetter(Envelope envelope) {
        return !generation.joined()
                && envelope.kind() != Kind.CONSENSUS
                && envelope.joined()
                && envelope.address().equals(holders.addressOf(envelope.from()));
    }

    private void refuse(Envelope ping, Holders.Standing standing) {
        if (standing != Holders.Standing.OUTRANKED) {
            onContest.accept(ping.from());
        }
        if (standing == Holders.Standing.CHALLENGER) {
            return;
        }
        sendTo(
                ping.address(),
                ping.from(),
                Network.Lane.URGENT,
                Kind.NOT_THE_HOLDER,
                out -> out.putLong(ping.generation())
                        .putLong(holders.floorOf(ping.from()))
                        .putString(lastAddressOf(ping.from()))
                        .putBoolean(standing == Holders.Standing.LEFT_BEHIND));
    }

    /** Only a node that has joined can stop this process. Another's directory may be of a history that was given up. */
    private void onNotTheHolder(boolean fromJoined, ByteReader notice) {
        long refused = notice.getLong();
        long floor = notice.getLong();
        String address = notice.getString();
        if (notice.getBoolean()) {
            if (reliesOnMemory()) {
                onLeftBehind.accept(address);
                holders.forgetUnheardAddresses();
            }
        } else if (refused == generation.value()) {
            if (floor < refused) {
                generation.refusedFor(address);
            }
            if (fromJoined) {
                generation.hearOf(floor, address);
            } else {
                var _ = generation.raiseAbove(floor);
            }
        }
    }

    void hearOf(String node, long floor) {
        if (node.equals(self.id())) {
            generation.hearOf(floor, lastAddressOf(node));
        } else {
            holders.raise(node, floor);
        }
    }

    private String lastAddressOf(String node) {
        return Objects.requireNonNullElse(holders.addressOf(node), "an unknown address");
    }

    private void warnOfVersion(int version, String from) {
        long nowMs = clock.monotonicMs();
        if (nowMs >= nextVersionWarningMs) {
            nextVersionWarningMs = nowMs + VERSION_WARNING_GAP_MS;
            LOG.error(
                    "node {} sends messages of version {}, but this node's are of version {}, so it is ignored;"
                            + " run the same release on every node",
                    from,
                    version,
                    WIRE_VERSION);
        }
    }
}
