package io.surety.reference;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** Finds where claimed values stand in their windows, in one pass over a fleet's readings, on all cores. */
public final class FleetStandings {
    private static final int BAND_BITS = 9;
    private static final int MIN_PLUGS_PER_THREAD = 20_000;
    private static final int CHUNK_PLUGS = 4_096;

    /** A value that is said to be the median of the window of so many seconds before a window_end. */
    public record Claim(long windowEnd, long seconds, long value) {}

    private final SavedLoads fleet;
    private final int fromPlug;
    private final int toPlug;
    private final int[] loads = new int[CHUNK_PLUGS];

    // Loads beyond every claim are all counted at the two ends, which keeps the table in the cache.
    private final int least;
    private final int most;
    private final long[] byLoad;
    private final long[] byBand;

    private long second;
    private long total;
    private long newest;

    private FleetStandings(SavedLoads fleet, int fromPlug, int toPlug, LongSummaryStatistics values) {
        this.fleet = fleet;
        this.fromPlug = fromPlug;
        this.toPlug = toPlug;
        least = Math.clamp(values.getMin(), 0, fleet.maxLoad()) - 1;
        most = Math.clamp(values.getMax(), least + 1, fleet.maxLoad()) + 1;
        byLoad = new long[most - least + 1];
        byBand = new long[(byLoad.length >> BAND_BITS) + 1];
        second = fleet.firstSecond();
    }

    /** One standing for each claim. */
    public static List<Standing> of(SavedLoads fleet, List<Claim> claims) {
        long plugs = fleet.firstPlug(fleet.homeCount());
        int threads =
                Math.clamp(plugs / MIN_PLUGS_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
        LongSummaryStatistics values = claims.stream().mapToLong(Claim::value).summaryStatistics();
        return IntStream.range(0, threads)
                .parallel()
                .mapToObj(part -> new FleetStandings(
                                fleet, (int) (plugs * part / threads), (int) (plugs * (part + 1) / threads), values)
                        .answer(claims))
                .reduce(FleetStandings::sum)
                .orElseThrow();
    }

    /** Adds up the standings of the same claims in two parts of a fleet. */
    public static List<Standing> sum(List<Standing> one, List<Standing> other) {
        return IntStream.range(0, one.size())
                .mapToObj(claim -> one.get(claim).plus(other.get(claim)))
                .toList();
    }

    /** A window is everything before its end, less everything before its start. */
    private List<Standing> answer(List<Claim> claims) {
        record Edge(int claim, long second, int sign) {}
        List<Edge> edges = new ArrayList<>();
        for (int index = 0; index < claims.size(); index++) {
            Claim claim = claims.get(index);
            edges.add(new Edge(index, claim.windowEnd - claim.seconds, -1));
            edges.add(new Edge(index, claim.windowEnd, 1));
        }
        edges.sort(Comparator.comparingLong(Edge::second));
        List<Standing> standings = new ArrayList<>(Collections.nCopies(claims.size(), new Standing(0, 0, 0, 0)));
        for (Edge edge : edges) {
            while (second < edge.second) {
                countNextSecond();
            }
            long value = claims.get(edge.claim).value;
            Standing before = new Standing(
                    edge.sign * total,
                    edge.sign > 0 ? newest : 0,
                    edge.sign * below(value),
                    edge.sign * below(value + 1));
            standings.set(edge.claim, standings.get(edge.claim).plus(before));
        }
        return standings;
    }

    private void countNextSecond() {
        newest = 0;
        for (int from = fromPlug; from < toPlug; from += CHUNK_PLUGS) {
            int plugs = Math.min(CHUNK_PLUGS, toPlug - from);
            fleet.loads(second, from, from + plugs, loads);
            for (int plug = 0; plug < plugs; plug++) {
                if (loads[plug] != SavedLoads.NONE) {
                    int place = Math.clamp(loads[plug], least, most) - least;
                    byLoad[place]++;
                    byBand[place >> BAND_BITS]++;
                    newest++;
                }
            }
        }
        total += newest;
        second++;
    }

    private long below(long value) {
        int places = Math.clamp(value, least, most) - least;
        int bands = places >> BAND_BITS;
        return Arrays.stream(byBand, 0, bands).sum()
                + Arrays.stream(byLoad, bands << BAND_BITS, places).sum();
    }
}
