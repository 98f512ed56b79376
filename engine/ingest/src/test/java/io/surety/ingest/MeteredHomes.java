package io.surety.ingest;

import static io.surety.ingest.TestStream.PLUGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.surety.ingest.hold.SilentHold;
import io.surety.ingest.machine.PartitionMachine;
import io.surety.protocol.Outage;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Homes of two plugs that report to real partitions at one period: a third on the dot, the others each at its own phase. */
final class MeteredHomes {
    private static final long NEVER = Long.MAX_VALUE;

    /** Of the homes in [first, end) of each hundred. */
    private record Silence(int first, int end, long fromMs, long toMs, long backlogAtMs) {
        boolean covers(int home, long timeMs) {
            return first <= home % 100 && home % 100 < end && fromMs <= timeMs && timeMs < toMs;
        }
    }

    final TestStream stream;
    final int periodMs;
    final NavigableSet<Long> refusedTimesMs = new TreeSet<>();
    /** Whether they declare their progress. */
    boolean declaring;

    private final long[] nextMs;
    private final List<Silence> silences = new ArrayList<>();
    private final NavigableMap<Long, List<long[]>> unsent = new TreeMap<>();
    private final Set<Long> withheld = new TreeSet<>();

    MeteredHomes(long seed, int partitions, int periodMs, Outage outage) {
        this(seed, partitions, periodMs, outage, 300 * Math.max(1, periodMs / 1_000));
    }

    MeteredHomes(long seed, int partitions, int periodMs, Outage outage, int homes) {
        this.periodMs = periodMs;
        stream = new TestStream(seed, PLUGS, partitions);
        stream.wall = true;
        stream.limits.add(new Terms(Long.MIN_VALUE, 0, Timing.of(PLUGS, outage)));
        stream.host.simulation().runFor(300);
        SplittableRandom random = new SplittableRandom(seed);
        nextMs = IntStream.range(0, homes)
                .mapToLong(home -> nowMs() + (home % 3 == 0 ? 0 : random.nextInt(periodMs)))
                .toArray();
    }

    long nowMs() {
        return stream.clockMs();
    }

    /** The homes in [first, end) of each hundred keep some readings, and send them a while after they are back. */
    void silence(int first, int end, long fromMs, long toMs, long backlogAfterMs) {
        silences.add(new Silence(first, end, fromMs, toMs, toMs + backlogAfterMs));
    }

    /** The same with no backlog. */
    void powerCut(int first, int end, long fromMs, long toMs) {
        silences.add(new Silence(first, end, fromMs, toMs, NEVER));
    }

    Set<Long> everWithheld() {
        return withheld;
    }

    /** Ends 300 ms into a second. */
    void run(int seconds) {
        for (int second = 0; second < seconds; second++) {
            IntStream.range(0, nextMs.length).forEach(this::measure);
            send(unsent.headMap(nowMs(), true));
            if (declaring) {
                stream.declaredThrough = unsent.values().stream()
                                .flatMap(List::stream)
                                .mapToLong(row -> row[0])
                                .reduce(nowMs(), Math::min)
                        / 1_000;
            }
            stream.host.simulation().runFor(1_300 - nowMs() % 1_000);
            for (FakeGroup group : stream.groups) {
                SilentHold hold = ((PartitionMachine) group.machine).early().present();
                withheld.addAll(hold == null ? Set.of() : hold.silent());
            }
        }
    }

    private void measure(int home) {
        for (; nextMs[home] <= nowMs(); nextMs[home] += periodMs) {
            long timeMs = nextMs[home];
            long sendAtMs = silences.stream()
                    .filter(silence -> silence.covers(home, timeMs))
                    .mapToLong(Silence::backlogAtMs)
                    .max()
                    .orElse(nowMs());
            for (int plug = 0; plug < 2 && sendAtMs != NEVER; plug++) {
                unsent.computeIfAbsent(sendAtMs, _ -> new ArrayList<>()).add(new long[] {timeMs, home, plug, 1});
            }
        }
    }

    private void send(NavigableMap<Long, List<long[]>> due) {
        long[][] rows = due.values().stream().flatMap(List::stream).toArray(long[][]::new);
        due.clear();
        Verdicts verdicts = stream.send(TestStream.plugs(rows));
        IntStream.range(0, rows.length)
                .filter(row -> verdicts.of(row) != Verdict.SAVED)
                .forEach(row -> {
                    assertThat(verdicts.of(row)).isEqualTo(Verdict.LATE);
                    refusedTimesMs.add(rows[row][0]);
                });
    }
}
