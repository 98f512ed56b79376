package io.surety.platform.sim;

import io.surety.platform.Disk;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A disk and a loop for a unit test, which may call the code under test directly. A halt fails the test. */
public final class SingleMachine {
    private final Simulation simulation;
    private final SimulatedMachine machine;
    private Platform platform;

    public SingleMachine(long seed) {
        simulation = new Simulation(seed);
        machine = simulation.machine("single:1");
        platform = machine.boot();
    }

    public Platform platform() {
        return platform;
    }

    public Disk disk() {
        return platform.disk();
    }

    public Loop loop() {
        return platform.workerLoop(0);
    }

    public SimulatedDisk diskFaults() {
        return machine.disk();
    }

    public Simulation simulation() {
        return simulation;
    }

    public <T extends @Nullable Object> T await(CompletableFuture<T> future) {
        T value = simulation.await(future);
        simulation.requireNoHalt();
        return value;
    }

    public void runFor(long ms) {
        simulation.runFor(ms);
        simulation.requireNoHalt();
    }

    /** Kills the process and starts another. Ask for the disk and the loop again afterwards. */
    public void restart() {
        machine.kill();
        platform = machine.boot();
    }

    /** Like {@link #restart}, but what was not forced may be lost. */
    public void powerCycle() {
        machine.powerLoss();
        platform = machine.boot();
    }
}
