package io.surety.reference;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** A window over a whole fleet that only moves forward, held as a count for every possible load. */
public final class FleetWindow {
    private static final int BAND_BITS = 11;
    private static final int MIN_PLUGS_PER_THREAD = 20_000;

    private final SavedLoads fleet;
    private final long seconds;
    private final List<Part> parts;
    private long from;
    private long end;

    /** Starts empty, at the fleet's first second. */
    public FleetWindow(SavedLoads fleet, long seconds) {
        this.fleet = fleet;
        this.seconds = seconds;
        from = fleet.firstSecond();
        end = from;
        long plugs = fleet.firstPlug(fleet.homeCount());
        int count =
                Math.clamp(plugs / MIN_PLUGS_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
        parts = IntStream.range(0, count)
                .mapToObj(part -> new Part((int) (plugs * part / count), (int) (plugs * (part + 1) / count)))
                .toList();
    }

    /** Becomes the window of that window_end. */
    public void moveTo(long windowEnd) {
        long newEnd = Math.max(windowEnd, fleet.firstSecond());
        long newFrom = Math.max(windowEnd - seconds, fleet.firstSecond());
        if (newEnd < end) {
            throw new IllegalArgumentException("cannot go back from " + end + " to " + windowEnd);
        }
        parts.parallelStream().forEach(part -> {
            part.count(from, Math.min(end, newFrom), -1);
            part.count(Math.max(end, newFrom), newEnd, 1);
        });
        from = newFrom;
        end = newEnd;
    }

    public long count() {
        return parts.stream().mapToLong(part -> part.total).sum();
    }

    /** The readings in the window's newest second. */
    public long newestCount() {
        return parts.stream().mapToLong(part -> part.newest).sum();
    }

    /** Empty if there are no readings. */
    public OptionalLong median() {
        if (count() == 0) {
            return OptionalLong.empty();
        }
        long wanted = Ranks.of(0.5, count());
        int band = 0;
        while (inBand(band) < wanted) {
            wanted -= inBand(band++);
        }
        int load = band << BAND_BITS;
        while (at(load) < wanted) {
            wanted -= at(load++);
        }
        return OptionalLong.of(load);
    }

    /** The least rank error that a value has as the median. */
    public double medianRankError(long value) {
        return Ranks.error(0.5, count(), below(value), below(value + 1));
    }

    private long below(long value) {
        int limit = Math.clamp(value, 0, fleet.maxLoad() + 1);
        int bands = limit >> BAND_BITS;
        return IntStream.range(0, bands).mapToLong(this::inBand).sum()
                + IntStream.range(bands << BAND_BITS, limit).mapToLong(this::at).sum();
    }

    private long inBand(int band) {
        long count = 0;
        for (Part part : parts) {
            count += part.byBand[band];
        }
        return count;
    }

    private long at(int load) {
        long count = 0;
        for (Part part : parts) {
            count += part.byLoad[load];
        }
        return count;
    }

    /** One thread's share of the plugs. */
    private final class Part {
        private final long[] byLoad = new long[fleet.maxLoad() + 1];
        private final long[] byBand = new long[(fleet.maxLoad() >> BAND_BITS) + 1];
        private final int fromPlug;
        private final int toPlug;
        private long total;
        private long newest;

        Part(int fromPlug, int toPlug) {
            this.fromPlug = fromPlug;
            this.toPlug = toPlug;
        }

        void count(long fromSecond, long toSecond, int sign) {
            for (long second = fromSecond; second < toSecond; second++) {
                newest = 0;
                fleet.visit(second, fromPlug, toPlug, (_, load) -> {
                    byLoad[load] += sign;
                    byBand[load >> BAND_BITS] += sign;
                    newest++;
                });
                total += sign * newest;
            }
        }
    }
}
