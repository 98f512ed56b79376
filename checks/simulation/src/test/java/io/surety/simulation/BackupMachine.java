package io.surety.simulation;

import io.surety.backup.Backup;
import io.surety.backup.BackupIndex;
import io.surety.backup.CopyProgress;
import io.surety.backup.Restore;
import io.surety.backup.Salvage;
import io.surety.backup.StepCaller;
import io.surety.cluster.kept.KeptPages;
import io.surety.mesh.Async;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** An operator's machine in a simulation, which runs the backup and restore commands on its own disk. */
final class BackupMachine {
    private static final long PATIENCE_MS = 400_000;

    final SimulatedMachine machine;
    final List<String> notices = new ArrayList<>();

    /** Runs just before each step reaches its node, with the step's name. */
    Consumer<String> beforeStep = _ -> {};

    long stepDelayMs = 1;
    int firstNode;

    /** The files that a restore reads with one bit wrong. */
    Predicate<String> damage = _ -> false;

    private final Simulation simulation;
    private final CopyProgress progress = new CopyProgress() {
        @Override
        public void notice(String text) {
            notices.add(text);
        }
    };
    private Platform platform;

    BackupMachine(Simulation simulation) {
        this.simulation = simulation;
        machine = simulation.machine("operator" + simulation.machines().size() + ":1");
        platform = machine.boot();
    }

    CompletableFuture<BackupIndex> startBackup(SimulatedCluster cluster) {
        return new Backup(
                        platform.workerLoop(0),
                        platform.clock(),
                        platform.random(),
                        platform.disk(),
                        callers(cluster),
                        progress)
                .take();
    }

    /** The power fails as soon as it is done. */
    BackupIndex backUp(SimulatedCluster cluster) {
        BackupIndex index = simulation.await(startBackup(cluster), PATIENCE_MS);
        reboot();
        beforeStep = _ -> {};
        stepDelayMs = 1;
        return index;
    }

    void salvage(List<Salvage.Copy> copies) {
        simulation.await(
                new Salvage(platform.workerLoop(0), platform.disk(), KeptPages::replay, progress).from(copies));
        reboot();
    }

    void reboot() {
        machine.powerLoss();
        platform = machine.boot();
    }

    /** Nodes with the usual ids, on new machines. */
    SimulatedCluster emptyNodes(int nodes) {
        return SimulatedCluster.unformed(simulation, nodes);
    }

    SimulatedCluster restore(int nodes) {
        SimulatedCluster cluster = emptyNodes(nodes);
        restoreOnto(cluster);
        cluster.awaitServing();
        return cluster;
    }

    void restoreOnto(SimulatedCluster cluster) {
        simulation.await(startRestoring(cluster), PATIENCE_MS);
    }

    CompletableFuture<?> startRestoring(SimulatedCluster cluster) {
        return Async.call(
                platform.workerLoop(0),
                () -> new Restore(
                                platform.workerLoop(0),
                                platform.clock(),
                                platform.random(),
                                this::read,
                                false,
                                null,
                                progress)
                        .onto(callers(cluster)));
    }

    /** Has something happen just before the nth step of a name. */
    void at(String step, int nth, Runnable event) {
        AtomicInteger seen = new AtomicInteger();
        beforeStep = beforeStep.andThen(name -> {
            if (name.equals(step) && seen.incrementAndGet() == nth) {
                event.run();
            }
        });
    }

    byte[] read(String path) {
        byte[] content = platform.disk().read(path);
        if (damage.test(path)) {
            content[simulation.random().nextInt(content.length)] ^= 4;
        }
        return content;
    }

    private List<StepCaller> callers(SimulatedCluster cluster) {
        return IntStream.range(0, cluster.size())
                .map(turn -> (firstNode + turn) % cluster.size())
                .<StepCaller>mapToObj(node -> (step, request) -> {
                    CompletableFuture<byte[]> reply = new CompletableFuture<>();
                    simulation.schedule(stepDelayMs, () -> {
                        beforeStep.accept(step);
                        Async.run(
                                () -> cluster.machine(node).isUp()
                                        ? cluster.gateway(node).backupStep(step, request)
                                        : Async.unavailable("cannot reach " + cluster.id(node)),
                                reply);
                    });
                    return reply;
                })
                .toList();
    }
}
