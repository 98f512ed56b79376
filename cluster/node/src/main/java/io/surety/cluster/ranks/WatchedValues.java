package io.surety.cluster.ranks;

import io.surety.cluster.services.RangeCalls;
import io.surety.mesh.Async;
import io.surety.operators.counts.ValueCell;
import io.surety.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The values that tasks hold in place of one window's quantiles. Finds where each stands at every new slide. */
public final class WatchedValues {
    /** Each slide costs the owners one more move of their trees, so a long backlog is left exact. */
    private static final int MAX_SLIDES = 16;

    private final Map<Long, List<Long>> byTask = new TreeMap<>();

    /** Replaces a task's values. */
    public void watch(long taskId, List<Long> values) {
        byTask.put(taskId, values);
    }

    public void forget(long taskId) {
        byTask.remove(taskId);
    }

    /** Adds the values' ranks to the summaries. Asks nothing while none is watched. */
    CompletableFuture<Boolean> rank(
            Loop loop, NavigableMap<Long, WindowSummary> summaries, int ranges, RankSearch.Owners owners) {
        List<Long> values =
                byTask.values().stream().flatMap(List::stream).distinct().toList();
        if (values.isEmpty() || summaries.isEmpty() || summaries.size() > MAX_SLIDES) {
            return CompletableFuture.completedFuture(true);
        }
        List<RangeCalls.Question> questions = new ArrayList<>();
        for (long slide : summaries.keySet()) {
            values.forEach(value -> questions.add(new RangeCalls.PartsOf(slide, new ValueCell(value, value))));
        }
        List<CompletableFuture<List<List<RangeCalls.Ranked>>>> asked = IntStream.range(0, ranges)
                .mapToObj(range -> owners.ask(range, questions))
                .toList();
        return Async.map(loop, Async.all(loop, asked), replies -> {
            int question = 0;
            for (WindowSummary summary : summaries.values()) {
                for (long value : values) {
                    summary.watched().put(value, evidence(value, summary.count(), replies, question++));
                }
            }
            return true;
        });
    }

    private static RankEvidence evidence(
            long value, long count, List<List<List<RangeCalls.Ranked>>> repliesByRange, int question) {
        long below = 0;
        long atMost = 0;
        for (List<List<RangeCalls.Ranked>> replies : repliesByRange) {
            RangeCalls.Ranked own = replies.get(question).getFirst();
            below += own.below();
            atMost += own.atMost();
        }
        return new RankEvidence(value, below, atMost, count, 0);
    }
}
