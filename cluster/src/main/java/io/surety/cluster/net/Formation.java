package io.surety.cluster.net;

import io.surety.cluster.api.NodeAddress;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a node its cluster's {@link Identity}: from its disk, from a peer, or, once, by forming a new cluster. A node
 * never forms one by itself, or an emptied node would found a second. Used on the main loop.
 */
public final class Formation {
    private static final Logger LOG = LoggerFactory.getLogger(Formation.class);
    private static final String FILE = "identity";
    private static final int FORMAT_VERSION = 1;
    private static final Codec<Identity> CODEC = Codec.json(Identity.class);
    private static final long ASK_PERIOD_MS = 200;
    private static final int SEEDS_A_PERIOD = 3;
    private static final int SEED_BACK_OFF = 10;
    private static final int MAX_SEED_GAP_PERIODS = 25;
    private static final long FORM_TIMEOUT_MS = 5_000;
    private static final long FORM_TIMEOUT_PER_NODE_MS = 8;

    private final Platform platform;
    private final Messenger messenger;
    private final List<String> seeds;
    private final Waiters waiters;
    private final List<Consumer<Identity>> listeners = new ArrayList<>();
    private final Map<String, Boolean> formedByNode = new HashMap<>();
    private final Set<String> consulted = new HashSet<>();
    private List<NodeAddress> candidates = List.of();
    private int nextSeed;
    private int periods;
    private int nextSeedPeriod;
    private byte[] encoded = {};
    private boolean invited;
    private volatile @Nullable Identity identity;
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

    public Formation(Platform platform, Messenger messenger, List<String> seeds) {
        this.platform = platform;
        this.messenger = messenger;
        this.seeds = seeds;
        this.waiters = new Waiters(platform.mainLoop());
        messenger.handle(Messenger.Kind.ASK_IDENTITY, this::answer);
        messenger.handle(Messenger.Kind.IDENTITY, this::onAnswer);
        messenger.onInvitation(this::acceptInvitation);
    }

    /** The listener hears of the first identity, and of every change to it. */
    public void onChange(Consumer<Identity> listener) {
        listeners.add(listener);
    }

    public void start() {
        messenger.listen();
        byte[] stored = CheckedFile.read(platform.disk(), FILE, FORMAT_VERSION);
        if (stored != null) {
            ByteReader in = new ByteReader(stored);
            String owner = in.getString();
            if (!owner.equals(messenger.self().id())) {
                throw new IllegalStateException("this data directory belongs to node " + owner + ", not "
                        + messenger.self().id());
            }
            encoded = in.getRaw(in.remaining());
            announce(CODEC.decode(encoded));
        }
        // Nodes that were given one list of seeds start at different places in it.
        nextSeed = seeds.indexOf(messenger.self().peer());
        askAround();
    }

    /** Safe on any loop. */
    public Identity identity() {
        return Objects.requireNonNull(identity);
    }

    /** Takes a changed identity at once, and completes when it is durable. */
    public CompletableFuture<Boolean> update(Identity changed) {
        if (!changed.equals(identity)) {
            encoded = CODEC.encode(changed);
            ByteWriter out = new ByteWriter().putString(messenger.self().id()).putRaw(encoded, 0, encoded.length);
            Loop loop = platform.mainLoop();
            lastWrite = Async.then(
                    loop,
                    lastWrite,
                    _ -> Async.map(
                            loop, CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, out.toBytes()), _ -> true));
            loop.when(lastWrite, _ -> {});
            announce(changed);
        }
        return lastWrite.copy();
    }

    /** Forms a cluster, once every listed node has said that it belongs to none. */
    public CompletableFuture<Boolean> form(List<NodeAddress> nodes, boolean singleMachine) {
        checkFounders(nodes, singleMachine);
        formedByNode.clear();
        formedByNode.put(messenger.self().id(), false);
        candidates = List.copyOf(nodes);
        askCandidates();
        long timeoutMs = FORM_TIMEOUT_MS + FORM_TIMEOUT_PER_NODE_MS * nodes.size();
        CompletableFuture<Boolean> allFree = waiters.await(timeoutMs, "every listed node to answer", () -> {
            requireUnformed();
            return nodes.stream().allMatch(node -> formedByNode.containsKey(node.id())) ? true : null;
        });
        return Async.then(platform.mainLoop(), allFree, _ -> {
            requireUnformed();
            LOG.info("forming a cluster of {} nodes", nodes.size());
            return update(Identity.founding(platform.random().nextLong() | 1, singleMachine, nodes));
        });
    }

    /** Asks a node of this cluster who the members and controllers are, and who has been removed, for when no controller can say. */
    public void consult(String node, String address) {
        consulted.add(node);
        ask(address);
    }

    private void requireUnformed() {
        if (identity != null || formedByNode.containsValue(true)) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "a listed node already belongs to a cluster, and a cluster is formed only once");
        }
    }

    private void checkFounders(List<NodeAddress> nodes, boolean singleMachine) {
        if (nodes.size() < Identity.REPLICAS
                || nodes.stream().map(NodeAddress::id).distinct().count() < nodes.size()) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "a cluster needs 3 or more nodes, each with its own id");
        }
        if (!nodes.contains(messenger.self())) {
            throw new SuretyException(ErrorCode.BAD_REQUEST, "the list must include this node, " + messenger.self());
        }
        if (!singleMachine && nodes.stream().map(NodeAddress::host).distinct().count() < nodes.size()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    "two nodes share a host, so their copies would not be on two machines; give each node its own, or form the cluster as single-machine");
        }
    }

    private void askAround() {
        if (identity == null) {
            if (periods++ >= nextSeedPeriod) {
                askSeeds();
            }
            askCandidates();
            invited = false;
            platform.mainLoop().schedule(ASK_PERIOD_MS, this::askAround);
        }
    }

    /** Less and less often: all the nodes that wait for {@code surety init} may have the same seeds, and will be invited. */
    private void askSeeds() {
        for (int asked = 0; asked < Math.min(SEEDS_A_PERIOD, seeds.size()); asked++) {
            nextSeed = (nextSeed + 1) % seeds.size();
            ask(seeds.get(nextSeed));
        }
        nextSeedPeriod = periods + Math.min(periods / SEED_BACK_OFF, MAX_SEED_GAP_PERIODS);
    }

    private void askCandidates() {
        candidates.stream().filter(node -> !formedByNode.containsKey(node.id())).forEach(node -> ask(node.peer()));
    }

    /** One a period, since each answer lists all the members. */
    private void acceptInvitation(String address) {
        if (!invited) {
            invited = true;
            ask(address);
        }
    }

    private void ask(String address) {
        if (!address.equals(messenger.self().peer())) {
            messenger.sendTo(
                    address,
                    "",
                    Network.Lane.URGENT,
                    Messenger.Kind.ASK_IDENTITY,
                    out -> out.putString(messenger.self().peer()));
        }
    }

    private void answer(String from, ByteReader request) {
        messenger.sendTo(
                request.getString(),
                from,
                Network.Lane.URGENT,
                Messenger.Kind.IDENTITY,
                out -> out.putBoolean(identity != null).putRaw(encoded, 0, encoded.length));
    }

    private void onAnswer(String from, ByteReader answer) {
        boolean formed = answer.getBoolean();
        formedByNode.merge(from, formed, Boolean::logicalOr);
        if (formed && identity == null) {
            LOG.info("learnt of this node's cluster from {}", from);
            platform.mainLoop().when(update(CODEC.read(answer)), _ -> {});
        } else if (formed && consulted.remove(from)) {
            Identity theirs = CODEC.read(answer);
            if (theirs.clusterId() == identity().clusterId()) {
                platform.mainLoop().when(update(identity().including(theirs)), _ -> {});
            }
        }
        waiters.wake();
    }

    private void announce(Identity current) {
        identity = current;
        messenger.identify(current);
        List.copyOf(listeners).forEach(listener -> listener.accept(current));
    }
}
