package io.surety.simulation.faults;

import io.surety.api.Redundancy;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.simulation.SimulatedCluster;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Violation;
import io.surety.simulation.setup.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Strikes two nodes at once, as soon as some node's status says that the cluster could lose two. In between, nodes join
 * and are drained, and the setting is lowered and raised.
 */
public final class Pairs implements Schedule {
    private static final int ROUNDS = 3;
    private static final int USUAL_ROUND_MS = 20_000;
    private static final int HOLD_MS = 12_000;
    private static final int RESTART_PATIENCE_MS = 20_000;
    private static final int MOST_ADDED_NODES = 4;

    /** Nodes share a status for a second, and it takes them longer still to miss a node. */
    private static final int STATUS_AGE_MS = 2_500;

    private final Calls calls;
    private final SimulatedCluster cluster;
    private final Machines machines;
    private final History history;
    private final Dice dice;
    private final Blows blows;
    private final Noise noise;
    private final List<String> toRemove = new ArrayList<>();
    private Redundancy redundancy;
    private String obstacle = "";
    private int rounds;
    private int addedNodes;
    private boolean over;

    public Pairs(Calls calls, Machines machines, History history, SplittableRandom random) {
        this.calls = calls;
        this.cluster = calls.cluster();
        this.machines = machines;
        this.history = history;
        this.dice = new Dice(random.split());
        this.blows = new Blows(calls, machines, new Dice(random.split()));
        this.noise = new Noise(calls, machines, new Dice(random.split()));
        this.redundancy = history.setup.redundancy();
    }

    @Override
    public int start(boolean snapshotsAreFrequent) {
        var _ = noise.start();
        blows.backUpSome();
        calls.after(dice.between(0, 8_000), this::nextRound);
        return (ROUNDS - 1) * USUAL_ROUND_MS;
    }

    @Override
    public boolean over() {
        return over;
    }

    @Override
    public String obstacle() {
        return obstacle;
    }

    @Override
    public Map<Fault, Long> struck() {
        return blows.struck();
    }

    @Override
    public void onStrike(Runnable listener) {
        blows.onStrike(listener);
    }

    private void nextRound() {
        over = rounds++ == ROUNDS;
        if (over) {
            return;
        }
        if (redundancy.survive() == 1) {
            whenItCanLose(1, this::raise);
        } else {
            whenItCanLose(2, dice.chance(0.1) ? this::lower : this::reshapeAndStrike);
        }
    }

    /** Gives the nodes that are up, in any order. */
    private void whenItCanLose(int nodes, Consumer<List<Integer>> then) {
        Runnable again = () -> calls.after(100, () -> whenItCanLose(nodes, then));
        calls.once(
                cluster.gateway(calls.anyNode()).status(),
                status -> {
                    obstacle = "the status never says that it could lose " + nodes + ": " + status.missingReplicas();
                    if (status.canLose() < nodes) {
                        again.run();
                    } else {
                        then.accept(dice.shuffled(status.nodes().stream()
                                .map(node -> cluster.indexOf(node.id()))
                                .filter(machines.nodes()::contains)
                                .toList()));
                    }
                },
                _ -> again.run());
    }

    private void raise(List<Integer> order) {
        int ms = strikeOne(order);
        change(Redundancy.TWO, () -> calls.after(ms + STATUS_AGE_MS, () -> whenItCanLose(2, this::strikeTwo)));
    }

    private void lower(List<Integer> order) {
        int ms = strikeOne(order);
        change(Redundancy.ONE, () -> endRoundAfter(ms));
    }

    private void change(Redundancy wanted, Runnable then) {
        calls.tell("survive " + wanted.survive());
        obstacle = "the setting cannot be changed";
        redundancy = wanted;
        calls.insist(gateway -> gateway.survive(wanted), _ -> then.run());
    }

    /** One loss is survived all through a change. Another node may be restarted cleanly beside it. Returns when it ends. */
    private int strikeOne(List<Integer> order) {
        if (dice.chance(0.4)) {
            return 0;
        }
        int afterMs = dice.roughlyBetween(10, 6_000);
        int ms = dice.roughlyBetween(100, 6_000);
        Fault fault = dice.pick(Blows.RESTARTING);
        calls.after(afterMs, () -> blows.strike(fault, order.getFirst(), ms));
        if (dice.chance(0.5)) {
            calls.after(afterMs + ms / 4, () -> machines.stop(order.getLast()));
        }
        return afterMs + ms;
    }

    private void reshapeAndStrike(List<Integer> order) {
        int roll = dice.between(0, 3);
        if (roll == 0 && addedNodes < MOST_ADDED_NODES) {
            addedNodes++;
            calls.tell("add " + cluster.id(cluster.addNode()));
        } else if (roll == 1) {
            Reshaping.drain(calls, dice.pick(order));
        }
        calls.after(dice.between(0, 7_000), () -> strikeTwo(order));
    }

    private void strikeTwo(List<Integer> order) {
        blows.backUpSome();
        switch (dice.between(0, 3)) {
            case 0 -> restartBesideADeadNode(order);
            case 1 -> forgetAheadOfTwoLaggards(order);
            default -> holdTwoDown(order);
        }
    }

    private void holdTwoDown(List<Integer> order) {
        int gapMs = dice.chance(0.4) ? 0 : dice.roughlyBetween(1, 4_000);
        Fault first = dice.pick(Blows.ANY);
        Fault second = dice.chance(0.4) ? first : dice.pick(Blows.ANY);
        strike(first, order.get(0), gapMs + HOLD_MS);
        calls.after(gapMs, () -> {
            strike(second, order.get(1), HOLD_MS);
            history.survivable.add(new History.Survivable(calls.nowMs(), calls.nowMs() + HOLD_MS));
            endRoundAfter(HOLD_MS);
        });
    }

    private void restartBesideADeadNode(List<Integer> order) {
        int gapMs = dice.roughlyBetween(1, 4_000);
        int node = order.get(1);
        strike(
                dice.pick(List.of(Fault.POWER_LOSS, Fault.ISOLATION, Fault.LOST_FOR_GOOD)),
                order.get(0),
                gapMs + RESTART_PATIENCE_MS);
        calls.after(gapMs, () -> {
            strike(dice.pick(Blows.RESTARTING), node, 0);
            long untilMs = calls.nowMs() + RESTART_PATIENCE_MS;
            history.survivable.add(new History.Survivable(calls.nowMs(), untilMs));
            requireServingBy(untilMs, node, List.of("down"));
            endRoundAfter(RESTART_PATIENCE_MS);
        });
    }

    private void requireServingBy(long untilMs, int node, List<String> reasons) {
        if (calls.nowMs() > untilMs) {
            throw new Violation("RestartsNeedNoDeadNode", cluster.id(node) + " says " + reasons);
        }
        calls.after(
                500,
                () -> calls.once(
                        cluster.gateway(node).status(),
                        status -> {
                            if (!status.serving()) {
                                requireServingBy(untilMs, node, status.reasons());
                            }
                        },
                        _ -> requireServingBy(untilMs, node, reasons)));
    }

    /** Leaves one copy of what was saved meanwhile, and that may be away for a while. Results may stop, but nothing may be lost. */
    private void forgetAheadOfTwoLaggards(List<Integer> order) {
        int aheadMs = dice.between(1_000, 14_000);
        int awayMs = dice.chance(0.5) ? 0 : dice.between(1_000, 6_000);
        order.subList(2, 4).forEach(node -> strike(Fault.ISOLATION, node, aheadMs));
        calls.after(aheadMs, () -> {
            order.subList(0, 2).forEach(node -> strike(dice.pick(Blows.FORGETTING), node, dice.between(0, 1_000)));
            if (awayMs > 0) {
                strike(dice.pick(List.of(Fault.POWER_LOSS, Fault.PAUSE)), order.get(4), awayMs);
            }
            endRoundAfter(Math.max(1_000, awayMs));
        });
    }

    private void strike(Fault fault, int node, int ms) {
        if (fault == Fault.LOST_FOR_GOOD && addedNodes == MOST_ADDED_NODES) {
            blows.strike(Fault.EMPTY_DISK, node, ms);
            return;
        }
        if (fault == Fault.LOST_FOR_GOOD) {
            addedNodes++;
            toRemove.add(cluster.id(node));
        }
        blows.strike(fault, node, ms);
    }

    private void endRoundAfter(int ms) {
        calls.after(ms + STATUS_AGE_MS, this::replaceLostNodes);
    }

    private void replaceLostNodes() {
        if (toRemove.isEmpty()) {
            nextRound();
            return;
        }
        List<String> ids = List.copyOf(toRemove);
        obstacle = ids + " cannot be removed";
        calls.insist(
                gateway -> gateway.removeNodes(ids, false),
                _ -> {
                    toRemove.clear();
                    ids.forEach(id -> calls.tell("removed " + id + ", add " + cluster.id(cluster.addNode())));
                    endRoundAfter(0);
                },
                this::removeAgain);
    }

    private void removeAgain(SuretyException refusal) {
        if (refusal.code() != ErrorCode.CONFLICT) {
            throw Calls.unexpected(refusal);
        }
        calls.tell(refusal.detail());
        endRoundAfter(0);
    }
}
