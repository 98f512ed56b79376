package io.surety.platform.sim;

import io.surety.platform.Platform;
import io.surety.platform.StateWatcher;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A machine, with a disk and a clock that outlive the processes that run on it, one at a time. */
public final class SimulatedMachine {
    private final String address;
    private final EventQueue events;
    private final SplittableRandom seeds;
    private final SimulatedNetwork network;
    private final Supplier<StateWatcher> stateWatcher;
    private final SimulatedDisk disk;
    private final Traffic sent = new Traffic();
    private final Traffic received = new Traffic();
    private long clockSkewMs;
    private long taskCostUs;
    private long lightTaskCostUs;
    private long loopTaskCostUs;
    private long heapBytes = 4L << 30;
    private int cores = 2;
    private boolean expectsDefects;
    private @Nullable SimulatedProcess process;

    SimulatedMachine(
            String address,
            EventQueue events,
            SplittableRandom seeds,
            SimulatedNetwork network,
            Supplier<StateWatcher> stateWatcher) {
        this.stateWatcher = stateWatcher;
        this.address = address;
        this.events = events;
        this.seeds = seeds;
        this.network = network;
        this.disk = new SimulatedDisk(events, seeds.split());
    }

    public String address() {
        return address;
    }

    public Platform boot() {
        return boot(cores);
    }

    /** Starts a fresh process. The last one must be dead. */
    public Platform boot(int workerLoops) {
        if (isUp()) {
            throw new IllegalStateException(address + " is already running");
        }
        process = new SimulatedProcess(this, events, seeds.split(), network, workerLoops);
        return process;
    }

    /** What processes booted from now on are told that they have. Nothing enforces it. */
    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    /** How many worker loops processes have that are booted from now on. */
    public void setCores(int count) {
        cores = count;
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Lets its processes outlive a defect, as real ones do. Otherwise one halts them, so that no test overlooks it. */
    public void expectDefects() {
        expectsDefects = true;
    }

    StateWatcher stateWatcher() {
        return stateWatcher.get();
    }

    boolean expectsDefects() {
        return expectsDefects;
    }

    public boolean isUp() {
        return process != null && process.alive();
    }

    /** Ends the process. What it wrote stays readable, but is no more durable than it was. */
    public void kill() {
        if (process != null) {
            process.kill();
        }
    }

    /** Ends the process, and drops or tears what was not forced. It can also strike a machine that is down. */
    public void powerLoss() {
        kill();
        disk.losePower();
    }

    /** Freezes the process. Its timers and messages wait for it. */
    public void pause(long ms) {
        if (process != null) {
            process.pause(ms);
        }
    }

    /** Freezes one worker loop, as a long computation or a slow read would. */
    public void stallWorker(int number, long ms) {
        if (process != null) {
            process.workerLoop(number).stall(ms);
        }
    }

    /** Freezes the main loop alone, as on a machine that is short of CPU. */
    public void stallMain(long ms) {
        if (process != null) {
            process.mainLoop().stall(ms);
        }
    }

    /** Freezes the controller's loop, as a long plan would. */
    public void stallController(long ms) {
        if (process != null) {
            process.controllerLoop().stall(ms);
        }
    }

    /** Sets the CPU time of each heavy task, as a slower machine or heavier traffic would. */
    public void setTaskCostUs(long us) {
        taskCostUs = us;
    }

    /** Sets the CPU time of every other timed task, as on a machine so starved that even bookkeeping is slow. */
    public void setLightTaskCostUs(long us) {
        lightTaskCostUs = us;
    }

    /** Sets the CPU time of each task on the main and control loops, so that messages and timers alone can fill them. */
    public void setLoopTaskCostUs(long us) {
        loopTaskCostUs = us;
    }

    long loopTaskCostUs() {
        return loopTaskCostUs;
    }

    /** Sets the time of every task of the running process's main loop, so that it can saturate. */
    public void setMainTaskCostUs(long us) {
        if (process != null) {
            process.mainLoop().setTaskCostUs(us);
        }
    }

    /** The same for its control loop. */
    public void setControlTaskCostUs(long us) {
        if (process != null) {
            process.controlLoop().setTaskCostUs(us);
        }
    }

    long taskCostUs(boolean heavy) {
        return heavy ? taskCostUs : lightTaskCostUs;
    }

    /** Sets how far this machine's wall clock is ahead of the true time. */
    public void skewClock(long ms) {
        clockSkewMs = ms;
    }

    public long clockSkewMs() {
        return clockSkewMs;
    }

    /** Why the latest process halted itself; null if it is running or was killed. */
    public @Nullable Throwable haltCause() {
        return process == null ? null : process.haltCause();
    }

    public SimulatedDisk disk() {
        return disk;
    }

    public Traffic sent() {
        return sent;
    }

    public Traffic received() {
        return received;
    }

    void deliver(byte[] message) {
        if (process != null && process.alive()) {
            received.count(message);
            process.deliver(message);
        }
    }
}
