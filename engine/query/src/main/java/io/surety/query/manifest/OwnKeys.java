package io.surety.query.manifest;

import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Follows a task's first key column back through its steps, to tell whether it is a copy of the first key column of a stream
 * that clients write. What cannot be followed is not.
 *
 * @param revisions all of a task's that are kept
 */
public record OwnKeys(
        Function<String, Optional<StreamDefinition>> streams,
        Function<String, Optional<Vertex>> vertices,
        Function<String, List<TaskDefinition>> revisions) {

    /** Whether such a column leads a task's key. */
    public boolean lead(String task) {
        return revisions.apply(task).stream()
                        .noneMatch(revision -> revision.plan().gather().keys().isEmpty())
                && inTask(task, 0);
    }

    /** A row has its keys, and then the result's columns. */
    private boolean inTask(String name, int rowColumn) {
        List<TaskDefinition> all = revisions.apply(name);
        return !all.isEmpty()
                && all.stream()
                        .allMatch(task -> !task.awaitsUpgrade()
                                && inKeyOf(task.stream(), task.plan().keyPositionOf(rowColumn)));
    }

    private boolean inKeyOf(String name, int position) {
        StreamDefinition stream = streams.apply(name).orElse(null);
        if (stream == null || position < 0) {
            return false;
        }
        return stream.derivation() == null
                ? position == 0
                : inVertex(
                        stream.derivation().vertex(),
                        stream.schema().keyColumns().get(position));
    }

    private boolean inVertex(String name, int column) {
        Vertex vertex = vertices.apply(name).orElse(null);
        if (vertex == null) {
            return false;
        }
        Source from = vertex.inputs().getFirst().from();
        return switch (vertex.spec()) {
            case OperatorSpec.Rekey rekey -> inInput(from, rekey.output(), column);
            case OperatorSpec.Combine combine ->
                column >= 1
                        && column <= combine.keys().size()
                        && inInput(from, combine.input(), combine.keys().get(column - 1));
            case OperatorSpec.Alert alert -> column < alert.rule().whenColumn() && inInput(from, alert.input(), column);
            case OperatorSpec.TaskRows rows
            when from.kind() == Source.Kind.VERTEX ->
                inVertex(from.name(), rows.columns().get(column));
            case OperatorSpec.TaskRows rows -> {
                int flat = rows.columns().get(column);
                int rowColumn = (flat - FlatRows.valueOf(0)) / 2;
                yield rowColumn >= 0 && FlatRows.valueOf(rowColumn) == flat && inTask(from.name(), rowColumn);
            }
            case OperatorSpec.TableJoin joined -> onTheLeft(from, joined.join(), column);
            case OperatorSpec.KeyJoin joined -> onTheLeft(from, joined.join(), column);
            default -> false;
        };
    }

    private boolean onTheLeft(Source from, Join join, int column) {
        int source = join.columns().get(column);
        return source < join.left().schema().columns().size()
                && inInput(from, join.left().schema(), source);
    }

    /** A vertex takes a stream's columns by their names. */
    private boolean inInput(Source from, StreamSchema input, int column) {
        if (from.kind() == Source.Kind.VERTEX) {
            return inVertex(from.name(), column);
        }
        return from.kind() == Source.Kind.STREAM
                && streams.apply(from.name())
                        .filter(stream -> stream.derivation() == null)
                        .map(StreamDefinition::schema)
                        .map(schema -> schema.columns()
                                .get(schema.keyColumns().getFirst())
                                .name())
                        .filter(input.columns().get(column).name()::equals)
                        .isPresent();
    }
}
