package io.surety.sql.lower;

import io.surety.protocol.ColumnType;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.Stage;
import io.surety.sql.bind.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A chain of stages that is being built: first those at the partitions, and after {@link #gather} the reader's. */
final class Flow {
    private final int window;
    private final List<Stage> partitionStages = new ArrayList<>();
    private final List<Stage> gatherStages = new ArrayList<>();
    private KeyedPlan.@Nullable Feed feed;
    private List<Input> columns = List.of();
    private int keyCount;
    private @Nullable Input partitionKey;

    /** Starts with the rows of a window aggregation. */
    Flow(int window, List<ColumnType> types, int keyCount) {
        this.window = window;
        reshape(types, keyCount);
    }

    boolean atPartitions() {
        return feed == null;
    }

    /** Notes the column that holds the stream's first key column, or -1 if none does. */
    void partitionedBy(int column) {
        partitionKey = column < 0 ? null : columns.get(column);
    }

    /** Which of these expressions is the stream's first key column, or -1. */
    int partitionKeyAmong(List<Expression> expressions) {
        return partitionKey == null ? -1 : expressions.indexOf(partitionKey);
    }

    /** The leading columns, which tell rows apart. */
    List<Expression> keys() {
        return List.copyOf(columns.subList(0, keyCount));
    }

    /** Adds a projection, whose first {@code keys} columns tell its rows apart if it may be the partitions' last. */
    void select(@Nullable Expression filter, List<Expression> selected, int keys) {
        int partitionColumn = partitionKeyAmong(selected);
        if (filter != null || !selected.equals(columns)) {
            add(new Stage.Select(filter, List.copyOf(selected)));
        }
        reshape(selected.stream().map(Expression::type).toList(), keys);
        partitionedBy(partitionColumn);
    }

    void regroup(int keys, List<Stage.Aggregate> aggregates) {
        add(new Stage.Regroup(keys, aggregates));
        List<ColumnType> types = new ArrayList<>(types().subList(0, keys));
        aggregates.forEach(aggregate -> types.add(aggregate.type()));
        reshape(types, keys);
        if (partitionKey != null && partitionKey.index() >= keys) {
            partitionKey = null;
        }
    }

    void add(Stage stage) {
        (atPartitions() ? partitionStages : gatherStages).add(stage);
    }

    /** Ends the partitions' part, if it has not ended yet. */
    void gather() {
        if (feed == null) {
            feed = new KeyedPlan.Feed(
                    window, List.copyOf(partitionStages), types(), keyCount, partitionKeyAmong(keys()));
        }
    }

    KeyedPlan.Feed feed() {
        return Objects.requireNonNull(feed);
    }

    List<Stage> gatherStages() {
        return List.copyOf(gatherStages);
    }

    static void checkWidth(int width) {
        if (width > Stage.MAX_COLUMNS) {
            throw new Refusal("a row may have " + Stage.MAX_COLUMNS + " columns, keys and aggregates included");
        }
    }

    private List<ColumnType> types() {
        return columns.stream().map(Input::type).toList();
    }

    private void reshape(List<ColumnType> types, int keys) {
        checkWidth(types.size());
        columns = IntStream.range(0, types.size())
                .mapToObj(index -> new Input(index, types.get(index)))
                .toList();
        keyCount = keys;
    }
}
