package io.surety.control.catalog;

import io.surety.protocol.StreamSchema;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Source;
import io.surety.query.manifest.StreamDefinition;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Follows a task's first key column back through its steps, to the streams whose first key column it copies. There can be
 * several, since every revision counts whose rows may still be shown, or may be part of what is.
 */
public record OwnKeys(ClusterMap map) {
    /** Stands for a column that is no copy of a stream's key, or cannot be followed. */
    private static final String NO_STREAM = "";

    private static final Set<String> NONE = Set.of(NO_STREAM);

    /** Empty unless every row's key is some stream's. */
    public Set<String> streamsOf(String task) {
        Set<String> streams = inTask(task, 0, revision -> revision.definition().alert() != null);
        return streams.contains(NO_STREAM) ? Set.of() : streams;
    }

    /**
     * The next revision, with what it must remember once the oldest is gone. Results that readers made from it, and the keys that an
     * alert took over, outlast it.
     */
    public TaskEntry heirOf(TaskEntry oldest) {
        List<TaskEntry> all = Revisions.of(map, oldest).all();
        TaskEntry next = all.get(all.indexOf(oldest) + 1);
        SortedSet<String> streams = new TreeSet<>();
        // A reader may lead with any of its keys.
        for (int key = 0; key < oldest.plan().gather().keys().size(); key++) {
            Set<String> kept = inRevision(next, key, _ -> false);
            SortedSet<String> lost = inRevision(oldest, key, _ -> true);
            lost.removeAll(kept);
            streams.addAll(key == 0 || !kept.contains(NO_STREAM) ? lost : Set.of());
        }
        return streams.isEmpty()
                ? next
                : next.withTenure(next.place().remembering(new Tenure.FormerKeys(List.copyOf(streams), map.lastId())));
    }

    /** A row has its keys, and then the result's columns. */
    private Set<String> inTask(String name, int rowColumn, Predicate<TaskEntry> formerKeysCount) {
        SortedSet<String> streams = new TreeSet<>();
        map.tasks().stream()
                .filter(revision -> revision.name().equals(name))
                .forEach(revision -> streams.addAll(inRevision(revision, rowColumn, formerKeysCount)));
        return streams.isEmpty() ? NONE : streams;
    }

    private SortedSet<String> inRevision(TaskEntry revision, int rowColumn, Predicate<TaskEntry> formerKeysCount) {
        boolean followed = !revision.definition().awaitsUpgrade()
                && !revision.plan().gather().keys().isEmpty();
        SortedSet<String> streams = new TreeSet<>(
                followed
                        ? inKeyOf(
                                revision.definition().stream(), revision.plan().keyPositionOf(rowColumn))
                        : NONE);
        Tenure.FormerKeys former = revision.place().formerKeys();
        if (former != null && formerKeysCount.test(revision)) {
            streams.addAll(former.streams());
        }
        return streams;
    }

    private Set<String> inKeyOf(String name, int position) {
        StreamDefinition stream = map.stream(name).map(StreamEntry::definition).orElse(null);
        if (stream == null || position < 0) {
            return NONE;
        } else if (stream.derivation() == null) {
            return position == 0 ? Set.of(name) : NONE;
        }
        return inVertex(
                stream.derivation().vertex(), stream.schema().keyColumns().get(position));
    }

    private Set<String> inVertex(String name, int column) {
        VertexEntry entry = map.vertex(name).orElse(null);
        if (entry == null) {
            return NONE;
        }
        Source from = entry.vertex().inputs().getFirst().from();
        return switch (entry.vertex().spec()) {
            case OperatorSpec.Rekey rekey -> inInput(from, rekey.output(), column);
            case OperatorSpec.Combine combine
            when column >= 1 && column <= combine.keys().size() ->
                inInput(from, combine.input(), combine.keys().get(column - 1));
            case OperatorSpec.Alert alert
            when column < alert.rule().whenColumn() -> inInput(from, alert.input(), column);
            case OperatorSpec.TaskRows rows
            when from.kind() == Source.Kind.VERTEX ->
                inVertex(from.name(), rows.columns().get(column));
            case OperatorSpec.TaskRows rows -> {
                int flat = rows.columns().get(column);
                int rowColumn = (flat - FlatRows.valueOf(0)) / 2;
                yield rowColumn >= 0 && FlatRows.valueOf(rowColumn) == flat
                        ? inTask(from.name(), rowColumn, read -> mayHaveFormerRows(entry, read))
                        : NONE;
            }
            case OperatorSpec.TableJoin joined -> onTheLeft(from, joined.join(), column);
            case OperatorSpec.KeyJoin joined -> onTheLeft(from, joined.join(), column);
            default -> NONE;
        };
    }

    private static boolean mayHaveFormerRows(VertexEntry reader, TaskEntry read) {
        Tenure.FormerKeys former = read.place().formerKeys();
        return read.definition().alert() != null || (former != null && reader.id() <= former.lastId());
    }

    private Set<String> onTheLeft(Source from, Join join, int column) {
        int source = join.columns().get(column);
        return source < join.left().schema().columns().size()
                ? inInput(from, join.left().schema(), source)
                : NONE;
    }

    /** A vertex takes a stream's columns by their names. */
    private Set<String> inInput(Source from, StreamSchema input, int column) {
        if (from.kind() == Source.Kind.VERTEX) {
            return inVertex(from.name(), column);
        }
        boolean copied = from.kind() == Source.Kind.STREAM
                && map.stream(from.name())
                        .map(StreamEntry::definition)
                        .filter(stream -> stream.derivation() == null)
                        .map(OwnKeys::firstKeyColumnOf)
                        .filter(input.columns().get(column).name()::equals)
                        .isPresent();
        return copied ? Set.of(from.name()) : NONE;
    }

    public static String firstKeyColumnOf(StreamDefinition stream) {
        StreamSchema schema = stream.schema();
        return schema.columns().get(schema.keyColumns().getFirst()).name();
    }
}
