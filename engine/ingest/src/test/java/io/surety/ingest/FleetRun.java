package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;

import io.surety.protocol.Outage;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/** Sends a {@link FleetTrace} to real partitions. The lateness is 5 s, and a tick begins 300 ms into its second. */
final class FleetRun {
    final TestStream stream;
    final long firstSlide;
    int lostReadings;
    int ticksHeld;
    private final FleetTrace trace;
    private boolean declaring;

    FleetRun(FleetTrace trace, int partitions, Outage outage) {
        this.trace = trace;
        stream = new TestStream(1, PLUGS, partitions);
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, outage)));
        stream.host.simulation().runFor(300);
        firstSlide = StreamSchema.slideOf(stream.clockMs());
    }

    /** Has the fleet declare its progress at each tick. */
    FleetRun declaring() {
        declaring = true;
        return this;
    }

    /** @param onVerdict hears whether each row was saved */
    FleetRun play(IntConsumer beforeTick, BiConsumer<FleetTrace.Row, Boolean> onVerdict) {
        List<FleetTrace.Row> rows = trace.rows();
        int next = 0;
        for (int tick = 0; tick < trace.seconds; tick++) {
            beforeTick.accept(tick);
            long due = PLUGS.closedThrough(stream.clockMs());
            ticksHeld += stream.partitions.stream().anyMatch(each -> each.closedThrough() < due) ? 1 : 0;
            while (next < rows.size() && rows.get(next).tick() == tick) {
                int first = next;
                while (next < rows.size()
                        && rows.get(next).tick() == tick
                        && rows.get(next).batch() == rows.get(first).batch()) {
                    next++;
                }
                send(rows.subList(first, next), onVerdict);
            }
            if (declaring) {
                int unsent = rows.subList(next, rows.size()).stream()
                        .mapToInt(FleetTrace.Row::second)
                        .reduce(tick, Math::min);
                stream.declaredThrough = firstSlide + unsent - 1;
            }
            stream.host.simulation().runFor(1_300 - stream.clockMs() % 1000);
        }
        return this;
    }

    private void send(List<FleetTrace.Row> rows, BiConsumer<FleetTrace.Row, Boolean> onVerdict) {
        List<long[]> batch = new ArrayList<>();
        rows.forEach(row -> add(row, batch));
        Verdicts verdicts = stream.send(TestStream.plugs(batch.toArray(long[][]::new)));
        lostReadings += verdicts.count(Verdict.LATE);
        int index = 0;
        for (FleetTrace.Row row : rows) {
            onVerdict.accept(row, verdicts.of(index) == Verdict.SAVED);
            index += row.readings();
        }
    }

    private void add(FleetTrace.Row row, List<long[]> batch) {
        // A busy key has live readings and a backlog in one second.
        int earlierMs = row.batch() == 0 ? 0 : 500;
        for (int reading = 1; reading <= row.readings(); reading++) {
            batch.add(new long[] {
                (firstSlide + row.second()) * 1000 - earlierMs - reading, trace.homes[row.key()], row.key(), 1
            });
        }
    }
}
