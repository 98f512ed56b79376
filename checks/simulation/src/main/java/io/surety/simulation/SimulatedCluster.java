package io.surety.simulation;

import io.surety.api.ClusterStatus;
import io.surety.api.FileSizes;
import io.surety.api.Gateway;
import io.surety.api.NodeAddress;
import io.surety.api.NodeSettings;
import io.surety.api.Redundancy;
import io.surety.api.Release;
import io.surety.cluster.Node;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.sql.PlanReview;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Real nodes on simulated machines. */
public final class SimulatedCluster {
    private static final long START_TIMEOUT_MS = 60_000;

    private final Simulation simulation;
    private final String hostSuffix;
    private final FileSizes fileSizes;
    private final int fanOut;
    private final int fanIn;
    private final List<NodeAddress> addresses = new ArrayList<>();
    private final List<Node> gateways = new ArrayList<>();
    private final Map<Integer, Release> installed = new HashMap<>();

    public SimulatedCluster(long seed, int nodes) {
        this(seed, nodes, FileSizes.DEFAULT);
    }

    public SimulatedCluster(long seed, int nodes, FileSizes fileSizes) {
        this(seed, nodes, fileSizes, NodeSettings.FAN_OUT, NodeSettings.FAN_IN);
    }

    public SimulatedCluster(long seed, int nodes, FileSizes fileSizes, int fanOut, int fanIn) {
        this(new Simulation(seed), Collections.nCopies(nodes, ""), fileSizes, fanOut, fanIn);
    }

    /** Starts and forms a cluster with a node for each entry of {@code zones}, and runs until every node serves. */
    public SimulatedCluster(Simulation simulation, List<String> zones, FileSizes fileSizes, int fanOut, int fanIn) {
        this(simulation, zones, fileSizes, fanOut, fanIn, Redundancy.usualFor(zones.size()));
    }

    public SimulatedCluster(long seed, int nodes, Redundancy redundancy) {
        this(
                new Simulation(seed),
                Collections.nCopies(nodes, ""),
                FileSizes.DEFAULT,
                NodeSettings.FAN_OUT,
                NodeSettings.FAN_IN,
                redundancy);
    }

    public SimulatedCluster(
            Simulation simulation,
            List<String> zones,
            FileSizes fileSizes,
            int fanOut,
            int fanIn,
            Redundancy redundancy) {
        this(simulation, "", fileSizes, fanOut, fanIn);
        zones.forEach(this::addNode);
        form(redundancy);
    }

    private SimulatedCluster(Simulation simulation, String hostSuffix, FileSizes fileSizes, int fanOut, int fanIn) {
        this.hostSuffix = hostSuffix;
        this.fanIn = fanIn;
        this.fanOut = fanOut;
        this.fileSizes = fileSizes;
        this.simulation = simulation;
    }

    /** Empty nodes with the usual ids, on machines that no other cluster of the simulation has. */
    public static SimulatedCluster unformed(Simulation simulation, int nodes) {
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                "." + simulation.machines().size(),
                FileSizes.DEFAULT,
                NodeSettings.FAN_OUT,
                NodeSettings.FAN_IN);
        IntStream.range(0, nodes).forEach(_ -> cluster.addNode());
        return cluster;
    }

    /** Forms its nodes, and runs until every one serves. */
    public void form() {
        form(Redundancy.usualFor(size()));
    }

    public void form(Redundancy redundancy) {
        simulation.await(gateway(0).form(List.copyOf(addresses), false, redundancy));
        awaitServing();
    }

    public Simulation simulation() {
        return simulation;
    }

    public int size() {
        return addresses.size();
    }

    public String id(int node) {
        return addresses.get(node).id();
    }

    /** The number of the node with this id. */
    public int indexOf(String id) {
        return IntStream.range(0, size())
                .filter(node -> id(node).equals(id))
                .findFirst()
                .orElseThrow();
    }

    public SimulatedMachine machine(int node) {
        return simulation.machine(addresses.get(node).peer());
    }

    /** The node's latest process. If that is dead, its futures never complete. */
    public Gateway gateway(int node) {
        return gateways.get(node);
    }

    /** Starts a node on a new machine, which joins the cluster if there is one. Returns its number. */
    public int addNode() {
        return addNode("");
    }

    public int addNode(String zone) {
        String id = "n" + (addresses.size() + 1);
        addresses.add(addressOn(id + hostSuffix, id, zone));
        gateways.add(boot(addresses.size() - 1));
        return addresses.size() - 1;
    }

    /** What a node does at SIGTERM, before its process ends. */
    public CompletableFuture<Boolean> leave(int node) {
        return gateways.get(node).leave();
    }

    /** Has a node's later processes pass for another release, with the formats of this one. The node may be yet to be added. */
    public void install(int node, Release release) {
        installed.put(node, release);
    }

    /** Starts a new process on a machine that is down. */
    public void restart(int node) {
        gateways.set(node, boot(node));
    }

    /** Gives a node a new machine, which is down and has an empty disk. Whatever runs on the last one goes on. */
    public void moveToSpare(int node) {
        String host = id(node) + "-" + simulation.machines().size();
        addresses.set(node, addressOn(host, id(node), addresses.get(node).zone()));
    }

    /** Gives each of two nodes that are down the other's machine, and takes their disks along. */
    public void swapMachines(int one, int other) {
        SimulatedDisk.Copy ones = machine(one).disk().copy();
        SimulatedDisk.Copy others = machine(other).disk().copy();
        NodeAddress first = addresses.get(one);
        NodeAddress second = addresses.get(other);
        addresses.set(one, addressOn(second.host(), first.id(), first.zone()));
        addresses.set(other, addressOn(first.host(), second.id(), second.zone()));
        machine(one).disk().restore(ones);
        machine(other).disk().restore(others);
    }

    public ClusterStatus status(int node) {
        return simulation.await(gateway(node).status());
    }

    /** Runs until every node that is up has caught up. */
    public void awaitServing() {
        long deadlineMs = simulation.elapsedMs() + START_TIMEOUT_MS;
        for (int node = 0; node < size(); node++) {
            simulation.requireNoHalt();
            while (machine(node).isUp() && !status(node).serving()) {
                if (simulation.elapsedMs() > deadlineMs) {
                    throw new IllegalStateException("seed " + simulation.seed() + ": " + id(node) + " does not serve: "
                            + status(node).reasons());
                }
                simulation.runFor(100);
                simulation.requireNoHalt();
            }
        }
    }

    private static NodeAddress addressOn(String host, String id, String zone) {
        return new NodeAddress(id, "http://" + host + ":7400", host + ":7401", host + ":7402", zone);
    }

    private Node boot(int node) {
        List<String> seeds = addresses.stream().map(NodeAddress::peer).toList();
        return Node.start(
                machine(node).boot(),
                new NodeSettings(addresses.get(node), seeds, new PlanReview(), fileSizes, fanOut, fanIn)
                        .running(installed.getOrDefault(node, Release.UNNAMED)));
    }
}
