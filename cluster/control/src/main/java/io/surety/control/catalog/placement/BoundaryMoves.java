package io.surety.control.catalog.placement;

import io.surety.control.catalog.Boundaries;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.CountsEntry;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.operators.counts.BucketLoad;
import io.surety.operators.counts.ValueRange;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves value-range {@link Boundaries} to suit the load. */
public final class BoundaryMoves {

    private BoundaryMoves() {}

    /** Whether the cluster has room for more ranges, or other boundaries would do clearly better under this load. */
    public static boolean isDue(ClusterMap map, CountsEntry counts, BucketLoad load) {
        int count = counts.ranges().size();
        return load.nsIn(ValueRange.ALL) > 0
                && (Placer.rangeCount(map) > count || load.isWorthMoving(counts.boundaries(), load.split(count)));
    }

    /** Whether a move would gain too much to wait for a second look. */
    public static boolean isUrgent(CountsEntry counts, BucketLoad load) {
        return load.isUrgent(counts.boundaries(), load.split(counts.ranges().size()));
    }

    /** Fits the boundaries to a load, from the first slide that is not settled. */
    public static void move(Draft draft, long streamId, long countsId, BucketLoad load) {
        ClusterMap map = draft.map();
        StreamEntry stream = map.stream(streamId).orElse(null);
        CountsEntry counts = map.counts(countsId).orElse(null);
        if (stream == null || counts == null || !Boundaries.canMove(map, stream)) {
            return;
        }
        long after = draft.settledBefore(stream);
        if (after <= counts.movedAfter()) {
            return;
        }
        int added = Math.max(0, Placer.rangeCount(map) - counts.ranges().size());
        List<CountsEntry.Range> ranges = Stream.concat(
                        counts.ranges().stream(),
                        Placer.spread(draft, Part.Kind.RANGE, added).stream()
                                .map(placement -> new CountsEntry.Range(ValueRange.ALL, placement, draft.version())))
                .toList();
        List<ValueRange> values = load.split(ranges.size());
        CountsEntry moved = counts.moved(
                after,
                IntStream.range(0, values.size())
                        .mapToObj(range -> ranges.get(range).withValues(values.get(range)))
                        .toList(),
                draft.markOf(FeedId.counts(countsId, 0)).safe());
        draft.put(stream.withLayout(
                stream.partitions(),
                stream.counts().stream()
                        .map(entry -> entry.id() == countsId ? moved : entry)
                        .toList()));
        draft.record(
                (added > 0 ? "added " + added + " value ranges and " : "") + "moved the value-range boundaries of "
                        + stream.name() + " from slide " + (after + 1),
                (added > 0 ? "the cluster has grown; " : "") + "the busiest range had "
                        + timesTheMean(load, counts.boundaries()) + " times the mean load, and would have had "
                        + timesTheMean(load, values));
    }

    private static String timesTheMean(BucketLoad load, List<ValueRange> ranges) {
        return String.format(
                Locale.ROOT, "%.2f", (double) load.busiest(ranges) * ranges.size() / load.nsIn(ValueRange.ALL));
    }
}
