package io.surety.consensus;

import io.surety.platform.sim.NetworkConditions;
import io.surety.platform.sim.SimulatedDisk;
import io.surety.platform.sim.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping faults of every kind, drawn from a seed. Run more with -DfirstSeed and -Dseeds. */
class RandomFaultsTest {
    private static final List<String> NODES = List.of("a", "b", "c", "d", "e", "f");

    private final Map<String, SimulatedDisk.Copy> backups = new HashMap<>();
    private TestCluster cluster;
    private RandomGenerator random;
    private List<String> members;
    /** The disks that have forgotten something, and have yet to catch up. */
    private final Set<String> forgetful = new TreeSet<>();

    private int mostForgetful;
    private boolean restartsOften;

    static LongStream seeds() {
        long first = Long.getLong("firstSeed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 60));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void nothingAppliedIsEverLostOrChanged(long seed) {
        run(seed, seed % 4 == 3 ? 5 : 3, 1);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norAmongFiveVotersOfWhichTwoForgetAtOnce(long seed) {
        run(seed, 5, 2);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void norWhenReplicasRecoverWithoutEveryVotersWord(long seed) {
        restartsOften = true;
        run(seed, seed % 2 == 0 ? 3 : 5, seed % 2 == 0 ? 1 : 2);
    }

    private void run(long seed, int voters, int forgetfulDisks) {
        mostForgetful = forgetfulDisks;
        members = NODES.subList(0, voters);
        cluster = new TestCluster(seed, members).found();
        random = cluster.sim.random();
        startStopped();
        for (int step = 0; step < 40; step++) {
            String id = random.nextBoolean()
                    ? pick(members)
                    : cluster.findLeader().map(TestCluster.Node::id).orElse(pick(NODES));
            if (restartsOften && random.nextBoolean() && cluster.machine(id).isUp()) {
                restartBehindACut(id);
            } else {
                strike(cluster.machine(id));
            }
            cluster.run(random.nextInt(1 << random.nextInt(3, 12)));
            forgetful.removeIf(node -> cluster.machine(node).isUp() && cluster.isCurrentVoter(node));
        }
        heal();
        cluster.await(
                "the wanted members",
                () -> cluster.findLeader()
                        .map(leader -> leader.group().status().members())
                        .filter(now -> now.size() == members.size() && now.containsAll(members))
                        .isPresent());
        cluster.assertConverges(members);
    }

    private void strike(SimulatedMachine machine) {
        String id = machine.address();
        switch (random.nextInt(20)) {
            case 0 -> machine.kill();
            case 1 -> machine.powerLoss();
            case 2 -> {
                cluster.sim.machines().forEach(SimulatedMachine::powerLoss);
                startStopped();
            }
            case 3 -> ifUp(machine, () -> machine.pause(random.nextInt(100, 3000)));
            case 4 -> cluster.sim.network().isolate(id);
            case 5 -> cluster.sim.network().cut(id, pick(members));
            case 6 -> cluster.sim.network().cut(pick(members), id);
            case 7 -> cluster.sim.network().setConditions(NetworkConditions.FLAKY);
            case 8 -> machine.disk().slowForces(20, random.nextInt(21, 500));
            case 9 -> machine.disk().hangForces(random.nextInt(3000));
            case 10 -> ifUp(machine, () -> machine.stallWorker(0, random.nextInt(3000)));
            case 11 -> backups.put(id, machine.disk().copy());
            case 12, 13 -> forget(machine);
            case 14 -> changeMembers();
            case 15 -> startStopped();
            default -> heal();
        }
    }

    private void restartBehindACut(String id) {
        cluster.stop(id);
        cluster.sim.network().healAll();
        cluster.sim.network().isolate(pick(members));
        if (random.nextBoolean()) {
            forget(cluster.machine(id));
        }
        if (!cluster.machine(id).isUp()) {
            backups.put(id, cluster.machine(id).disk().copy());
            startStopped();
        }
    }

    private void forget(SimulatedMachine machine) {
        String id = machine.address();
        if (forgetful.size() == mostForgetful && !forgetful.contains(id)) {
            return;
        }
        forgetful.add(id);
        machine.powerLoss();
        SimulatedDisk disk = machine.disk();
        if (random.nextBoolean() && !disk.paths().isEmpty()) {
            disk.flipByte(pick(disk.paths()));
        } else if (backups.containsKey(id)) {
            disk.restore(backups.get(id));
        } else {
            disk.wipe();
        }
        cluster.start(id, false);
        cluster.steer(members, members.getFirst());
    }

    private void changeMembers() {
        List<String> next = new ArrayList<>(members);
        next.set(
                random.nextInt(next.size()),
                pick(NODES.stream().filter(id -> !members.contains(id)).toList()));
        members = next;
        cluster.steer(members, members.getFirst());
    }

    private void heal() {
        cluster.sim.network().healAll();
        cluster.sim.network().setConditions(NetworkConditions.HEALTHY);
        cluster.sim.machines().forEach(machine -> machine.disk().heal());
        startStopped();
    }

    private void startStopped() {
        NODES.stream().filter(id -> !cluster.machine(id).isUp()).forEach(id -> cluster.start(id, false));
        cluster.steer(members, members.getFirst());
    }

    private static void ifUp(SimulatedMachine machine, Runnable fault) {
        if (machine.isUp()) {
            fault.run();
        }
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
