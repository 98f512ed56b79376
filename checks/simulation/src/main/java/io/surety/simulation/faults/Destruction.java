package io.surety.simulation.faults;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ErrorCode;
import io.surety.simulation.SimulatedCluster;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.setup.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The faults that destroy stored data. To stay within what can be survived, one node at a time is damaged: the next
 * only once every node says that it has caught up, which is what an operator would wait for. Other faults need not have ended.
 */
final class Destruction {
    private static final int POLL_MS = 700;
    private static final int MAX_LOST = 2;
    private static final int NONE = -1;

    private final Calls calls;
    private final Dice dice;
    private final SimulatedCluster cluster;
    private final Machines machines;
    private final Map<Integer, SimulatedDisk.Copy> backups = new HashMap<>();
    /** Only a node that has joined can be removed. */
    private final Set<Integer> joined = new HashSet<>();

    private int damaged = NONE;
    private int blows;
    private boolean underWay;

    Destruction(Calls calls, Machines machines, Dice dice) {
        this.calls = calls;
        this.dice = dice;
        this.cluster = calls.cluster();
        this.machines = machines;
        joined.addAll(machines.nodes());
        machines.nodes().forEach(node -> calls.after(dice.between(0, 10_000), () -> backUp(node)));
    }

    boolean allows(Fault fault) {
        return !underWay
                && (damaged == NONE || machines.nodes().contains(damaged))
                && (fault != Fault.LOST_FOR_GOOD || machines.lostCount() < MAX_LOST);
    }

    boolean intact() {
        return damaged == NONE;
    }

    boolean over() {
        return !underWay;
    }

    /** Strikes the first node, or again the one that is still under repair. */
    void inflict(Fault fault, List<Integer> candidates, int ms) {
        List<Integer> order = new ArrayList<>(candidates);
        Collections.swap(order, 0, Math.max(0, order.indexOf(damaged)));
        int node = order.getFirst();
        calls.tell("damage " + cluster.id(node));
        damaged = node;
        blows++;
        underWay = true;
        if (dice.chance(0.2)) {
            // Now the other copy must be a forced one.
            order.forEach(each -> machines.losePower(each, 0));
        }
        switch (fault) {
            case EMPTY_DISK -> replaceDisk(node, null, ms);
            case OLD_DISK -> replaceDisk(node, backups.get(node), ms);
            case OLD_DISK_WHILE_ANOTHER_IS_DOWN -> forgetWhileAWitnessIsDown(order, ms);
            case CORRUPTION -> corrupt(node, ms);
            case LOST_FOR_GOOD -> {
                if (joined.contains(node)) {
                    lose(node, ms);
                } else {
                    replaceDisk(node, null, ms);
                }
            }
            default -> throw new IllegalArgumentException(fault + " destroys nothing");
        }
    }

    /**
     * Destroys a disk while both other copies are behind. One node is away until it needs a snapshot, and is then slow to
     * copy what that stands on. The second saves entries without applying them, and is away in turn. Returns how long it takes.
     */
    int emptyBehindLaggards(Dice own) {
        // Neighbours share partitions.
        int from = own.between(0, machines.nodes().size() - 3);
        List<Integer> three = own.shuffled(machines.nodes().subList(from, from + 3));
        List<Integer> first = List.of(three.get(0));
        int second = three.get(1);
        damaged = three.get(2);
        blows++;
        underWay = true;
        int firstAwayMs = own.between(10_500, 13_000);
        int unappliedMs = own.between(1_500, 4_000);

        int slowWorker = own.between(0, 1);
        int exposedMs = own.between(3_000, 10_000);
        // By then the first has let go of the log that the second would need.
        int secondAwayMs = exposedMs + own.between(6_500, 8_000);
        machines.split(first, machines.allBut(first), firstAwayMs);
        calls.after(
                firstAwayMs - unappliedMs,
                () -> List.of(0, 1).forEach(worker -> machines.stallWorker(second, worker, unappliedMs + 100)));
        calls.after(firstAwayMs, () -> {
            machines.losePower(second, secondAwayMs);
            machines.stallWorker(first.getFirst(), slowWorker, exposedMs + 100);
        });
        calls.after(firstAwayMs + exposedMs, () -> {
            calls.tell("damage " + cluster.id(damaged));
            replaceDisk(damaged, null, 0);
        });
        return firstAwayMs + secondAwayMs;
    }

    /** Two nodes go on without the third. Then they boot without their disks beside it, and later with them again. */
    void bootTwoWithoutDisks(Dice own) {
        List<Integer> order = own.shuffled(machines.nodes());
        List<Integer> two = order.subList(1, 3);
        damaged = two.getFirst();
        blows++;
        underWay = true;
        int aheadMs = own.between(800, 2_500);
        int emptyMs = own.between(1_000, 5_000);
        Map<Integer, SimulatedDisk.Copy> real = new HashMap<>();
        machines.kill(order.getFirst(), aheadMs);
        calls.after(aheadMs, () -> {
            for (int node : two) {
                machines.losePower(node, 0);
                real.put(node, machines.get(node).disk().copy());
                machines.get(node).disk().wipe();
            }
        });
        calls.after(aheadMs + emptyMs, () -> two.forEach(node -> replaceDisk(node, real.get(node), 0)));
    }

    /** A machine freezes, and its node is started on a spare. It thaws on the other side of a cut, and is stopped later. */
    void replaceFrozen(List<Integer> order, Dice own) {
        int node = order.getFirst();
        calls.tell("start " + cluster.id(node) + " on a spare");
        damaged = node;
        blows++;
        underWay = true;
        int frozenMs = own.between(300, 6_000);
        int cutMs = own.between(2_000, 6_000);
        List<Integer> withFirst = order.subList(1, 1 + order.size() / 2);
        SimulatedDisk.Copy backup = own.chance(0.3) ? backups.get(node) : null;
        machines.pause(node, frozenMs);
        machines.moveToSpare(node);
        if (backup != null) {
            machines.get(node).disk().restore(backup);
        }
        calls.after(frozenMs, () -> machines.splitWithSecondProcess(withFirst, cutMs));
        calls.after(frozenMs + cutMs + own.between(0, 2_000), () -> {
            machines.stopSecondProcess();
            awaitRepair();
        });
    }

    private void backUp(int node) {
        backups.put(node, machines.get(node).disk().copy());
    }

    private void replaceDisk(int node, SimulatedDisk.@Nullable Copy backup, int downMs) {
        machines.replaceDisk(node, backup, downMs);
        awaitRepair();
    }

    /** Two nodes go on without a third. Then one of them forgets that, and meets the third while the other is down. */
    private void forgetWhileAWitnessIsDown(List<Integer> order, int ms) {
        int forgetful = order.get(0);
        List<Integer> leftBehind = List.of(order.get(1));
        int aheadMs = dice.between(800, 2_500);
        backUp(forgetful);
        SimulatedDisk.Copy backup = backups.get(forgetful);
        machines.split(leftBehind, machines.allBut(leftBehind), aheadMs);
        calls.after(aheadMs, () -> {
            machines.kill(order.get(2), ms);
            replaceDisk(forgetful, backup, 0);
        });
    }

    /** Damage to a file that only start-up reads lies hidden until then, so it counts as repaired only after a restart. */
    private void corrupt(int node, int ms) {
        SimulatedDisk disk = machines.get(node).disk();
        List<String> kinds = List.of(
                "",
                "identity",
                "raft/log",
                "raft/snapshots",
                "feeds/blocks",
                "feeds/counts",
                "feeds/globals",
                "feeds/rows",
                "feeds/results");
        String kind = dice.pick(kinds);
        List<String> paths = dice.shuffled(
                disk.paths().stream().filter(path -> path.startsWith(kind)).toList());
        for (String path : paths.subList(0, Math.min(paths.size(), dice.roughlyBetween(1, 40)))) {
            calls.tell("corrupt " + path);
            disk.flipByte(path);
        }
        calls.after(dice.chance(0.3) ? 0 : ms, () -> {
            machines.kill(node, 0);
            awaitRepair();
        });
    }

    private void lose(int node, int ms) {
        machines.loseForGood(node);
        calls.after(ms, () -> remove(node));
    }

    private void remove(int node) {
        calls.insist(
                gateway -> gateway.removeNode(cluster.id(node)),
                _ -> {
                    calls.tell("removed " + cluster.id(node));
                    if (machines.nodes().size() < 3 || dice.chance(0.5)) {
                        calls.tell("add " + cluster.id(cluster.addNode()));
                    }
                    awaitRepair();
                },
                refusal -> {
                    // For a moment a dead node still seems to be running.
                    if (refusal.code() != ErrorCode.CONFLICT) {
                        throw Calls.unexpected(refusal);
                    }
                    calls.afterBackoff(() -> remove(node));
                });
    }

    private void awaitRepair() {
        underWay = false;
        int blow = blows;
        List<Integer> polled = machines.nodes();
        Health.poll(calls, machines, POLL_MS, new Consumer<>() {
            private int healthyPolls;

            @Override
            public void accept(List<String> problems) {
                healthyPolls = problems.isEmpty() ? healthyPolls + 1 : 0;
                if (blow == blows && healthyPolls < 2) {
                    Health.poll(calls, machines, POLL_MS, this);
                } else if (blow == blows) {
                    damaged = NONE;
                    joined.addAll(polled);
                }
            }
        });
    }
}
