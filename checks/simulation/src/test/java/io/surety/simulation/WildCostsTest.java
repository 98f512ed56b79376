package io.surety.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.surety.platform.sim.SimulatedDisk;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.workload.Parcel;
import io.surety.workload.Profile;
import io.surety.workload.Schedule;
import io.surety.workload.Trace;
import io.surety.workload.TraceSpec;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** As {@link CostsTest}, for the disks under a fleet that skips, straggles, resends and keeps no order. */
class WildCostsTest {
    private static final int NODES = 3;
    private static final int PLUGS = 100_000;
    private static final int TICK_MS = 100;
    private static final int SECONDS = 12;

    private final Homes homes = new Homes(1, NODES);
    private long saved;
    private long repeated;

    @Test
    void aReadingTakesFewBytesWrittenAndRead() {
        homes.apply("", Homes.task("outliers", FleetProfilesTest.OUTLIERS, ""));
        long start = homes.now() + 1;
        Trace trace = Trace.of(new TraceSpec(1, Profile.WILD, PLUGS / 6, PLUGS, start));
        Schedule schedule = new Schedule(trace, Profile.WILD.delivery(), 200, start, Long.MAX_VALUE);
        send(trace, schedule);
        long writtenBefore = sum(SimulatedDisk::bytesWritten);
        long readBefore = sum(SimulatedDisk::bytesRead);
        saved = 0;

        send(trace, schedule);

        double copies = (double) saved * NODES;
        assertThat(saved).isGreaterThan(PLUGS / 2 * SECONDS);
        assertThat(repeated).isGreaterThan(saved / 40);
        assertThat((sum(SimulatedDisk::bytesWritten) - writtenBefore) / copies)
                .as("bytes written for a reading at a node")
                .isLessThan(10.0);
        assertThat((sum(SimulatedDisk::bytesRead) - readBefore) / copies)
                .as("bytes read for a reading at a node")
                .isLessThan(12.3);
    }

    private void send(Trace trace, Schedule schedule) {
        StreamRoute route = homes.simulation.await(homes.cluster.gateway(0).route("readings"));
        for (int tick = 0; tick < SECONDS * 1000 / TICK_MS; tick++) {
            homes.simulation.runFor(TICK_MS);
            ReadingBatch batch = new ReadingBatch(route.schema(), 0);
            while (schedule.peek().dueMs() <= homes.simulation.nowMs()) {
                Parcel parcel = schedule.next();
                var _ = trace.addReadings(parcel.second(), parcel.fromPlug(), parcel.toPlug(), batch);
            }
            for (ReadingBatch.Part part : route.split(batch)) {
                var _ = homes.cluster
                        .gateway(0)
                        .ingest(route.id(), part.partition(), part.readings().encode())
                        .thenAccept(this::count);
            }
        }
    }

    private void count(Verdicts verdicts) {
        saved += verdicts.count(Verdict.SAVED);
        repeated += verdicts.count(Verdict.DUPLICATE);
    }

    private long sum(ToLongFunction<SimulatedDisk> count) {
        return IntStream.range(0, NODES)
                .mapToLong(node -> count.applyAsLong(homes.cluster.machine(node).disk()))
                .sum();
    }
}
