package io.surety.simulation.faults;

import io.surety.api.DisplacedException;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.simulation.SimulatedCluster;
import io.surety.simulation.clients.Calls;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lets faults overlap and end on time, restarts nodes as a supervisor would, and records who is cut off. */
public final class Machines {
    private static final long WATCH_MS = 50;
    private static final int MAX_NODES = 9 + Reshaping.MAX_JOINS;

    private final Calls calls;
    private final SimulatedCluster cluster;
    private final History history;
    private final long[] downUntilMs = new long[MAX_NODES];
    private final long[] pausedUntilMs = new long[MAX_NODES];
    private final long[] stillAtMs = new long[MAX_NODES];
    private final long[] cutOffSinceMs = new long[MAX_NODES];
    private final long[][] cutUntilMs = new long[MAX_NODES][MAX_NODES];
    private final long[][] inTouchAtMs = new long[MAX_NODES][MAX_NODES];
    private final long[] usualCostUs = new long[MAX_NODES];
    private final Set<Integer> lost = new HashSet<>();

    /** A node's former machine, while its process may still be running. Its cuts never heal. */
    private record Former(int node, SimulatedMachine machine, long thawsAtMs, Set<Integer> cutFrom) {}

    private @Nullable Former former;
    private long overloadCostUs;
    private Runnable onCut = () -> {};

    public Machines(Calls calls, History history) {
        this.calls = calls;
        this.cluster = calls.cluster();
        this.history = history;
        Arrays.stream(inTouchAtMs).forEach(row -> Arrays.fill(row, calls.nowMs()));
        calls.after(WATCH_MS, this::watch);
    }

    public void onCut(Runnable listener) {
        onCut = listener;
    }

    /** Every node but those that are lost for good. */
    public List<Integer> nodes() {
        return IntStream.range(0, cluster.size())
                .filter(node -> !lost.contains(node))
                .boxed()
                .toList();
    }

    boolean hasLongHistory() {
        return history.setup.historySeconds() > 0;
    }

    SimulatedMachine get(int node) {
        return cluster.machine(node);
    }

    void kill(int node, long forMs) {
        noteContacts();
        get(node).kill();
        downUntilMs[node] = Math.max(downUntilMs[node], calls.nowMs() + forMs);
    }

    void losePower(int node, long forMs) {
        kill(node, forMs);
        get(node).powerLoss();
    }

    /** As with SIGTERM. It starts again at once. */
    void stop(int node) {
        calls.tell("stop " + cluster.id(node));
        calls.once(cluster.leave(node), _ -> kill(node, 0), _ -> kill(node, 0));
    }

    /** With no backup, the disk is empty. */
    void replaceDisk(int node, SimulatedDisk.@Nullable Copy backup, long downMs) {
        kill(node, downMs);
        if (backup == null) {
            get(node).disk().wipe();
        } else {
            get(node).disk().restore(backup);
        }
    }

    void loseForGood(int node) {
        noteContacts();
        get(node).kill();
        downUntilMs[node] = Long.MAX_VALUE;
        lost.add(node);
    }

    /** The node starts there at the next look, behind the same cuts. */
    void moveToSpare(int node) {
        former = new Former(node, get(node), pausedUntilMs[node], new HashSet<>());
        cluster.moveToSpare(node);
        for (int other = 0; other < cluster.size(); other++) {
            if (cutUntilMs[node][other] != 0 || cutUntilMs[other][node] != 0) {
                former.cutFrom.add(other);
            }
            if (cutUntilMs[node][other] != 0) {
                cluster.simulation()
                        .network()
                        .cut(get(node).address(), get(other).address());
            }
            if (cutUntilMs[other][node] != 0) {
                cluster.simulation()
                        .network()
                        .cut(get(other).address(), get(node).address());
            }
        }
    }

    /** Leaves some nodes with only the process on the former machine. */
    void splitWithSecondProcess(List<Integer> side, long forMs) {
        String address = Objects.requireNonNull(former).machine.address();
        split(side, allBut(side), forMs);
        for (int other : allBut(side)) {
            former.cutFrom.add(other);
            cluster.simulation().network().cut(address, get(other).address());
            cluster.simulation().network().cut(get(other).address(), address);
        }
    }

    void stopSecondProcess() {
        Former stopped = Objects.requireNonNull(former);
        noteContacts();
        requireNoHalt(stopped.node, stopped.machine);
        stopped.machine.kill();
        former = null;
    }

    int lostCount() {
        return lost.size();
    }

    void pause(int node, long forMs) {
        noteContacts();
        get(node).pause(forMs);
        pausedUntilMs[node] = Math.max(pausedUntilMs[node], calls.nowMs() + forMs);
    }

    void stallWorker(int node, int worker, long forMs) {
        get(node).stallWorker(worker, forMs);
    }

    void setUsualCost(int node, long heavyUs, long lightUs) {
        usualCostUs[node] = heavyUs;
        get(node).setTaskCostUs(Math.max(heavyUs, overloadCostUs));
        get(node).setLightTaskCostUs(lightUs);
    }

    /** Zero ends the overload. */
    void setOverloadCost(long us) {
        overloadCostUs = us;
        nodes().forEach(node -> get(node).setTaskCostUs(Math.max(usualCostUs[node], us)));
    }

    /** Loses what some nodes send to others. */
    void cut(List<Integer> senders, List<Integer> receivers, long forMs) {
        noteContacts();
        onCut.run();
        for (int from : senders) {
            for (int to : receivers) {
                cutUntilMs[from][to] = Math.max(cutUntilMs[from][to], calls.nowMs() + forMs);
                cluster.simulation().network().cut(get(from).address(), get(to).address());
            }
        }
    }

    void split(List<Integer> side, List<Integer> otherSide, long forMs) {
        cut(side, otherSide, forMs);
        cut(otherSide, side, forMs);
    }

    List<Integer> allBut(List<Integer> some) {
        return nodes().stream().filter(node -> !some.contains(node)).toList();
    }

    private void watch() {
        for (int node = 0; node < cluster.size(); node++) {
            requireNoHalt(node, get(node));
            if (!get(node).isUp() && calls.nowMs() >= downUntilMs[node]) {
                calls.tell("start " + cluster.id(node));
                // One that keeps halting on a full disk is not restarted at every look.
                downUntilMs[node] = get(node).haltCause() == null ? 0 : calls.nowMs() + 500;
                cluster.restart(node);
                pausedUntilMs[node] = 0;
            }
            for (int to = 0; to < cluster.size(); to++) {
                if (cutUntilMs[node][to] != 0 && calls.nowMs() >= cutUntilMs[node][to]) {
                    cutUntilMs[node][to] = 0;
                    cluster.simulation().network().heal(get(node).address(), get(to).address());
                }
            }
        }
        noteContacts();
        IntStream.range(0, cluster.size()).forEach(this::noteCutOff);
        calls.after(WATCH_MS, this::watch);
    }

    private void requireNoHalt(int node, SimulatedMachine machine) {
        Throwable halt = machine.haltCause();
        for (Throwable cause = halt; cause != null; cause = cause.getCause()) {
            if ("No space left on device".equals(cause.getMessage())
                    || (cause instanceof DisplacedException && former != null && machine.equals(former.machine))) {
                return;
            }
        }
        if (halt != null) {
            throw new Violation("NoUnexpectedHalt", cluster.id(node) + " halted: " + halt, halt);
        }
    }

    /** Where nodes are too many to all be neighbours, one that is reached through others counts too. */
    private int inTouchWith(int node) {
        List<Integer> reached = new ArrayList<>(recent(inTouchAtMs[node]));
        boolean relayed = cluster.size() - 1 > history.setup.fanOut();
        for (int next = 0; relayed && next < reached.size(); next++) {
            reached.addAll(recent(inTouchAtMs[reached.get(next)]).stream()
                    .filter(other -> !reached.contains(other))
                    .toList());
        }
        return reached.size();
    }

    private List<Integer> recent(long[] atMsByNode) {
        return IntStream.range(0, cluster.size())
                .filter(other -> calls.nowMs() - atMsByNode[other] <= History.CUT_OFF_MS)
                .boxed()
                .toList();
    }

    private boolean runs(int node) {
        return get(node).isUp() && calls.nowMs() >= pausedUntilMs[node];
    }

    /** Those that have yet to hear of its successor rightly count it. */
    private boolean reachesFormerMachine(int node, int other) {
        return former != null
                && former.node == other
                && former.machine.isUp()
                && calls.nowMs() >= former.thawsAtMs
                && !former.cutFrom.contains(node);
    }

    /** The founders and those that the node has listed in its status, but for any that may have been removed. */
    private int fewestMembers(int node) {
        List<String> listed = history.listedMembers.getOrDefault(cluster.gateway(node), List.of());
        return (int) nodes().stream()
                .filter(other -> other < history.setup.nodes() || listed.contains(cluster.id(other)))
                .count();
    }

    /** Also called as a fault begins, since a contact that is over before the next look can still renew a lease. */
    private void noteContacts() {
        for (int node = 0; node < cluster.size(); node++) {
            for (int other = 0; other < cluster.size(); other++) {
                boolean linked = cutUntilMs[node][other] == 0 && cutUntilMs[other][node] == 0;
                if (runs(node) && ((runs(other) && linked) || reachesFormerMachine(node, other))) {
                    inTouchAtMs[node][other] = calls.nowMs();
                }
            }
        }
    }

    private void noteCutOff(int node) {
        stillAtMs[node] = runs(node) ? stillAtMs[node] : calls.nowMs();
        boolean cutOff =
                calls.nowMs() - stillAtMs[node] > History.REACTION_MS && 2 * inTouchWith(node) <= fewestMembers(node);
        if (cutOff && cutOffSinceMs[node] == 0) {
            cutOffSinceMs[node] = calls.nowMs();
        } else if (!cutOff && cutOffSinceMs[node] != 0) {
            history.cutOffs.add(new History.CutOff(node, cutOffSinceMs[node], calls.nowMs() - WATCH_MS));
            cutOffSinceMs[node] = 0;
        }
    }
}
