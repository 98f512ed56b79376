package io.surety.simulation.faults;

import io.surety.api.Gateway;
import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.setup.Dice;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Strikes at random moments, whether or not the cluster has recovered from the last blow. */
public final class Faults implements Schedule {
    /** Longer than the controller waits before it rebuilds an absent node's copies. */
    private static final int MINUTES_MS = 130_000;

    private final Calls calls;
    private final Dice dice;
    private final Machines machines;
    private final Destruction destruction;
    private final Dice drainDice;
    private final Reshaping reshaping;
    private final Dice laggardDice;
    private final Noise noise;
    private final Dice spareDice;
    private final Dice mountDice;
    private final List<Fault> kinds;
    private final int meanGapMs;
    private final int nodeWithBadClock;
    private final Map<Fault, Long> struck = new EnumMap<>(Fault.class);
    private Runnable onStrike = () -> {};
    private long lastStrikeMs;
    private long overAtMs;
    private boolean longOutageDue;

    /** The schedule has randomness of its own, so that a seed keeps its faults when the code under test changes. */
    public Faults(Calls calls, Machines machines, SplittableRandom random) {
        this.calls = calls;
        this.dice = new Dice(random.split());
        this.machines = machines;
        this.destruction = new Destruction(calls, machines, new Dice(random.split()));
        this.drainDice = new Dice(random.split());
        this.reshaping = new Reshaping(calls, machines, new Dice(random.split()));
        this.laggardDice = new Dice(random.split());
        this.noise = new Noise(calls, machines, new Dice(random.split()));
        this.spareDice = new Dice(random.split());
        this.mountDice = new Dice(random.split());
        // A few kinds in each scenario meet each other more often than all kinds would.
        this.kinds = dice.shuffled(Fault.brief()).subList(0, dice.between(2, 10));
        this.meanGapMs = dice.roughlyBetween(700, 5_000);
        this.nodeWithBadClock = dice.pick(machines.nodes());
        this.longOutageDue = dice.chance(machines.nodes().size() > 3 ? 0.06 : 0.01);
    }

    @Override
    public int start(boolean snapshotsAreFrequent) {
        int forMs = dice.chance(0.05) ? 60_000 : dice.between(8_000, 22_000);
        lastStrikeMs = calls.nowMs() + forMs;
        planNext();
        if (machines.nodes().size() > 3 && drainDice.chance(machines.hasLongHistory() ? 0.7 : 0.4)) {
            calls.after(
                    drainDice.between(0, forMs / 2), () -> Reshaping.drain(calls, drainDice.pick(machines.nodes())));
        }
        if (snapshotsAreFrequent && laggardDice.chance(0.7)) {
            calls.after(laggardDice.between(0, 4_000), this::strikeBehindLaggards);
        }
        if (spareDice.chance(0.25)) {
            calls.after(spareDice.between(0, forMs / 2), this::startSecondProcess);
        }
        if (mountDice.chance(0.25)) {
            calls.after(mountDice.between(0, forMs / 2), this::bootTwoWithoutDisks);
        }
        if (noise.start()) {
            calls.tell(Fault.NOISY_CPU.toString());
            struck.put(Fault.NOISY_CPU, 1L);
        }
        reshaping.start(forMs, machines.hasLongHistory());
        return forMs;
    }

    @Override
    public boolean over() {
        return calls.nowMs() > Math.max(lastStrikeMs, overAtMs) && destruction.over() && reshaping.over();
    }

    @Override
    public void onStrike(Runnable listener) {
        onStrike = listener;
    }

    @Override
    public String obstacle() {
        return "a lost node cannot be removed";
    }

    @Override
    public Map<Fault, Long> struck() {
        return struck;
    }

    private void strikeBehindLaggards() {
        Fault fault = Fault.EMPTY_DISK_BEHIND_LAGGARDS;
        if (destruction.intact()) {
            calls.tell(fault.toString());
            struck.merge(fault, 1L, Long::sum);
            overAtMs = Math.max(overAtMs, calls.nowMs() + destruction.emptyBehindLaggards(laggardDice));
        }
    }

    /** Only of three nodes. Of more, they would save other partitions' readings on directories that are then dropped. */
    private void bootTwoWithoutDisks() {
        Fault fault = Fault.TWO_DISKS_NOT_MOUNTED;
        if (destruction.intact() && calls.cluster().size() == 3) {
            calls.tell(fault.toString());
            struck.merge(fault, 1L, Long::sum);
            destruction.bootTwoWithoutDisks(mountDice);
        }
    }

    /** Only beside a process that has joined. One that has not could as well displace the spare. */
    private void startSecondProcess() {
        List<Integer> order = spareDice.shuffled(machines.nodes());
        int node = order.getFirst();
        Gateway first = calls.cluster().gateway(node);
        calls.once(
                first.status(),
                status -> {
                    boolean stillRuns = machines.get(node).isUp()
                            && first.equals(calls.cluster().gateway(node));
                    if (status.serving() && stillRuns && destruction.intact() && !over()) {
                        calls.tell(Fault.SECOND_PROCESS.toString());
                        struck.merge(Fault.SECOND_PROCESS, 1L, Long::sum);
                        destruction.replaceFrozen(order, spareDice);
                    }
                },
                _ -> {});
    }

    private void planNext() {
        long atMs = calls.nowMs() + dice.between(0, 2 * meanGapMs);
        if (dice.chance(0.4)) {
            // Most of the dataflow's work is done in the moments after a second closes.
            atMs = Math.ceilDiv(atMs, 1000) * 1000 + dice.between(0, 25);
        }
        if (atMs < lastStrikeMs) {
            calls.after(atMs - calls.nowMs(), () -> {
                strike(dice.pick(kinds));
                planNext();
            });
        }
    }

    private void strike(Fault wanted) {
        Fault fault = wanted.destroys() && !destruction.allows(wanted) ? Fault.KILL : wanted;
        List<Integer> order = dice.shuffled(machines.nodes());
        int ms = dice.chance(0.5) ? dice.roughlyBetween(100, 3_000) : dice.between(2_000, 7_000);
        if (longOutageDue
                && EnumSet.of(Fault.KILL, Fault.PAUSE, Fault.ISOLATION).contains(fault)) {
            longOutageDue = false;
            ms = MINUTES_MS;
            lastStrikeMs += MINUTES_MS;
        }
        calls.tell(fault + " for " + ms + " ms, nodes in the order "
                + order.stream().map(calls.cluster()::id).toList());
        struck.merge(fault, 1L, Long::sum);
        overAtMs = Math.max(overAtMs, calls.nowMs() + ms);
        onStrike.run();
        inflict(fault, order, ms);
    }

    private void inflict(Fault fault, List<Integer> order, int ms) {
        int node = order.getFirst();
        List<Integer> one = List.of(node);
        List<Integer> some = order.subList(0, dice.between(1, order.size() - 1));
        SimulatedDisk disk = machines.get(node).disk();
        switch (fault) {
            case NOISY_CPU -> throw new IllegalArgumentException(fault + " has no start or end");
            case KILL -> machines.kill(node, ms);
            case CRASH_LOOP -> crashRepeatedly(node, calls.nowMs() + ms, new Dice(new SplittableRandom(ms)));
            case PAUSE -> machines.pause(node, ms);
            case STALLED_WORKER -> machines.stallWorker(node, dice.between(0, 1), ms);
            case POWER_LOSS -> machines.losePower(node, ms);
            case POWER_LOSS_ON_ALL -> order.forEach(each -> machines.losePower(each, dice.between(0, ms / 2)));
            case ISOLATION -> machines.split(one, machines.allBut(one), ms);
            case SPLIT -> machines.split(some, machines.allBut(some), ms);
            case ONE_WAY_CUT -> machines.cut(some, machines.allBut(some), ms);
            case BRIDGE -> {
                int middle = order.size() / 2;
                machines.split(order.subList(0, middle), order.subList(middle + 1, order.size()), ms);
            }
            case PARTIAL_CUT ->
                machines.split(one, order.subList(1, dice.between(2, Math.max(2, order.size() - 1))), ms);
            case CUT_FROM_CONTROL -> {
                // The control group starts on the first three nodes. Two of them can commit until their lease ends.
                List<Integer> control =
                        dice.shuffled(machines.nodes().stream().limit(3).toList());
                List<Integer> inner = control.subList(0, dice.between(2, control.size()));
                List<Integer> outer =
                        order.stream().filter(each -> !inner.contains(each)).toList();
                machines.split(inner, outer.subList(dice.between(0, outer.size() / 2), outer.size()), ms);
            }
            case PARTITION_QUORUM_LOST -> {
                // Neighbours share partitions, and the control group starts on the first three nodes.
                List<Integer> last = machines.nodes().reversed().subList(0, (order.size() - 1) / 2);
                machines.split(last, machines.allBut(last), ms);
            }
            case BAD_NETWORK -> degradeNetwork(ms);
            case SLOW_DISK -> disk.slowForces(5, dice.roughlyBetween(20, 800));
            case HUNG_DISK -> disk.hangForces(ms);
            case FULL_DISK -> disk.fill(dice.roughlyBetween(1, 200_000));
            case WRONG_CLOCK ->
                machines.get(nodeWithBadClock).skewClock(dice.pick(List.of(3_600_000, -3_600_000, 2_500, -2_500)));
            case EMPTY_DISK,
                    OLD_DISK,
                    OLD_DISK_WHILE_ANOTHER_IS_DOWN,
                    CORRUPTION,
                    LOST_FOR_GOOD,
                    EMPTY_DISK_BEHIND_LAGGARDS,
                    SECOND_PROCESS,
                    TWO_DISKS_NOT_MOUNTED -> destruction.inflict(fault, order, ms);
        }
        if (fault == Fault.SLOW_DISK || fault == Fault.FULL_DISK) {
            calls.after(ms, disk::heal);
        } else if (fault == Fault.WRONG_CLOCK && dice.chance(0.5)) {
            calls.after(ms, () -> machines.get(nodeWithBadClock).skewClock(0));
        }
    }

    private void crashRepeatedly(int node, long untilMs, Dice own) {
        if (calls.nowMs() < untilMs) {
            if (own.chance(0.5)) {
                machines.kill(node, 0);
            } else {
                machines.losePower(node, 0);
            }
            calls.after(own.roughlyBetween(50, 1_500), () -> crashRepeatedly(node, untilMs, own));
        }
    }

    private void degradeNetwork(int ms) {
        var network = calls.cluster().simulation().network();
        network.setConditions(new NetworkConditions(
                50,
                dice.roughlyBetween(1_000, 60_000),
                dice.pick(List.of(0.0, 0.03, 0.2)),
                dice.pick(List.of(0.0, 0.2)),
                dice.pick(List.of(0.0, 0.1))));
        calls.after(ms, () -> network.setConditions(NetworkConditions.HEALTHY));
    }
}
