package io.surety.mesh;

import io.surety.api.NodeAddress;
import io.surety.platform.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which process holds each other node's id, and where. Once this node has let a {@link Generation} vote, or knows that
 * the controller has admitted it, it never again hears a lower one. By the time that a starting replica takes part,
 * every majority has a voter that knows of it, and tells whoever it elects. The rule is checked in
 * {@code checks/models/one-process-an-id.pml}, and for five voters in {@code models/guard.pml}. Used on the main loop.
 */
final class Holders {
    private static final Logger LOG = LoggerFactory.getLogger(Holders.class);

    /** How long the holder must stay silent, while it is being asked, before a process elsewhere may take over. */
    private static final long TAKEOVER_MS = 500;

    /** So that this node's own pause is not taken for the holder's silence. */
    private static final long MOST_SILENCE_A_PING_MS = TAKEOVER_MS / 2;

    /** What a message's sender is to its id. */
    enum Standing {
        HOLDER,
        /** Lower than a generation that has been accepted. */
        OUTRANKED,
        /** Higher, but on a directory from before its node moved away, which it does not know. It may be a copy. */
        LEFT_BEHIND,
        /** Higher, but elsewhere, and the holder has yet to answer or to stay silent for long enough. */
        CHALLENGER,
        /** The same, but the holder has lately answered a challenge. */
        RIVAL
    }

    private static final class Holder {
        @Nullable
        String address;

        long floor;

        /** The latest generation that was heard or listed. The floor may be later, by another node's word. */
        long located;

        boolean heard;
        boolean joined;
        long silentMs;
        long contestedAtMs = Hearsay.NEVER;
        long defendedAtMs = Hearsay.NEVER;
    }

    private final Clock clock;
    private final GenerationFile file;
    private final Map<String, Holder> holders = new HashMap<>();

    Holders(Clock clock, GenerationFile file) {
        this.clock = clock;
        this.file = file;
    }

    @Nullable
    String addressOf(String node) {
        Holder holder = holders.get(node);
        return holder == null ? null : holder.address;
    }

    List<String> at(String address) {
        return holders.keySet().stream()
                .filter(node -> address.equals(addressOf(node)))
                .toList();
    }

    /** The lowest generation that is still heard. */
    long floorOf(String node) {
        return holderOf(node).floor;
    }

    /** Takes a member as the controller admitted it. Its own messages may have told of a later process already. */
    void list(NodeAddress node, boolean confirmed) {
        Holder holder = holderOf(node.id());
        boolean isNews = node.generation() > holder.floor
                || (node.generation() == holder.floor && holder.located < holder.floor);
        if (confirmed && (holder.address == null || isNews)) {
            holder.address = node.peer();
        }
        holder.located = Math.max(holder.located, node.generation());
        raise(node.id(), node.generation());
    }

    void suggest(String node, String address) {
        Holder holder = holderOf(node);
        if (!holder.heard) {
            holder.address = address;
        }
    }

    void forgetFloors() {
        holders.values().forEach(holder -> holder.floor = 0);
    }

    void forgetUnheardAddresses() {
        holders.values().stream().filter(holder -> !holder.heard).forEach(holder -> holder.address = null);
    }

    SortedMap<String, String> addressesHeard() {
        SortedMap<String, String> addresses = new TreeMap<>();
        holders.forEach((node, holder) -> {
            if (holder.heard && holder.address != null) {
                addresses.put(node, holder.address);
            }
        });
        return addresses;
    }

    void raise(String node, long generation) {
        Holder holder = holderOf(node);
        holder.floor = Math.max(holder.floor, generation);
    }

    /** Judges a message's sender, and follows it if it holds its id. */
    Standing hear(Envelope message) {
        Holder holder = holderOf(message.from());
        if (message.generation() < holder.floor) {
            return Standing.OUTRANKED;
        }
        boolean elsewhere = holder.address != null && !holder.address.equals(message.address());
        if (elsewhere && message.generation() > holder.floor) {
            if (message.remembered() != Envelope.NOTHING && message.remembered() < holder.floor) {
                return Standing.LEFT_BEHIND;
            }
            if (message.kind() != Messenger.Kind.PING || !hasFallenSilent(holder)) {
                return clock.monotonicMs() - holder.defendedAtMs < 2 * TAKEOVER_MS
                        ? Standing.RIVAL
                        : Standing.CHALLENGER;
            }
            LOG.warn(
                    "node {} is silent at {}, so the process at {} takes over its id",
                    message.from(),
                    holder.address,
                    message.address());
        } else if (holder.contestedAtMs != Hearsay.NEVER) {
            holder.defendedAtMs = clock.monotonicMs();
        }
        holder.address = message.address();
        holder.located = message.generation();
        holder.heard = true;
        holder.joined = message.joined();
        holder.silentMs = 0;
        holder.contestedAtMs = Hearsay.NEVER;
        if (message.joined() || message.kind() == Messenger.Kind.CONSENSUS) {
            holder.floor = message.generation();
        }
        return Standing.HOLDER;
    }

    /** Whether a restart would keep a node's floor. If not, it soon will. */
    boolean store(String node) {
        return file.store(node, floorOf(node));
    }

    /** Some nodes' floors, for a node that has not joined. It has no map to take them from, and its disk may be old. */
    SortedMap<String, Long> floorsFor(String addressee, List<String> nodes) {
        SortedMap<String, Long> floors = new TreeMap<>();
        if (!holderOf(addressee).joined) {
            nodes.forEach(node -> floors.put(node, floorOf(node)));
        }
        return floors;
    }

    private boolean hasFallenSilent(Holder holder) {
        long nowMs = clock.monotonicMs();
        if (holder.contestedAtMs != Hearsay.NEVER) {
            holder.silentMs += Math.min(nowMs - holder.contestedAtMs, MOST_SILENCE_A_PING_MS);
        }
        holder.contestedAtMs = nowMs;
        return holder.silentMs >= TAKEOVER_MS;
    }

    private Holder holderOf(String node) {
        return holders.computeIfAbsent(node, _ -> new Holder());
    }
}
