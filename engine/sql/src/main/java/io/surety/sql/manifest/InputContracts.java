package io.surety.sql.manifest;

import io.surety.query.graph.Edge;
import io.surety.query.graph.Source;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import java.util.HashSet;
import java.util.Set;

/** Refuses a contract that the streams, tables and tasks behind a task would break. */
public final class InputContracts {
    private InputContracts() {}

    /** Checks a task against the catalog as it would be. */
    public static void check(TaskDefinition task, Manifest all, Entry contract) {
        Set<Source> sources = new HashSet<>();
        task.upstream().vertices().forEach(vertex -> {
            sources.add(Source.stream(vertex.beside()));
            vertex.inputs().stream().map(Edge::from).forEach(sources::add);
        });
        long ceilingMs = task.contract().ceilingMs();
        for (StreamDefinition stream : all.streams()) {
            Source source =
                    new Source(stream.schema().ofTable() ? Source.Kind.TABLE : Source.Kind.STREAM, stream.name());
            if (sources.contains(source) && ceilingMs <= stream.schema().latenessMs()) {
                throw contract.get("ceiling")
                        .error("can never be met: " + Durations.format(ceilingMs)
                                + " is no longer than the lateness of " + source + " ("
                                + Durations.format(stream.schema().latenessMs())
                                + "), and a task that joins, shuffles or reads another waits for its slides to close");
            }
        }
        all.tasks().stream()
                .filter(input -> sources.contains(Source.task(input.name())))
                .forEach(input -> check(task, input, contract));
    }

    private static void check(TaskDefinition task, TaskDefinition input, Entry contract) {
        Contract own = task.contract();
        if (own.ceilingMs() < input.contract().ceilingMs()) {
            throw contract.get("ceiling")
                    .error("cannot be kept: " + Durations.format(own.ceilingMs())
                            + " is shorter than the ceiling of task " + input.name() + " ("
                            + Durations.format(input.contract().ceilingMs()) + "), whose results it reads");
        }
        if (input.contract().allowsApproximation() && task.alert() != null) {
            throw contract.get("quality")
                    .error("must be exact for an alert, but it reads the results of " + input.name()
                            + ", which may be approximate; read a task with no rank_error or fallback, or its stream");
        }
        if (input.contract().allowsApproximation() && !own.inherits()) {
            throw contract.get("fallback")
                    .error("needs {inherit: true}, since the task reads the results of " + input.name()
                            + ", which may be approximate");
        }
    }
}
