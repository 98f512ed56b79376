package io.surety.ingest;

import io.surety.ingest.FleetTrace.Kind;
import io.surety.ingest.FleetTrace.Order;
import io.surety.protocol.Outage;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Prints the table of journal/decisions/keys-that-owe.md: for each kind and size of fleet, the percentage of a backlog that is lost
 * if all of it stops, and if 30% does, and of healthy time that is held. Takes the number of partitions.
 */
final class HoldTrials {
    private static final Outage OUTAGE = new Outage(0.95, 300_000);
    private static final List<Integer> OUTAGE_SECONDS = List.of(7, 9, 20, 60, 120);

    private HoldTrials() {}

    static void main(String[] args) {
        int partitions = Integer.parseInt(args[0]);
        for (Kind kind : Kind.values()) {
            for (List<Integer> sizes : List.of(List.of(1, 3, 8), List.of(30, 200, 1_000))) {
                IO.println(String.format(
                        Locale.ROOT,
                        "%-12s %-16s %5.1f %5.1f %5.1f",
                        kind,
                        sizes,
                        lost(kind, sizes, 1, partitions),
                        lost(kind, sizes, 0.3, partitions),
                        held(kind, sizes, partitions)));
            }
        }
    }

    /** The mean over each size, order and length. */
    private static double lost(Kind kind, List<Integer> sizes, double share, int partitions) {
        int orders = Order.values().length;
        return IntStream.range(0, sizes.size() * orders * OUTAGE_SECONDS.size())
                .parallel()
                .mapToObj(run -> {
                    SplittableRandom random = new SplittableRandom(Objects.hash(kind.name(), sizes, share, run));
                    int from = random.nextInt(250, 330);
                    int to = from + OUTAGE_SECONDS.get(run / sizes.size() / orders);
                    return new FleetTrace(kind, sizes.get(run % sizes.size()), to + 100, random.nextLong())
                            .withOutage(share, from, to, Order.values()[run / sizes.size() % orders]);
                })
                .filter(trace -> trace.backlogReadings() > 0)
                .mapToDouble(trace -> 100.0 * play(trace, partitions).lostReadings / trace.backlogReadings())
                .average()
                .orElseThrow();
    }

    private static double held(Kind kind, List<Integer> sizes, int partitions) {
        return IntStream.range(0, 3 * sizes.size())
                .parallel()
                .mapToObj(run -> new FleetTrace(kind, sizes.get(run % sizes.size()), 1_800, run))
                .mapToDouble(trace -> 100.0 * play(trace, partitions).ticksHeld / trace.seconds)
                .average()
                .orElseThrow();
    }

    private static FleetRun play(FleetTrace trace, int partitions) {
        return new FleetRun(trace, partitions, OUTAGE).play(_ -> {}, (_, _) -> {});
    }
}
