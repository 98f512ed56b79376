package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.api.Release;
import io.surety.api.WrongStartException;
import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.CheckedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

    /**
     * This file is read first and written at every start. Its version keeps the releases before levels off the whole
     * directory, and its level keeps off the others that cannot read it.
     */
    private static final int FORMAT_VERSION = 5;

    private static final int FIRST_WITH_LINEAGE = 3;
    private static final int OLDEST_FORMAT_VERSION = 1;
    private static final Codec<Identity> CODEC = Codec.json(Identity.class);
    private static final long ASK_PERIOD_MS = 200;
    private static final int SEEDS_A_PERIOD = 3;
    private static final int SEED_BACK_OFF = 10;
    private static final int MAX_SEED_GAP_PERIODS = 25;

    /** A node at its old address asks its seeds only if it has not joined after this many periods. */
    private static final int PERIODS_TO_JOIN = 25;

    private static final String AWAITS_UPGRADE =
            "this node's directory is from an earlier release, and stays unchanged until most control nodes run this one";

    private static final Codec<SortedMap<String, String>> ADDRESSES = Codec.STRING.mapTo(Codec.STRING);

    private final Platform platform;
    private final Messenger messenger;
    private final List<String> seeds;
    private final Founding founding;
    private final List<Consumer<Identity>> listeners = new ArrayList<>();
    private final CompletableFuture<Boolean> upgraded = new CompletableFuture<>();
    private int nextSeed;
    private long periods;
    private long nextSeedPeriod;
    private byte[] encoded = {};
    private boolean invited;
    private boolean withheld;
    private boolean remembers;
    private boolean predatesLineage;
    private volatile @Nullable Identity identity;
    /** Set while a directory of an earlier release waits for its cluster to be upgraded. */
    private @Nullable UpgradeGate gate;

    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(true);

    public Formation(Platform platform, Messenger messenger, List<String> seeds) {
        this.platform = platform;
        this.messenger = messenger;
        this.seeds = seeds;
        this.founding = new Founding(platform, messenger, () -> identity != null || gate != null);
        messenger.handle(Messenger.Kind.ASK_IDENTITY, this::answer);
        messenger.handle(Messenger.Kind.IDENTITY, this::onAnswer);
        messenger.onInvitation(this::acceptInvitation);
        messenger.onLeftBehind(this::leftBehind);
        messenger.level().onRise(() -> {
            if (identity != null) {
                store();
            }
        });
        messenger.onOtherVersion((clusterId, node) -> {
            if (gate != null) {
                gate.noteAnotherRelease(clusterId, node);
            }
        });
    }

    /** The listener hears of the first identity, and of every change to it. */
    public void onChange(Consumer<Identity> listener) {
        listeners.add(listener);
    }

    public void start() {
        messenger.listen();
        CheckedFile.Versioned stored = CheckedFile.read(platform.disk(), FILE, OLDEST_FORMAT_VERSION, FORMAT_VERSION);
        if (stored != null) {
            ByteReader in = new ByteReader(stored.content());
            String owner = in.getString();
            if (!owner.equals(messenger.self().id())) {
                throw new WrongStartException("this data directory belongs to node " + owner + ", not "
                        + messenger.self().id());
            }
            messenger.level().reach(levelOf(stored), "its directory");
            Identity read = codecOf(stored).read(in);
            predatesLineage = stored.version() < FIRST_WITH_LINEAGE;
            lastWrite = predatesLineage ? upgraded : lastWrite;
            Identity last = stored.version() == OLDEST_FORMAT_VERSION ? read.undated() : read;
            remembers = true;
            gate = new UpgradeGate(last.lists(messenger.self()) ? last : last.doubtingAll(), owner);
            if (stored.version() == FORMAT_VERSION || gate.isOpen()) {
                open(gate);
            } else {
                LOG.info(AWAITS_UPGRADE);
            }
        }
        // Nodes that were given one list of seeds start at different places in it.
        nextSeed = seeds.indexOf(messenger.self().peer());
        askAround();
    }

    /** Why this node has no identity yet. */
    public String whyUnformed() {
        return gate != null
                ? AWAITS_UPGRADE
                : "this node belongs to no cluster yet: it waits for `surety init`, or to hear from its cluster";
    }

    private void open(UpgradeGate passed) {
        gate = null;
        periods = 0;
        nextSeedPeriod = 0;
        platform.mainLoop().when(update(passed.stored()), _ -> {});
    }

    /** What a directory that no node runs on says of its cluster; null if nothing. */
    public static @Nullable Identity storedOn(Disk disk) {
        CheckedFile.Versioned stored = CheckedFile.read(disk, FILE, OLDEST_FORMAT_VERSION, FORMAT_VERSION);
        if (stored == null) {
            return null;
        }
        Level.require(Release.UNNAMED, levelOf(stored), "the directory");
        ByteReader in = new ByteReader(stored.content());
        var _ = in.getString();
        return codecOf(stored).read(in);
    }

    /** It can be read whatever a later level has made of the JSON before it. */
    private static int levelOf(CheckedFile.Versioned stored) {
        ByteReader in = new ByteReader(stored.content());
        var _ = in.getString();
        var _ = in.getBytes();
        return stored.version() < FORMAT_VERSION ? Release.FIRST_LEVEL : in.getCount(Integer.MAX_VALUE);
    }

    private static Codec<Identity> codecOf(CheckedFile.Versioned stored) {
        return stored.version() < FORMAT_VERSION ? Codec.jsonBeforeLevels(Identity.class) : CODEC;
    }

    /** Safe on any loop. */
    public Identity identity() {
        return Objects.requireNonNull(identity);
    }

    /** Whether a release before 0.3 was the last to use this directory. */
    public boolean predatesLineage() {
        return predatesLineage;
    }

    /** Says that the rest of such a directory has been brought up to date. Only then does this file say so. */
    public void upgraded() {
        upgraded.complete(true);
    }

    public NodeAddress self() {
        return messenger.self();
    }

    /** Takes a changed identity at once, and completes when it is durable. */
    public CompletableFuture<Boolean> update(Identity told) {
        Identity changed = told.unconfirmed().isEmpty() ? told : told.confirmedBy(messenger.addressesHeard());
        if (!changed.equals(identity)) {
            encoded = CODEC.encode(changed);
            store();
            announce(changed);
        }
        return lastWrite.copy();
    }

    /** Keeps from others an identity that is from a history that was given up. It matters until the node joins. */
    public void setWithheld(boolean withhold) {
        withheld = withhold;
    }

    /** Drops the generations, removals and version that this directory has from a history that may have been given up. */
    public void forgetHistory() {
        remembers = false;
        withheld = false;
        platform.mainLoop().when(update(identity().forgettingHistory(self().id())), _ -> {});
        messenger.forgetFloors();
    }

    public void copyTo(String folder) {
        platform.mainLoop()
                .when(CheckedFile.write(platform.disk(), folder + "/" + FILE, FORMAT_VERSION, stored()), _ -> {});
    }

    /** Forms a cluster, once every listed node has said that it belongs to none. */
    public CompletableFuture<Boolean> form(List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy) {
        return form(nodes, singleMachine, redundancy, () -> platform.random().nextLong() | 1);
    }

    /** The same, with an id that is random and odd. */
    public CompletableFuture<Boolean> form(
            List<NodeAddress> nodes, boolean singleMachine, Redundancy redundancy, LongSupplier clusterId) {
        Founders.requireFit(nodes, singleMachine, redundancy);
        Loop loop = platform.mainLoop();
        CompletableFuture<Boolean> agreed = founding.agree(nodes, () -> {
            LOG.info("forming a cluster of {} nodes", nodes.size());
            messenger.level().reach(messenger.level().release().level(), "its cluster");
            loop.when(update(Identity.founding(clusterId.getAsLong(), singleMachine, nodes, redundancy)), _ -> {});
        });
        return Async.then(loop, agreed, _ -> lastWrite.copy());
    }

    /** Asks a node of this cluster who the members and controllers are, and where, for when no controller can say. */
    public void consult(String node) {
        String address = messenger.addressOf(node);
        if (address != null) {
            ask(address);
        }
    }

    private void store() {
        byte[] content = stored();
        Loop loop = platform.mainLoop();
        lastWrite = Async.then(
                loop,
                lastWrite,
                _ -> Async.map(loop, CheckedFile.write(platform.disk(), FILE, FORMAT_VERSION, content), _ -> true));
        loop.when(lastWrite, _ -> {});
    }

    private byte[] stored() {
        return new ByteWriter()
                .putString(messenger.self().id())
                .putRaw(encoded, 0, encoded.length)
                .putVarint(messenger.level().value())
                .toBytes();
    }

    private void askAround() {
        if (gate != null) {
            gate.addressesToAsk().forEach(this::ask);
        }
        Identity known = identity;
        boolean doubting = known != null && !known.unconfirmed().isEmpty();
        boolean lost = !messenger.generation().joined()
                && (known == null || known.hasMoved(messenger.self()) || periods >= PERIODS_TO_JOIN);
        if (periods++ >= nextSeedPeriod && (doubting || lost)) {
            askSeeds();
            if (known != null && doubting) {
                // A controller hears from nodes that no seed does.
                consult(known.controllers()
                        .get(platform.random().nextInt(known.controllers().size())));
            }
        }
        invited = false;
        platform.mainLoop().schedule(ASK_PERIOD_MS, this::askAround);
    }

    /** Less and less often: all the nodes that wait for {@code surety init} may have the same seeds, and will be invited. */
    private void askSeeds() {
        for (int asked = 0; asked < Math.min(SEEDS_A_PERIOD, seeds.size()); asked++) {
            nextSeed = (nextSeed + 1) % seeds.size();
            ask(seeds.get(nextSeed));
        }
        nextSeedPeriod = periods + Math.min(periods / SEED_BACK_OFF, MAX_SEED_GAP_PERIODS);
    }

    /** So this process is at a new address after all, and only its seeds can say whether it is to be the node or a copy. */
    private void leftBehind(String address) {
        LOG.warn(
                "this node has run at {} since its directory was here, so it finds the others through --seeds",
                address);
        platform.mainLoop()
                .when(update(identity().moving(messenger.self().id(), address).doubtingAll()), _ -> {});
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
        if (gate != null) {
            gate.noteThisRelease(from);
            if (gate.isOpen()) {
                open(gate);
            }
        }
        if (identity != null && (!withheld || messenger.generation().joined())) {
            messenger.sendTo(
                    request.getString(),
                    from,
                    Network.Lane.URGENT,
                    Messenger.Kind.IDENTITY,
                    out -> ADDRESSES.write(
                            out.putLong(identity().clusterId())
                                    .putVarint(messenger.level().value())
                                    .putRaw(encoded, 0, encoded.length)
                                    .putBoolean(messenger.reliesOnMemory())
                                    .putBoolean(messenger.generation().joined()),
                            messenger.addressesHeard()));
        }
    }

    private void onAnswer(String from, ByteReader answer) {
        long clusterId = answer.getLong();
        int level = answer.getCount(Integer.MAX_VALUE);
        if (identity == null && (gate == null || gate.stored().clusterId() == clusterId)) {
            messenger.level().reach(level, "its cluster");
        }
        Identity theirs = CODEC.read(answer);
        boolean fromMemory = answer.getBoolean();
        boolean joined = answer.getBoolean();
        SortedMap<String, String> addresses = ADDRESSES.read(answer);
        if (gate != null) {
            // Only a node that is past its own gate answers.
            if (theirs.clusterId() == gate.stored().clusterId()) {
                open(gate);
            }
            return;
        }
        if (identity == null) {
            LOG.info("learnt of this node's cluster from {}", from);
        } else if (theirs.clusterId() != identity.clusterId()) {
            return;
        }
        // A node that was added after a backup would pass on the removals and moves that a restore is to give up.
        Identity own = Objects.requireNonNullElse(identity, theirs);
        Identity known = joined || !remembers || own.hasMember(from) ? own.including(theirs) : own;
        Map<String, String> trusted = new HashMap<>();
        if (!fromMemory) {
            theirs.confirmedNodes().forEach(node -> trusted.put(node.id(), node.peer()));
        }
        trusted.putAll(addresses);
        platform.mainLoop().when(update(known.confirmedBy(trusted)), _ -> {});
        if (!messenger.generation().joined()) {
            addresses.forEach(messenger::suggest);
        }
    }

    private void announce(Identity current) {
        identity = current;
        messenger.identify(current);
        List.copyOf(listeners).forEach(listener -> listener.accept(current));
    }
}
