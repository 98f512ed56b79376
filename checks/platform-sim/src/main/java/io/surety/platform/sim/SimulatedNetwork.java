package io.surety.platform.sim;

import io.surety.platform.Network.Lane;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Carries messages between machines. A cut also loses the messages that are on their way. */
public final class SimulatedNetwork {
    /** A reordered message is held for up to this many times the longest delay. */
    private static final int REORDER_DELAYS = 10;

    private static final long IDLE_AFTER_MS = 30_000;

    private record Direction(String from, String to) {}

    private static final class Link {
        final long[] lastArrivalUs = new long[Lane.values().length];
        boolean cut;
        long addedDelayMs;
        long idleAtUs;
        long openAtUs;
    }

    private static final class Narrow {
        final int megabits;
        long freeAtUs;

        Narrow(int megabits) {
            this.megabits = megabits;
        }
    }

    private final Map<String, Narrow> narrows = new HashMap<>();
    private final EventQueue events;
    private final RandomGenerator random;
    private final Map<String, SimulatedMachine> machines;
    private final Map<Direction, Link> links = new HashMap<>();
    private NetworkConditions conditions = NetworkConditions.HEALTHY;
    private long maxOpeningUs;
    private BiConsumer<String, byte[]> eavesdropper = (_, _) -> {};
    private Predicate<byte[]> lost = _ -> false;

    SimulatedNetwork(EventQueue events, RandomGenerator random, Map<String, SimulatedMachine> machines) {
        this.events = events;
        this.random = random;
        this.machines = machines;
    }

    public void setConditions(NetworkConditions conditions) {
        this.conditions = conditions;
    }

    /** From now on, a link that has been idle for half a minute loses its messages for up to so long, as it opens. */
    public void openLinksSlowly(long maxMs) {
        maxOpeningUs = maxMs * 1000;
    }

    /** The listener sees every message that is sent from now on, with the address that it is for. */
    public void eavesdrop(BiConsumer<String, byte[]> listener) {
        eavesdropper = listener;
    }

    /** From now on loses the messages that pass a test, in place of those that passed the last one. */
    public void lose(Predicate<byte[]> which) {
        lost = which;
    }

    /** Hands a machine a message that no other has sent. */
    public void forge(String address, byte[] message) {
        SimulatedMachine receiver = Objects.requireNonNull(machines.get(address));
        events.at(events.nowUs(), () -> receiver.deliver(message));
    }

    /** Loses messages in this one direction. */
    public void cut(String from, String to) {
        link(from, to).cut = true;
    }

    /** Cuts a machine off, both ways, from all the others that exist now. */
    public void isolate(String address) {
        for (String other : machines.keySet()) {
            if (!other.equals(address)) {
                cut(address, other);
                cut(other, address);
            }
        }
    }

    public void heal(String from, String to) {
        link(from, to).cut = false;
    }

    /** Adds a delay to all that a machine sends. */
    public void delaySending(String address, long ms) {
        machines.keySet().forEach(to -> link(address, to).addedDelayMs = ms);
    }

    /** What a machine sends takes turns on a link of so many megabits a second. */
    public void narrowSending(String address, int megabits) {
        narrows.put(address, new Narrow(megabits));
    }

    /** Ends every cut. The conditions stay. */
    public void healAll() {
        links.values().forEach(link -> link.cut = false);
    }

    void send(SimulatedMachine sender, String address, Lane lane, byte[] message) {
        sender.sent().count(message);
        eavesdropper.accept(address, message);
        events.trace(Arrays.hashCode(message));
        SimulatedMachine receiver = machines.get(address);
        Link link = link(sender.address(), address);
        if (receiver == null || link.cut || lost.test(message) || isOpening(link) || happens(conditions.loss())) {
            return;
        }
        long queuedUs = queuedUs(sender.address(), message.length);
        for (int copies = happens(conditions.duplication()) ? 2 : 1; copies > 0; copies--) {
            byte[] copy = message.clone();
            events.at(arrivalUs(link, lane, queuedUs), () -> {
                if (!link.cut) {
                    receiver.deliver(copy);
                }
            });
        }
    }

    private boolean isOpening(Link link) {
        if (maxOpeningUs > 0 && events.nowUs() >= link.idleAtUs) {
            link.openAtUs = events.nowUs() + random.nextLong(maxOpeningUs);
        }
        link.idleAtUs = events.usAfter(IDLE_AFTER_MS);
        return events.nowUs() < link.openAtUs;
    }

    private long queuedUs(String sender, int bytes) {
        Narrow narrow = narrows.get(sender);
        if (narrow == null) {
            return 0;
        }
        narrow.freeAtUs = Math.max(narrow.freeAtUs, events.nowUs()) + 8L * bytes / narrow.megabits;
        return narrow.freeAtUs - events.nowUs();
    }

    private long arrivalUs(Link link, Lane lane, long queuedUs) {
        long arrivalUs = queuedUs
                + events.usAfter(link.addedDelayMs)
                + random.nextLong(conditions.minDelayUs(), conditions.maxDelayUs() + 1);
        if (happens(conditions.reordering())) {
            return arrivalUs + random.nextLong(REORDER_DELAYS * conditions.maxDelayUs() + 1);
        }
        link.lastArrivalUs[lane.ordinal()] = Math.max(arrivalUs, link.lastArrivalUs[lane.ordinal()]);
        return link.lastArrivalUs[lane.ordinal()];
    }

    private boolean happens(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    private Link link(String from, String to) {
        return links.computeIfAbsent(new Direction(from, to), unused -> new Link());
    }
}
