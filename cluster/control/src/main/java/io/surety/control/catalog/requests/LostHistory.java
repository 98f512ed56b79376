package io.surety.control.catalog.requests;

import io.surety.control.catalog.GlobalWindow;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.KeyedPlan;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The history that only one task keeps, and that goes if it is deleted. */
public final class LostHistory {
    private final Manifest before;
    private final List<Vertex> vertices;
    private final List<TaskDefinition> left;

    private LostHistory(String task, Manifest current) {
        before = current.withInner();
        vertices = Upstream.of(current.tasks()).vertices();
        left = new Manifest(
                        List.of(),
                        current.tasks().stream()
                                .filter(other -> !other.name().equals(task))
                                .toList())
                .withInner()
                .tasks();
    }

    /** A line for each stream of which the same task, added again, would lack some history. */
    public static List<String> of(String task, Manifest current) {
        LostHistory lost = new LostHistory(task, current);
        List<String> staying = lost.left.stream().map(TaskDefinition::name).toList();
        return lost.before.tasks().stream()
                .filter(each -> !staying.contains(each.name()))
                .flatMap(lost::lossOf)
                .distinct()
                .toList();
    }

    private Stream<String> lossOf(TaskDefinition task) {
        StreamDefinition stream = streamNamed(task.stream());
        long readings = secondsOfReadings(stream);
        LongStream ofCounts = GlobalWindow.allOf(task.plan()).stream()
                .flatMapToLong(
                        window -> ifShort(Math.max(readings, secondsOfCounts(stream, window)), window.seconds()));
        return LongStream.concat(ifShort(readings, keyedSeconds(task)), ofCounts).min().stream()
                .mapToObj(kept -> "the history "
                        + (stream.derivation() == null
                                ? "of " + stream.name()
                                : "derived from " + stream.derivation().clock())
                        + " that is older than " + Durations.format(kept * 1000) + ", back to "
                        + Durations.format(GlobalWindow.longestSeconds(task.plan()) * 1000));
    }

    private static LongStream ifShort(long keptSeconds, long neededSeconds) {
        return keptSeconds < neededSeconds ? LongStream.of(keptSeconds) : LongStream.empty();
    }

    /** Those that stay, or can be derived again. */
    private long secondsOfReadings(StreamDefinition stream) {
        long always = stream.derivation() == null
                ? Math.ceilDiv(Math.max(stream.retainMs(), stream.schema().rememberMs()), 1000)
                : secondsOf(Source.vertex(stream.derivation().vertex()));
        return readersOf(stream).mapToLong(LostHistory::keyedSeconds).reduce(always, Math::max);
    }

    private long secondsOf(Source source) {
        return switch (source.kind()) {
            case STREAM, TABLE, COUNTS -> secondsOfReadings(streamNamed(source.name()));
            case TASK, GLOBALS, ROWS ->
                left.stream()
                        .filter(task -> task.name().equals(source.name()))
                        .mapToLong(task -> task.retainMs() / 1000)
                        .findFirst()
                        // An inner task that goes has a line of its own.
                        .orElse(Long.MAX_VALUE);
            case VERTEX ->
                vertices.stream()
                        .filter(vertex -> vertex.name().equals(source.name()))
                        .flatMap(vertex -> vertex.inputs().stream())
                        .mapToLong(edge -> secondsOf(edge.from()))
                        .min()
                        .orElse(0);
        };
    }

    private long secondsOfCounts(StreamDefinition stream, GlobalWindow like) {
        return readersOf(stream)
                .flatMap(task -> GlobalWindow.allOf(task.plan()).stream())
                .filter(window -> window.measure().equals(like.measure()))
                .mapToLong(GlobalWindow::seconds)
                .max()
                .orElse(0);
    }

    private static long keyedSeconds(TaskDefinition task) {
        KeyedPlan keyed = task.plan().keyed();
        return keyed == null ? 0 : keyed.longestWindowSeconds();
    }

    private Stream<TaskDefinition> readersOf(StreamDefinition stream) {
        return left.stream().filter(task -> task.stream().equals(stream.name()));
    }

    private StreamDefinition streamNamed(String name) {
        return before.streams().stream()
                .filter(stream -> stream.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
