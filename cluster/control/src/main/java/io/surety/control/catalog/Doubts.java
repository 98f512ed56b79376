package io.surety.control.catalog;

import io.surety.control.catalog.Doubt.Cause;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.host.Difference;
import io.surety.operators.keyed.KeyedOperators;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Raises and ends each {@link Doubt}, as changes to a {@link Draft}. */
public final class Doubts {
    /** Of one subject and cause. Past that, the two oldest become one. */
    private static final int MOST_ALIKE = 4;

    /** What a survey has seen closed trails the clock by the time that the survey took. */
    private static final long SURVEY_LAG_SLIDES = 3;

    /** Nodes need time to learn of a difference, and results are decided meanwhile. */
    private static final long SPREAD_SLIDES = 3;

    private Doubts() {}

    /**
     * Takes a start of all control nodes, before its resumption forgets what was closed. The clock may not be agreed yet, so
     * {@link #review} finds the end.
     *
     * @param wentBack whether an operator has declared that the directories are old ones
     */
    public static void noteStop(Draft draft, boolean wentBack) {
        ControlState state = draft.state();
        for (StreamEntry stream : sourcesIn(state.map())) {
            // A restored cluster's first start follows no stop, and has a gap.
            boolean justRestored = state.map().resumptions().isEmpty()
                    && state.map().backups().givenUpThrough(stream.id()) > Long.MIN_VALUE;
            long from = stream.partitions().stream()
                    .mapToLong(partition -> state.everClosed(stream, partition, Map.of()))
                    .min()
                    .orElse(Long.MIN_VALUE);
            from = Math.max(
                    from,
                    Math.max(
                            stream.origin(),
                            draft.markOf(FeedId.blocks(stream.id(), 0)).floor()));
            if (stream.definition().wallClock() && !justRestored) {
                boolean awaited = !wentBack && stream.definition().outage() != null;
                add(draft, new Doubt(stream.id(), Cause.STOP, from, from + 1, null, awaited, draft.version()));
            }
            if (wentBack) {
                noteRestored(draft, stream, from);
            }
        }
    }

    /** Does nothing unless it is a table. It has every change from before the given second. */
    public static void noteRestored(Draft draft, StreamEntry stream, long wholeBefore) {
        if (stream.schema().ofTable()) {
            long to = Math.max(wholeBefore + 1, stream.reachAt(draft.clockMs(stream)));
            add(draft, new Doubt(stream.id(), Cause.RESTORED_TABLE, wholeBefore, to, null, false, draft.version()));
        }
    }

    /** Takes a removal after which the control log may lack results that were published. */
    public static void noteLostDecisions(Draft draft) {
        ClusterMap map = draft.map();
        for (TaskEntry task : map.tasks()) {
            if (task.first() != null) {
                long from = draft.markOf(FeedId.results(task.id())).safe();
                long to = StreamSchema.slideOf(
                        draft.clockMs(map.stream(task.streamId()).orElseThrow()));
                if (from < to) {
                    add(draft, new Doubt(task.id(), Cause.DECIDED_AGAIN, from, to, to, false, draft.version()));
                }
            }
        }
    }

    /** Takes the slides (from, to] of a derived stream's rows, or of a task's results. */
    public static void noteMiscounted(Draft draft, long subject, long from, long to) {
        if (from < to) {
            add(draft, new Doubt(subject, Cause.MISCOUNTED, from, to, to, false, draft.version()));
        }
    }

    /**
     * Takes differences in a task's rows or in a vertex, by its id. The streams that are made from those may have saved
     * either's. A task's doubt reaches its next result, so that whoever follows it sees one. After a tie it reaches its next
     * base, since results until then are built on changes that may be the odd ones.
     */
    public static void noteDifferences(Draft draft, Map<Long, Difference> differences) {
        ClusterMap map = draft.map();
        differences.forEach((id, difference) -> {
            long after = difference.after();
            map.task(id).ifPresent(task -> {
                StreamEntry stream = map.stream(task.streamId()).orElseThrow();
                long until = difference.tied()
                        ? KeyedOperators.baseAfter(task.plan(), spreadThrough(draft, stream, after))
                        : after;
                noteDifference(draft, id, stream, after, until, to -> task.resultAfter(to - 1));
                noteDifferenceBeyond(draft, Source.task(task.name()), after, until);
            });
            map.vertex(id)
                    .ifPresent(entry -> noteDifferenceBeyond(
                            draft, Source.vertex(entry.vertex().name()), after, after));
        });
    }

    private static void noteDifferenceBeyond(Draft draft, Source source, long after, long until) {
        Graph graph = new Graph(draft.map());
        graph.map().startedStreams().stream()
                .filter(stream -> graph.upstreamOf(Source.stream(stream.name())).contains(source))
                .forEach(stream -> noteDifference(draft, stream.id(), stream, after, until, to -> to));
        draft.record("put " + source.name() + " in doubt after slide " + after, "its replicas computed different rows");
    }

    private static long spreadThrough(Draft draft, StreamEntry clock, long after) {
        return Math.max(after, StreamSchema.slideOf(draft.clockMs(clock))) + SPREAD_SLIDES;
    }

    /** Several replicas tell of one difference. Each makes it longer, since clients reload their rows when a label changes. */
    private static void noteDifference(
            Draft draft, long subject, StreamEntry clock, long after, long until, LongUnaryOperator throughOf) {
        long from = after;
        long to = Math.max(until, spreadThrough(draft, clock, after));
        List<Doubt> others = new ArrayList<>();
        for (Doubt listed : draft.map().backups().doubts()) {
            if (listed.subject() == subject && listed.cause() == Cause.DIFFERED && listed.to() >= after) {
                from = Math.min(from, listed.from());
                to = Math.max(to, listed.to() + 1);
            } else {
                others.add(listed);
            }
        }
        replace(draft, others.stream());
        add(draft, new Doubt(subject, Cause.DIFFERED, from, to, throughOf.applyAsLong(to), false, draft.version()));
    }

    /** Follows the stops. Called after every survey, once that has noted what is closed. */
    public static void review(Draft draft, LongUnaryOperator lastUnfilled) {
        ClusterMap map = draft.map();
        if (map.backups().doubts().stream().anyMatch(Doubts::mayChange)) {
            ControlState state = draft.state();
            replace(
                    draft,
                    map.backups().doubts().stream()
                            .flatMap(doubt -> Stream.ofNullable(
                                    mayChange(doubt) ? follow(draft, state, doubt, lastUnfilled) : doubt)));
        }
    }

    private static boolean mayChange(Doubt doubt) {
        return doubt.cause() == Cause.STOP && (doubt.through() == null || doubt.awaited());
    }

    /**
     * A stop lasts until its stream keeps up with the clock, or holds seconds by its own rule, and reaches as far as a
     * reading may have been sent ahead. A held second that closes before its deadline has been filled. Null once all have.
     */
    private static @Nullable Doubt follow(Draft draft, ControlState state, Doubt stop, LongUnaryOperator lastUnfilled) {
        StreamEntry stream = state.map().stream(stop.subject()).orElse(null);
        if (stream == null) {
            return null;
        }
        long closed = state.closed().getOrDefault(stream.id(), Long.MIN_VALUE);
        boolean awaited = stop.isAwaitedAt(state.map(), draft.clusterTimeMs(), lastUnfilled);
        long from = awaited ? Math.max(stop.from(), closed) : stop.from();
        long to = stop.through() == null
                ? Math.max(stop.to(), stream.reachAt(draft.clusterTimeMs(), stop.from()))
                : stop.to();
        boolean over = stop.through() != null
                || stream.definition().outage() != null
                || closed >= draft.dueThrough(stream) - SURVEY_LAG_SLIDES;
        return from < to
                ? new Doubt(stream.id(), Cause.STOP, from, to, over ? to : null, awaited, stop.version())
                : null;
    }

    /**
     * Takes its user's word that a stream or table lacks nothing. A table's rows may only just have come, so the windows
     * that hold the present second stay in doubt.
     *
     * @param saidAfter the version that the user had seen
     */
    public static void confirm(Draft draft, StreamEntry stream, long saidAfter) {
        List<Doubt> all = draft.map().backups().doubts();
        List<Doubt> ended = all.stream()
                .filter(doubt -> doubt.subject() == stream.id() && (doubt.cause() == Cause.STOP || isOpen(doubt)))
                .toList();
        if (ended.stream().anyMatch(doubt -> doubt.version() > saidAfter)) {
            throw new SuretyException(
                    ErrorCode.CONFLICT, stream.name() + " has come into doubt since this request was made; ask again");
        }
        if (!ended.isEmpty()) {
            long now = StreamSchema.slideOf(draft.clockMs(stream));
            replace(
                    draft,
                    all.stream()
                            .filter(doubt -> !(ended.contains(doubt) && doubt.cause() == Cause.STOP))
                            .map(doubt -> ended.contains(doubt) ? doubt.endingAt(now) : doubt));
            draft.record("ended the doubts about " + stream.name(), "requested");
        }
    }

    /** Whether only a confirmation can end it. */
    static boolean isOpen(Doubt doubt) {
        return doubt.cause() == Cause.RESTORED_TABLE && doubt.through() == null;
    }

    public static List<StreamEntry> sourcesIn(ClusterMap map) {
        return map.startedStreams().stream().filter(stream -> !stream.derived()).toList();
    }

    private static void add(Draft draft, Doubt doubt) {
        ClusterMap map = draft.map();
        List<Doubt> alike = new ArrayList<>();
        List<Doubt> others = new ArrayList<>();
        for (Doubt listed : map.backups().doubts()) {
            if (listed.subject() == doubt.subject() && listed.cause() == doubt.cause()) {
                alike.add(listed);
            } else if (map.stream(listed.subject()).isPresent()
                    || map.task(listed.subject()).isPresent()) {
                others.add(listed);
            }
        }
        alike.add(doubt);
        if (alike.size() > MOST_ALIKE) {
            Doubt oldest = alike.removeFirst();
            alike.set(0, oldest.joinedWith(alike.getFirst()));
        }
        replace(draft, Stream.concat(others.stream(), alike.stream()));
    }

    private static void replace(Draft draft, Stream<Doubt> doubts) {
        draft.put(draft.map().backups().withDoubts(doubts.toList()));
    }
}
