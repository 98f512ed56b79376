package io.surety.platform.sim;

import io.surety.platform.Clock;
import io.surety.platform.Cpu;
import io.surety.platform.Disk;
import io.surety.platform.HeapBudget;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.platform.StateWatcher;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One life of a node's process. Once it is dead, none of its tasks run and nothing that it does has an effect. */
final class SimulatedProcess implements Platform, Clock, Cpu, Network {
    private static final byte POISON = (byte) 0xA5;

    private static final int MAIN_LOOP = 0;
    private static final int LOG_LOOP = 1;
    private static final int DISK_COMPLETIONS = 2;
    private static final int CONTROLLER_LOOP = 3;
    private static final int CONTROL_LOOP = 4;
    private static final int DOCUMENT_LOOP = 5;
    private static final int FIRST_WORKER = 6;

    private final SimulatedMachine machine;
    private final long heapBytes;
    private final HeapBudget heap;
    private final EventQueue events;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final List<SimulatedLoop> loops;
    private final Disk disk;
    private final long monotonicOriginMs;
    private boolean alive = true;
    private long computedUs;
    private @Nullable Throwable haltCause;
    private @Nullable SimulatedLoop running;
    private @Nullable Receiver receiver;

    SimulatedProcess(
            SimulatedMachine machine,
            EventQueue events,
            SplittableRandom seeds,
            SimulatedNetwork network,
            int workers) {
        this.machine = machine;
        this.heapBytes = machine.heapBytes();
        this.heap = new HeapBudget(heapBytes);
        this.events = events;
        this.network = network;
        this.random = seeds.split();
        this.monotonicOriginMs = seeds.nextLong(1_000_000_000);
        this.loops = Stream.generate(() -> new SimulatedLoop(this, events, seeds))
                .limit(FIRST_WORKER + workers)
                .toList();
        this.disk = new ProcessDisk(machine.disk(), events, this::alive, loops.get(DISK_COMPLETIONS));
    }

    boolean alive() {
        return alive;
    }

    @Nullable
    Throwable haltCause() {
        return haltCause;
    }

    void kill() {
        alive = false;
        receiver = null;
    }

    void pause(long ms) {
        loops.forEach(loop -> loop.stall(ms));
    }

    void run(SimulatedLoop loop, Runnable task) {
        running = loop;
        if (loop.equals(mainLoop()) || loop.equals(controlLoop())) {
            loop.occupy(machine.loopTaskCostUs());
            computedUs += machine.loopTaskCostUs();
        }
        try {
            task.run();
        } catch (Throwable failure) {
            halt(failure);
        } finally {
            running = null;
        }
    }

    void deliver(byte[] message) {
        Receiver target = receiver;
        if (target != null) {
            mainLoop().execute(() -> {
                // A real node uses the array again, so whoever keeps it, or reads past its end, must find rubbish.
                byte[] bytes = Arrays.copyOf(message, message.length + 1);
                bytes[message.length] = POISON;
                target.accept(bytes, message.length);
                Arrays.fill(bytes, POISON);
            });
        }
    }

    private void halt(Throwable cause) {
        if (alive) {
            haltCause = cause;
            kill();
        }
    }

    @Override
    public StateWatcher stateWatcher() {
        return machine.stateWatcher();
    }

    @Override
    public void reportDefect(String what, RuntimeException cause) {
        if (!machine.expectsDefects()) {
            halt(cause);
        }
    }

    @Override
    public Clock clock() {
        return this;
    }

    @Override
    public Cpu cpu() {
        return this;
    }

    @Override
    public int cores() {
        return loops.size() - FIRST_WORKER;
    }

    @Override
    public long processNanos() {
        return computedUs * 1_000;
    }

    /** Only a worker's timed tasks cost more than a loop's few microseconds, and they hold their loop for that long. */
    @Override
    public long timeNanos(Runnable task, boolean heavy) {
        task.run();
        long costUs = running == loops.get(CONTROL_LOOP) ? 0 : machine.taskCostUs(heavy);
        if (running != null) {
            running.occupy(costUs);
        }
        computedUs += costUs;
        return costUs * 1_000;
    }

    @Override
    public long wallMs() {
        return Simulation.START_MS + events.nowUs() / 1_000 + machine.clockSkewMs();
    }

    @Override
    public long monotonicMs() {
        return monotonicOriginMs + events.nowUs() / 1_000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public SimulatedLoop mainLoop() {
        return loops.get(MAIN_LOOP);
    }

    @Override
    public SimulatedLoop workerLoop(int number) {
        return loops.get(FIRST_WORKER + Math.floorMod(number, loops.size() - FIRST_WORKER));
    }

    @Override
    public SimulatedLoop controlLoop() {
        return loops.get(CONTROL_LOOP);
    }

    @Override
    public SimulatedLoop controllerLoop() {
        return loops.get(CONTROLLER_LOOP);
    }

    @Override
    public Loop documentLoop() {
        return loops.get(DOCUMENT_LOOP);
    }

    @Override
    public Loop subscriberLoop(int number) {
        return workerLoop(number);
    }

    @Override
    public long heapBytes() {
        return heapBytes;
    }

    @Override
    public HeapBudget heap() {
        return heap;
    }

    @Override
    public Loop diskLoop(int number) {
        return loops.get(LOG_LOOP);
    }

    @Override
    public Disk disk() {
        return disk;
    }

    @Override
    public Network network() {
        return this;
    }

    @Override
    public void send(String address, Lane lane, byte[] bytes, int length) {
        if (running != null && running != loops.get(MAIN_LOOP)) {
            throw new IllegalStateException("messages must be sent from the main loop");
        }
        if (length > MAX_MESSAGE_BYTES) {
            throw new IllegalArgumentException("a message of " + length + " bytes is over the limit");
        }
        if (alive) {
            network.send(machine, address, lane, Arrays.copyOf(bytes, length));
        }
    }

    @Override
    public void listen(Receiver receiver) {
        this.receiver = receiver;
    }
}
