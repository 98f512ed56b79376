package io.surety.control.catalog.edits;

import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What a manifest would drop by lowering or omitting a {@code retain}, or a stream's {@code remember}. It goes by the data's own times alone, since
 * whatever else keeps that data does so only for a while.
 */
public final class RetainCuts {
    private final Draft draft;
    private final Manifest manifest;
    private final ToLongFunction<FeedId> decidedThrough;

    private RetainCuts(Draft draft, Manifest manifest, ToLongFunction<FeedId> decidedThrough) {
        this.draft = draft;
        this.manifest = manifest;
        this.decidedThrough = decidedThrough;
    }

    /** A line for each stream and task that would lose something. */
    public static List<String> of(Draft draft, Manifest manifest, ToLongFunction<FeedId> decidedThrough) {
        RetainCuts cuts = new RetainCuts(draft, manifest, decidedThrough);
        return Stream.concat(
                        manifest.streams().stream().map(cuts::ofStream),
                        manifest.tasks().stream().map(cuts::ofTask))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<String> ofStream(StreamDefinition wanted) {
        StreamEntry stream = draft.map().stream(wanted.name()).orElse(null);
        if (stream == null || stream.start() == null) {
            return Optional.empty();
        }
        StreamDefinition present = stream.definition();
        long rememberMs = present.schema().rememberMs();
        long wantedRememberMs = wanted.schema().rememberMs();
        return cut(stream, "retain", present.retainMs(), wanted.retainMs(), wanted.retainMs())
                .or(() -> cut(
                        stream,
                        "remember",
                        rememberMs,
                        wantedRememberMs,
                        Math.max(wantedRememberMs, wanted.retainMs())));
    }

    /** The readings that a field keeps now, and that are older than what will be kept. */
    private Optional<String> cut(StreamEntry stream, String field, long fromMs, long toMs, long keptMs) {
        long due = draft.dueThrough(stream);
        long floor = draft.markOf(FeedId.blocks(stream.id(), 0)).floor();
        long from = Math.max(Math.max(floor, stream.origin()), due - seconds(fromMs));
        long until = Math.min(due, dueThen(stream) - seconds(keptMs));
        return keptMs >= fromMs || from >= until
                ? Optional.empty()
                : Optional.of("the readings of " + stream.name() + " from " + time(from) + " until " + time(until)
                        + fall(field, fromMs, toMs));
    }

    private Optional<String> ofTask(TaskDefinition wanted) {
        Revisions revisions = Revisions.named(draft.map(), wanted.name()).orElse(null);
        if (revisions == null || revisions.first() == null) {
            return Optional.empty();
        }
        TaskEntry task = revisions.shown().getLast();
        long retainMs = revisions.newest().definition().retainMs();
        long decided = revisions.through(decidedThrough);
        // A task that is behind would drop them as it catches up.
        long due = dueThen(draft.map().stream(task.streamId()).orElseThrow());
        long oldest = task.resultAfter(revisions.expiredThrough(draft::markOf));
        long newest = task.resultThrough(
                Math.min(decided, task.resultThrough(Math.max(decided, due)) - seconds(wanted.retainMs()) - 1));
        return wanted.retainMs() >= retainMs || oldest > newest
                ? Optional.empty()
                : Optional.of("the results of " + task.name() + " from " + time(oldest) + " through " + time(newest)
                        + fall("retain", retainMs, wanted.retainMs()));
    }

    /** The same manifest may take the stream live, or one that it is made from, which moves its clock to the present. */
    private long dueThen(StreamEntry stream) {
        boolean live = Stream.concat(Stream.of(stream), new Graph(draft.map()).streamsBehind(stream).stream())
                .anyMatch(source -> manifest.streams().stream()
                        .anyMatch(wanted -> wanted.wallClock() && wanted.name().equals(source.name())));
        long due = draft.dueThrough(stream);
        return live ? Math.max(due, stream.timetable().dueThrough(draft.clusterTimeMs())) : due;
    }

    private static long seconds(long ms) {
        return Math.ceilDiv(ms, 1000);
    }

    private static String time(long second) {
        return second + " (" + Instant.ofEpochSecond(second) + ")";
    }

    private static String fall(String field, long fromMs, long toMs) {
        return ", as its `" + field + "` falls from " + Durations.format(fromMs) + " to "
                + (toMs == 0 ? "none" : Durations.format(toMs));
    }
}
