package io.surety.sql.lower;

import io.surety.protocol.Column;
import io.surety.protocol.StreamSchema;
import io.surety.query.graph.Edge;
import io.surety.query.graph.FlatRows;
import io.surety.query.graph.History;
import io.surety.query.graph.Join;
import io.surety.query.graph.OperatorSpec;
import io.surety.query.graph.Routing;
import io.surety.query.graph.Source;
import io.surety.query.graph.Vertex;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.Expression;
import io.surety.query.plan.QueryPlan;
import io.surety.sql.bind.Cell;
import io.surety.sql.bind.Origin;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the vertices of an {@link Origin}. Each gives only the columns that the next one needs, with the time first and then its keys. */
final class Vertices {
    private static final int NO_COLUMN = -1;

    private final Set<Vertex> vertices = new LinkedHashSet<>();
    private final Set<StreamDefinition> streams = new LinkedHashSet<>();
    private final Set<TaskDefinition> tasks = new LinkedHashSet<>();

    private final long windowSeconds;
    private final String suffix;
    private final PlannedQuery.Inputs taskInputs;

    /** @param windowSeconds of the plan that will read them */
    Vertices(long windowSeconds, String suffix, PlannedQuery.Inputs taskInputs) {
        this.taskInputs = taskInputs;
        this.suffix = suffix;
        this.windowSeconds = windowSeconds;
    }

    /** A column that spreads readings well, where nothing asks for another. */
    static int spreadColumnOf(Origin origin) {
        return switch (origin) {
            case Origin.Ingested(StreamDefinition stream) ->
                stream.schema().keyColumns().getFirst();
            case Origin.Task(TaskDefinition task)
            when !task.plan().gather().keys().isEmpty() -> FlatRows.valueOf(0);
            case Origin.Joined joined -> spreadColumnOf(joined.left());
            case Origin.Alerted alerted -> spreadColumnOf(new Origin.Task(alerted.query()));
            case Origin.Task _, Origin.Table _ -> FlatRows.PRESENT;
        };
    }

    /**
     * Adds a derived stream, and returns its name.
     *
     * @param keepsKey whether the readings of one first key affect only the rows of that key
     * @param combining null to send every reading
     */
    String derive(Origin origin, List<Integer> columns, int keyCount, boolean keepsKey, @Nullable Combining combining) {
        Vertex vertex = combining == null
                ? vertexOf(origin, columns, keyCount, keepsKey ? columns.get(1) : NO_COLUMN)
                : combine(origin, columns, keyCount, combining);
        String name = Upstream.nameOf("shuffled" + (Upstream.namesAQuery(suffix) ? suffix : ""), vertex.name());
        streams.add(StreamDefinition.derived(name, vertex, clockOf(vertex.beside())));
        return name;
    }

    Upstream upstream() {
        return new Upstream(List.copyOf(vertices), List.copyOf(streams), List.copyOf(tasks));
    }

    private String clockOf(String stream) {
        return streams.stream()
                .filter(derived -> derived.name().equals(stream))
                .map(derived -> Objects.requireNonNull(derived.derivation()).clock())
                .findFirst()
                .orElse(stream);
    }

    private Vertex vertexOf(Origin origin, List<Integer> columns, int keyCount, int keptKey) {
        StreamSchema output = schemaOf(origin, columns, keyCount);
        return switch (origin) {
            case Origin.Task(TaskDefinition task) -> rowsOf(task, columns, output, keptKey);
            case Origin.Joined joined -> join(joined, columns, output, keptKey);
            case Origin.Alerted alerted -> stateOf(alerted, columns, output);
            // Shared with a shorter window, it would lack history that the stream itself may have.
            case Origin.Ingested(StreamDefinition stream) ->
                add(
                        "rekey_" + windowSeconds + "s",
                        new OperatorSpec.Rekey(output),
                        stream.name(),
                        output,
                        Edge.local(stream.name()));
            case Origin.Table _ -> throw new IllegalArgumentException("a join reads " + origin + " itself");
        };
    }

    private Vertex combine(Origin origin, List<Integer> columns, int keyCount, Combining combining) {
        String hint = "combine_" + windowSeconds + "s";
        if (origin instanceof Origin.Ingested(StreamDefinition stream)) {
            OperatorSpec.Combine spec = combining.vertexOver(schemaOf(origin, columns, keyCount), true);
            return add(hint, spec, stream.name(), spec.output(), Edge.local(stream.name()));
        }
        Vertex before = vertexOf(origin, columns, keyCount, NO_COLUMN);
        OperatorSpec.Combine spec = combining.vertexOver(before.output(), false);
        return add(
                hint, spec, before.beside(), spec.output(), new Edge(before.asSource(), Routing.LOCAL, History.NONE));
    }

    private Vertex rowsOf(TaskDefinition bound, List<Integer> columns, StreamSchema output, int keptKey) {
        TaskDefinition task = taskInputs.read(bound, columns);
        vertices.addAll(task.upstream().vertices());
        streams.addAll(task.upstream().streams());
        tasks.addAll(task.upstream().tasks());
        if (Upstream.isInner(task.name())) {
            tasks.add(task);
        }
        QueryPlan plan = task.plan();
        boolean keepsKey = IntStream.range(0, plan.gather().keys().size())
                .anyMatch(key -> FlatRows.valueOf(key) == keptKey && plan.keyPositionOf(key) == 0);
        return add(
                "rows",
                new OperatorSpec.TaskRows(FlatRows.schemaOf(plan), columns, output, keepsKey),
                task.stream(),
                output,
                new Edge(Source.task(task.name()), Routing.BY_KEY, History.NONE));
    }

    /** The query's rows and the state are both routed by the first key, so they meet at one part, whatever the revision. */
    private Vertex stateOf(Origin.Alerted alerted, List<Integer> columns, StreamSchema output) {
        List<Integer> route = List.of(spreadColumnOf(alerted));
        List<Column> all = FlatRows.columnsOf(alerted.query().plan());
        Vertex rows = rowsOf(
                alerted.query(),
                IntStream.range(0, all.size()).boxed().toList(),
                FlatRows.schemaOf(all, route),
                NO_COLUMN);
        StreamSchema whole = FlatRows.schemaOf(alerted.columns(), route);
        Vertex state = add(
                "alert",
                new OperatorSpec.Alert(alerted.rule(), rows.output(), whole),
                rows.beside(),
                whole,
                new Edge(rows.asSource(), Routing.BY_KEY, History.NONE));
        return add(
                "rows",
                new OperatorSpec.TaskRows(whole, columns, output, false),
                state.beside(),
                output,
                new Edge(state.asSource(), Routing.LOCAL, History.NONE));
    }

    private Vertex join(Origin.Joined joined, List<Integer> columns, StreamSchema output, int keptKey) {
        int width = joined.left().columns().size();
        List<Integer> leftKey = valuesOf(joined.leftKey());
        List<Integer> rightKey = valuesOf(joined.rightKey());
        // A stream's readings are too many to move, so a table goes to them.
        int route = leftKey.isEmpty() || hasIngested(joined) ? spreadColumnOf(joined) : leftKey.getFirst();
        Routing routing = leftKey.indexOf(route) == 0 ? Routing.BY_KEY : Routing.BROADCAST;
        List<Integer> left = columnsOf(
                joined.left(), route, joined.leftKey(), columns.stream().filter(column -> column < width));
        List<Integer> right = columnsOf(
                joined.right(),
                rightKey.isEmpty() ? FlatRows.PRESENT : rightKey.getFirst(),
                joined.rightKey(),
                columns.stream().filter(column -> column >= width).map(column -> column - width));
        Join join = new Join(
                sideOf(joined.left(), left, joined.leftKey()),
                sideOf(joined.right(), right, joined.rightKey()),
                joined.outer(),
                columns.stream()
                        .map(column ->
                                column < width ? left.indexOf(column) : left.size() + right.indexOf(column - width))
                        .toList(),
                output);

        Vertex before = joined.left() instanceof Origin.Ingested ? null : vertexOf(joined.left(), left, 1, keptKey);
        String beside =
                before == null ? ((Origin.Ingested) joined.left()).stream().name() : before.beside();
        Routing fromBefore = hasIngested(joined) ? Routing.LOCAL : Routing.BY_KEY;
        Edge first = before == null ? Edge.local(beside) : new Edge(before.asSource(), fromBefore, History.NONE);
        if (joined.right() instanceof Origin.Table(StreamDefinition table)) {
            return add(
                    "table_join",
                    new OperatorSpec.TableJoin(
                            join, before == null, table.schema().withTimes(0, 0, 0), right),
                    beside,
                    output,
                    first,
                    new Edge(new Source(Source.Kind.TABLE, table.name()), routing, History.NONE));
        }
        Vertex other = vertexOf(
                joined.right(),
                right,
                1,
                leftKey.contains(keptKey) ? rightKey.get(leftKey.indexOf(keptKey)) : NO_COLUMN);
        return add(
                "join",
                new OperatorSpec.KeyJoin(join),
                beside,
                output,
                first,
                new Edge(other.asSource(), routing, History.NONE));
    }

    private Vertex add(String hint, OperatorSpec spec, String beside, StreamSchema output, Edge... inputs) {
        String name = Upstream.nameOf(hint + suffix, new Vertex("", spec, beside, List.of(inputs), output));
        Vertex vertex = new Vertex(name, spec, beside, List.of(inputs), output);
        vertices.add(vertex);
        return vertex;
    }

    /** Whether its readings are a stream's, and not a task's rows. */
    static boolean hasIngested(Origin origin) {
        return origin instanceof Origin.Joined joined ? hasIngested(joined.left()) : origin instanceof Origin.Ingested;
    }

    /** The time may come twice, since a join can be on it. */
    private static List<Integer> columnsOf(Origin side, int route, List<Cell> key, Stream<Integer> wanted) {
        Stream<Integer> ofKey =
                key.stream().flatMap(cell -> cell.inputs().stream()).map(Expression.Input::index);
        return Stream.concat(
                        Stream.of(side.timeColumn(), route),
                        Stream.concat(ofKey, wanted)
                                .filter(column -> column != route && column != side.timeColumn())
                                .distinct())
                .toList();
    }

    private static Join.Side sideOf(Origin side, List<Integer> columns, List<Cell> key) {
        return new Join.Side(
                schemaOf(side, columns, 1),
                valuesOf(key).stream().map(columns::indexOf).toList(),
                key.stream()
                        .flatMap(cell -> Stream.ofNullable(cell.flag()))
                        .map(flag -> columns.indexOf(flag.index()))
                        .toList());
    }

    private static List<Integer> valuesOf(List<Cell> key) {
        return key.stream().map(cell -> cell.value().index()).toList();
    }

    private static StreamSchema schemaOf(Origin origin, List<Integer> columns, int keyCount) {
        return FlatRows.schemaOf(
                columns.stream().map(origin.columns()::get).toList(),
                IntStream.rangeClosed(1, keyCount).boxed().toList());
    }
}
