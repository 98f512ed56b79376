package io.surety.ingest.leaderless;

import io.surety.platform.Disk;
import io.surety.platform.DiskFile;
import io.surety.platform.Platform;
import io.surety.platform.sim.SimulatedMachine;
import io.surety.platform.sim.Simulation;
import io.surety.protocol.ReadingBatch;
import io.surety.workload.Parcel;
import io.surety.workload.PlugStream;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One partition's three replicas and its senders, in a simulation, with what both protocols are measured by. */
abstract class Contest {
    /** Three replicas, a sender, and a rival sender. */
    static final List<String> ADDRESSES = List.of("a", "b", "c", "sender", "rival");

    static final int SENDER = 3;
    static final long FIRST_SLIDE = Simulation.START_MS / 1000 + 1;
    static final long RESEND_MS = 50;

    record Batch(long number, long slide, long dueMs, byte[] body) {}

    final Simulation sim;
    final Map<Long, Long> closeDelayMs = new TreeMap<>();
    final List<Long> verdictDelayMs = new ArrayList<>();
    long forces;
    int refused;

    Contest(long seed) {
        sim = new Simulation(seed);
    }

    abstract void start(int replica, boolean first);

    abstract void send(Batch batch);

    /** The replica whose loss hurts most. */
    abstract int victim();

    /** Thirty batches a second, from the second second on. */
    static List<Batch> batches(Profile profile, int plugs, int seconds) {
        Trace trace = Trace.of(new TraceSpec(77, profile, plugs / 20 * 3, plugs, FIRST_SLIDE));
        Schedule schedule =
                new Schedule(trace, profile.delivery(), Math.ceilDiv(plugs, 30), FIRST_SLIDE, FIRST_SLIDE + seconds);
        List<Batch> batches = new ArrayList<>();
        while (schedule.hasNext()) {
            Parcel parcel = schedule.next();
            ReadingBatch rows = new ReadingBatch(PlugStream.SCHEMA, parcel.toPlug() - parcel.fromPlug());
            trace.addReadings(parcel.second(), parcel.fromPlug(), parcel.toPlug(), rows);
            batches.add(new Batch(batches.size(), parcel.second() + 1, parcel.dueMs(), rows.encode()));
        }
        return batches;
    }

    static long closeMs(long slide) {
        return slide * 1000 + PlugStream.SCHEMA.latenessMs();
    }

    void begin(List<Batch> batches) {
        for (int replica = 0; replica < 3; replica++) {
            start(replica, true);
        }
        batches.forEach(batch -> sim.schedule(batch.dueMs() - sim.nowMs(), () -> send(batch)));
    }

    void closed(long slide) {
        closeDelayMs.putIfAbsent(slide, sim.nowMs() - closeMs(slide));
    }

    SimulatedMachine machine(int number) {
        return sim.machine(ADDRESSES.get(number));
    }

    Platform boot(int replica) {
        return counted(Platform.class, machine(replica).boot());
    }

    private <T> T counted(Class<T> type, Object real) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, args) -> {
            forces += method.getName().equals("force") || method.getName().equals("replace") ? 1 : 0;
            Object result = method.invoke(real, args);
            Class<?> returned = method.getReturnType();
            return returned == Disk.class || returned == DiskFile.class ? counted(returned, result) : result;
        }));
    }
}
