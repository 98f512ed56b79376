package io.surety.simulation.checks;

import io.surety.protocol.HashRange;
import io.surety.query.manifest.Contract;
import io.surety.simulation.history.History;
import io.surety.simulation.history.Sighting;
import io.surety.simulation.setup.Task;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Promise 3: a task degrades only to its declared fallback, and each label says what was achieved, and why. */
final class LabelsKeepTheContract {
    private static final Check CHECK = new Check(LabelsKeepTheContract.class);
    /** A result has to be decided a little before its ceiling to be on time. */
    private static final long HEAD_START_MS = 1_000;

    private static final double ROUNDING = 1e-3;

    private LabelsKeepTheContract() {}

    static void check(Evidence evidence) {
        evidence.results.forEach((task, results) -> results.values().forEach(result -> {
            checkForm(task, result);
            Contract contract = evidence.history.contractOf(task).at(result.windowEnd());
            CHECK.require(
                    keeps(evidence.history, task, contract, result), "%s: %s breaks %s", task.name(), result, contract);
            Map<List<Long>, List<Long>> rows = result.rows();
            if (!result.label().complete() && rows != null && !evidence.history.setup.closesEarly()) {
                checkCoverage(evidence, task, result, rows);
                checkWithheld(evidence, task, result.windowEnd(), rows);
            }
            count(evidence, result);
        }));
        evidence.sessions.forEach((session, results) -> {
            for (int i = 0; i < results.size(); i++) {
                Result result = results.get(i);
                long decidedAtMs = result.heading().decidedAtMs();
                CHECK.require(
                        decidedAtMs >= result.windowEnd() * 1000 - History.CLOCK_ERROR_MS
                                && decidedAtMs <= session.lines.get(i).atMs() + History.CLOCK_ERROR_MS,
                        "%s: decided_at is false in %s",
                        session,
                        session.lines.get(i));
            }
        });
    }

    private static void checkForm(Task task, Result result) {
        Result.Label label = result.label();
        boolean sound = (label.exact()
                        ? label.rankError() == 0 && label.complete()
                        : label.level().equals("approximate"))
                && (label.complete() ? label.coverage() == 1 : label.degraded() && label.coverage() < 1)
                && label.cause().isEmpty() != (label.degraded() || label.delayed());
        CHECK.require(sound, "%s: the label contradicts itself in %s", task.name(), result);
    }

    private static boolean keeps(History history, Task task, Contract contract, Result result) {
        Result.Label label = result.label();
        long decidedAtMs = result.heading().decidedAtMs();
        long dueMs = result.windowEnd() * 1000 + contract.ceilingMs();
        boolean atDeclaredQuality = label.rankError() <= contract.rankError() && label.complete();
        Contract.Fallback fallback = contract.fallback();
        boolean withinFallback = fallback != null
                && label.rankError() <= fallback.rankError()
                && label.coverage() >= fallback.minCoverage()
                && (label.complete() || fallback.minCoverage() < 1);
        // In an overload a task stays on its fallback, and so decides as soon as the slide has closed.
        long closeMs = result.windowEnd() * 1000
                + history.schema.at(result.windowEnd()).latenessMs();
        boolean mayDegrade = decidedAtMs >= dueMs - HEAD_START_MS
                || (label.cause().startsWith("overload")
                        && history.wasOnFallback(task, decidedAtMs)
                        && label.complete()
                        && decidedAtMs >= closeMs - History.CLOCK_ERROR_MS);
        boolean underCeiling = label.delayed() == (decidedAtMs > dueMs)
                && (label.degraded() ? withinFallback && !atDeclaredQuality && mayDegrade : atDeclaredQuality);
        boolean underManualClock = atDeclaredQuality && !label.degraded() && !label.delayed();
        return (underCeiling && decidedAtMs + History.CLOCK_ERROR_MS >= history.liveAskedMs)
                || (underManualClock && result.windowEnd() * 1000 <= history.liveConfirmedMs);
    }

    /** A withheld partition's last known row count is one that it had at some result since the last complete one. If it was split off since and no result has had its rows, they were last counted among its parent's. */
    private static void checkCoverage(Evidence evidence, Task task, Result result, Map<List<Long>, List<Long>> rows) {
        NavigableMap<Long, Result> earlier = evidence.resultsOf(task).headMap(result.windowEnd(), false);
        long since = earlier.reversed().values().stream()
                .filter(other -> other.label().complete())
                .mapToLong(Result::windowEnd)
                .findFirst()
                .orElse(Long.MIN_VALUE);
        long[] fewest = rowCounts(evidence, task, result.windowEnd(), result.windowEnd());
        long[] most = fewest.clone();
        Set<Double> sharesOfKeys = possibleSharesOfKeys(evidence, result.windowEnd(), rows, fewest);
        long oldest = Math.max(since, evidence.history.attempts.getFirst().slide() - 30);
        for (long slide = result.windowEnd(); slide >= oldest; slide -= task.slideSeconds()) {
            long[] counts = rowCounts(evidence, task, slide, result.windowEnd());
            Arrays.setAll(
                    fewest, partition -> since == Long.MIN_VALUE ? 0 : Math.min(fewest[partition], counts[partition]));
            Arrays.setAll(most, partition -> Math.max(most[partition], counts[partition]));
        }
        for (List<Long> key : rows.keySet()) {
            fewest[evidence.partitionOf(key, result.windowEnd())] = 0;
            most[evidence.partitionOf(key, result.windowEnd())] = 0;
        }
        boolean possible = LongStream.rangeClosed(
                        Arrays.stream(fewest).sum(),
                        Arrays.stream(most).sum()
                                + mostOfParents(evidence, task, oldest, result.windowEnd(), rows, most))
                .mapToDouble(withheld -> withheld == 0 ? 1 : (double) rows.size() / (rows.size() + withheld))
                .anyMatch(ofRows -> sharesOfKeys.stream()
                        .anyMatch(ofKeys -> Math.abs(Math.min(ofRows, ofKeys)
                                        - result.label().coverage())
                                < ROUNDING));
        CHECK.require(
                possible,
                "%s: one of %s of the keys is present, and the partitions withheld from %s to %s rows, but %s",
                task.name(),
                sharesOfKeys,
                Arrays.toString(fewest),
                Arrays.toString(most),
                result);
    }

    /** The most that is added if a parent's count stands for that of one or more withheld children, split off since a slide. */
    private static long mostOfParents(
            Evidence evidence,
            Task task,
            long oldest,
            long windowEnd,
            Map<List<Long>, List<Long>> rows,
            long[] mostOwn) {
        Map<Integer, HashRange> unseen = evidence.history.layout.ownersOf(windowEnd);
        unseen.keySet().removeAll(evidence.partitionsOf(rows, windowEnd));
        for (Result earlier : evidence.resultsOf(task).subMap(oldest, windowEnd).values()) {
            Map<List<Long>, List<Long>> shown = earlier.rows();
            if (shown != null) {
                unseen.keySet().removeAll(evidence.partitionsOf(shown, earlier.windowEnd()));
            }
        }
        Map<Integer, Long> most = new HashMap<>();
        for (long slide = windowEnd; slide >= oldest; slide -= task.slideSeconds()) {
            for (Map.Entry<Integer, HashRange> child : unseen.entrySet()) {
                int parent =
                        evidence.history.layout.partitionOfHash(child.getValue().from(), slide);
                if (parent != child.getKey()) {
                    long more = rowCounts(evidence, task, slide, slide)[parent] - mostOwn[child.getKey()];
                    most.merge(parent, Math.max(0, more), Math::max);
                }
            }
        }
        return most.values().stream().mapToLong(Long::longValue).sum();
    }

    /** A removed key is withheld if its partition has true rows and shows none, and is not if that shows some. */
    private static void checkWithheld(Evidence evidence, Task task, long slide, Map<List<Long>, List<Long>> rows) {
        Set<Integer> shown = evidence.partitionsOf(rows, slide);
        long[] trueCounts = rowCounts(evidence, task, slide, slide);
        for (Result.Removal removal : evidence.removals.getOrDefault(task, Set.of())) {
            if (removal.windowEnd() == slide) {
                int partition = evidence.partitionOf(removal.key(), slide);
                CHECK.require(
                        trueCounts[partition] == 0 || removal.withheld() != shown.contains(partition),
                        "%s: partitions %s are shown, but %s",
                        task.name(),
                        shown,
                        removal);
            }
        }
    }

    /** A partition that has no true rows may or may not be among the withheld ones. */
    private static Set<Double> possibleSharesOfKeys(
            Evidence evidence, long slide, Map<List<Long>, List<Long>> rows, long[] trueCounts) {
        Map<Integer, HashRange> unseen = evidence.history.layout.ownersOf(slide);
        unseen.keySet().removeAll(evidence.partitionsOf(rows, slide));
        Set<Long> withheld = Set.of(0L);
        for (Map.Entry<Integer, HashRange> partition : unseen.entrySet()) {
            Set<Long> more = new HashSet<>(trueCounts[partition.getKey()] == 0 ? withheld : Set.of());
            withheld.forEach(width -> more.add(width + partition.getValue().width()));
            withheld = more;
        }
        return withheld.stream()
                .filter(width -> width > 0)
                .map(width -> 1 - (double) width / HashRange.ALL.width())
                .collect(Collectors.toSet());
    }

    private static long[] rowCounts(Evidence evidence, Task task, long slide, long ownersAt) {
        long[] counts = new long[evidence.history.layout.numberLimit()];
        TrueRows.of(task, evidence.truth, slide, 0)
                .keySet()
                .forEach(key -> counts[evidence.partitionOf(key, ownersAt)]++);
        return counts;
    }

    private static void count(Evidence evidence, Result result) {
        Result.Label label = result.label();
        boolean early = result.heading().decidedAtMs()
                < result.windowEnd() * 1000 + evidence.history.setup.schema().latenessMs() - History.CLOCK_ERROR_MS;
        Map.of(
                        Sighting.EXACT,
                        label.exact(),
                        Sighting.EARLY,
                        early,
                        Sighting.EXACT_BY_TIE,
                        early && label.exact(),
                        Sighting.DEGRADED,
                        label.degraded(),
                        Sighting.WITHHELD,
                        !label.complete(),
                        Sighting.OVERLOAD,
                        label.cause().startsWith("overload"),
                        Sighting.OUTAGE,
                        label.cause().startsWith("outage"),
                        Sighting.DELAYED,
                        label.delayed())
                .forEach((sighting, seen) -> {
                    if (seen) {
                        sighting.countIn(evidence.sightings);
                    }
                });
    }
}
