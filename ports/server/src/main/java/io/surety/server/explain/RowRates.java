package io.surety.server.explain;

import io.surety.api.Redundancy;
import io.surety.control.planning.StateEstimate;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Schedule;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Follows a stream's {@code max_rate} through joins and changes of key, none of which adds a row. */
final class RowRates {
    private RowRates() {}

    /** A task's state, at the rate at which its readings or rows come. */
    static List<String> stateOf(TaskDefinition task, StreamDefinition stream, Manifest all, Redundancy copies) {
        return resultsBehind(Source.stream(stream.name()), all)
                .filter(results -> results.longestStepSeconds() > 1)
                .map(results ->
                        StateEstimate.overRows(task.plan(), stream.schema(), results, copies, Durations::format))
                .orElseGet(() ->
                        StateEstimate.of(task.plan(), stream.schema(), of(stream, all), copies, Durations::format));
    }

    /** Empty if its rows are a stream's readings. */
    private static Optional<Schedule> resultsBehind(Source source, Manifest all) {
        Stream<Optional<Schedule>> found = switch (source.kind()) {
            case STREAM ->
                all.streams().stream()
                        .filter(stream -> stream.name().equals(source.name()))
                        .flatMap(stream -> Stream.ofNullable(stream.derivation()))
                        .map(derivation -> resultsBehind(Source.vertex(derivation.vertex()), all));
            case VERTEX ->
                Upstream.of(all.tasks()).vertices().stream()
                        .filter(vertex -> vertex.name().equals(source.name()))
                        .map(vertex -> resultsBehind(vertex.inputs().getFirst().from(), all));
            case TASK ->
                all.tasks().stream()
                        .filter(task -> task.name().equals(source.name()))
                        .map(task -> Optional.of(task.plan().schedule()));
            default -> Stream.empty();
        };
        return found.flatMap(Optional::stream).findFirst();
    }

    /**
     * The most rows that a stream gets in a second, or 0 if nothing declares that, as for the rows of a task.
     *
     * @param all with its inner streams
     */
    private static long of(StreamDefinition stream, Manifest all) {
        return stream.derivation() == null
                ? stream.maxRate()
                : of(Source.vertex(stream.derivation().vertex()), all);
    }

    private static long of(Source source, Manifest all) {
        return switch (source.kind()) {
            case STREAM ->
                all.streams().stream()
                        .filter(stream -> stream.name().equals(source.name()))
                        .mapToLong(stream -> of(stream, all))
                        .sum();
            case VERTEX ->
                Upstream.of(all.tasks()).vertices().stream()
                        .filter(vertex -> vertex.name().equals(source.name()))
                        .mapToLong(vertex -> of(vertex.inputs().getFirst().from(), all))
                        .sum();
            default -> 0;
        };
    }
}
