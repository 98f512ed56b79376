package io.surety.stages.root;

import io.surety.mesh.Async;
import io.surety.operators.counts.GroupKey;
import io.surety.operators.counts.GroupTable;
import io.surety.operators.counts.ValueCell;
import io.surety.operators.counts.WindowTotal;
import io.surety.platform.Loop;
import io.surety.query.plan.Quantile;
import io.surety.stages.shared.RangeCalls;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns the owners' totals for a run of slides into a window's summaries. The totals give the rank of each quantile, of
 * all readings or of each group, and a {@link RankSearch} gives its value.
 */
final class SummarySearch {
    /** How many times its last move a quantile is expected to move at most, and by how many values more. */
    private static final long MOVES_AHEAD = 4;

    private static final long LEAST_REACH = 8;

    private final List<BigDecimal> quantiles;
    private final @Nullable WindowSummary last;
    private final List<ValueCell> likely = new ArrayList<>();
    private final NavigableMap<Long, WindowSummary> summaries = new TreeMap<>();
    private final List<RankSearch> searches = new ArrayList<>();
    private final List<Runnable> tablesToFill = new ArrayList<>();

    /** Takes the window's last two summaries, where there are any. */
    SummarySearch(List<BigDecimal> quantiles, @Nullable WindowSummary beforeLast, @Nullable WindowSummary last) {
        this.quantiles = quantiles;
        this.last = last;
        if (last != null) {
            last.quantiles().forEach((quantile, now) -> {
                RankEvidence before =
                        beforeLast == null ? now : beforeLast.quantiles().getOrDefault(quantile, now);
                int move = (int) Math.abs((double) now.value() - (double) before.value());
                likely.add(ValueCell.around(now.value(), LEAST_REACH + MOVES_AHEAD * move));
            });
        }
    }

    /** By quantile, or none: the values to be counted along with the totals. They usually spare a second round. */
    List<ValueCell> likely() {
        return likely;
    }

    /**
     * @param totals by range, each reaching {@code end} or further
     * @param ordered whether the ranges' readings are in value order at a slide
     */
    CompletableFuture<NavigableMap<Long, WindowSummary>> run(
            Loop loop, List<RangeCalls.Totals> totals, long end, LongPredicate ordered, RankSearch.Owners owners) {
        SortedMap<Long, @Nullable WindowTotal[]> changes = new TreeMap<>();
        for (int range = 0; range < totals.size(); range++) {
            for (WindowTotal total : totals.get(range).windows().changes()) {
                if (total.slide() <= end) {
                    changes.computeIfAbsent(total.slide(), _ -> new WindowTotal[totals.size()])[range] = total;
                }
            }
        }
        WindowTotal[] current = new WindowTotal[totals.size()];
        changes.forEach((slide, changed) -> {
            Arrays.setAll(current, range -> Objects.requireNonNullElse(changed[range], current[range]));
            summaries.put(slide, summarize(slide, List.of(current), ordered.test(slide)));
        });
        if (totals.stream().allMatch(range -> range.likely().size() == likely.size())) {
            // An owner counts them only where it has one change to tell, so all searches are of that slide.
            // A cell that was meant for another quantile does no harm.
            for (int index = 0; index < Math.min(likely.size(), searches.size()); index++) {
                int cell = index;
                searches.get(cell)
                        .use(
                                likely.get(cell),
                                range -> totals.get(range).likely().get(cell));
            }
        }
        return Async.map(loop, RankSearch.run(loop, searches, owners), _ -> {
            tablesToFill.forEach(Runnable::run);
            return summaries;
        });
    }

    private WindowSummary summarize(long slide, List<WindowTotal> totals, boolean ordered) {
        long[] counts = totals.stream().mapToLong(WindowTotal::count).toArray();
        long count = Arrays.stream(counts).sum();
        long failures = totals.stream().mapToLong(WindowTotal::failures).sum();
        BigInteger sum = totals.stream().map(WindowTotal::sum).reduce(BigInteger.ZERO, BigInteger::add);
        List<GroupTable> groups = totals.stream().map(WindowTotal::groups).toList();
        if (groups.stream().anyMatch(table -> table.size() > 0)) {
            return summarizeGroups(slide, count, failures > 0, groups, ordered);
        }
        WindowSummary summary = WindowSummary.of(count, sum, failures);
        for (BigDecimal quantile : count == 0 || failures > 0 ? List.<BigDecimal>of() : quantiles) {
            RankEvidence nearby = last == null ? null : last.quantiles().get(quantile);
            searches.add(new RankSearch(
                    slide,
                    GroupKey.NONE,
                    Quantile.of(quantile).rank(count),
                    counts,
                    ordered,
                    nearby == null ? null : nearby.value(),
                    found -> summary.quantiles().put(quantile, RankEvidence.of(found, count, 0))));
        }
        return summary;
    }

    private WindowSummary summarizeGroups(
            long slide, long count, boolean tooMany, List<GroupTable> byRange, boolean ordered) {
        List<GroupKey> keys = new ArrayList<>();
        List<long[]> counts = new ArrayList<>();
        GroupTable.Builder all = new GroupTable.Builder();
        GroupTable.join(byRange, (key, readings) -> {
            keys.add(key);
            counts.add(readings);
            all.add(key, 0);
        });
        if (tooMany || all.build().isTooLarge()) {
            return WindowSummary.of(count, BigInteger.ZERO, 1);
        }
        WindowSummary summary = WindowSummary.of(count, BigInteger.ZERO, 0);
        for (BigDecimal fraction : quantiles) {
            Quantile quantile = Quantile.of(fraction);
            Object2LongOpenHashMap<GroupKey> nearby = new Object2LongOpenHashMap<>();
            if (!ordered && last != null) {
                last.byGroup().getOrDefault(fraction, GroupTable.EMPTY).forEach(nearby::put);
            }
            long[] values = new long[keys.size()];
            for (int index = 0; index < values.length; index++) {
                int group = index;
                GroupKey key = keys.get(group);
                searches.add(new RankSearch(
                        slide,
                        key,
                        quantile.rank(RankSearch.sum(counts.get(group))),
                        counts.get(group),
                        ordered,
                        nearby.containsKey(key) ? nearby.getLong(key) : null,
                        found -> values[group] = found.value()));
            }
            tablesToFill.add(() -> {
                GroupTable.Builder table = new GroupTable.Builder();
                for (int group = 0; group < values.length; group++) {
                    table.add(keys.get(group), values[group]);
                }
                summary.byGroup().put(fraction, table.build());
            });
        }
        return summary;
    }
}
