package io.surety.sql.bind;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.query.graph.AlertRule;
import io.surety.query.graph.FlatRows;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.plan.Expression;
import io.surety.query.plan.Expression.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a plan's readings come from. All but a stream's own are made by vertices, and reach it as a derived stream. */
public sealed interface Origin {
    /** What expressions over its readings refer to. */
    List<Column> columns();

    List<Cell> cells();

    int timeColumn();

    default @Nullable Cell cellOf(Expression value) {
        return cells().stream()
                .filter(cell -> cell.expression().equals(value))
                .findFirst()
                .orElse(null);
    }

    /** A stream's readings. */
    record Ingested(StreamDefinition stream) implements Origin {
        @Override
        public List<Column> columns() {
            return FlatRows.heldColumnsOf(stream.schema());
        }

        @Override
        public List<Cell> cells() {
            return IntStream.range(0, columns().size())
                    .mapToObj(index -> new Cell(
                            new Input(index, columns().get(index).type()),
                            null,
                            stream.schema().keyColumns().contains(index),
                            stream.schema().mayBeNull(index)))
                    .toList();
        }

        @Override
        public int timeColumn() {
            return stream.schema().timeColumn();
        }
    }

    /** A table's {@link FlatRows}, which only a join can read. */
    record Table(StreamDefinition table) implements Origin {
        @Override
        public List<Column> columns() {
            return FlatRows.columnsOf("since", table.schema().columns());
        }

        @Override
        public List<Cell> cells() {
            List<Cell> cells = new ArrayList<>();
            for (Column column : table.schema().columns()) {
                Cell cell =
                        Cell.flat(cells.size(), column.type(), table.schema().mayBeNull(cells.size()));
                boolean emptyIsNull = cell.flag() != null && column.type().equals(ColumnType.VARCHAR);
                cells.add(emptyIsNull ? new Cell(cell.value(), cell.value(), true) : cell);
            }
            return cells;
        }

        @Override
        public int timeColumn() {
            return FlatRows.TIME;
        }
    }

    /** A task's {@link FlatRows}. Its cells are its keys, and then its result's columns. */
    record Task(TaskDefinition task) implements Origin {
        @Override
        public List<Column> columns() {
            return FlatRows.columnsOf(task.plan());
        }

        @Override
        public List<Cell> cells() {
            return TaskCells.of(task.plan());
        }

        @Override
        public int timeColumn() {
            return FlatRows.TIME;
        }
    }

    /** The state of an alert on an inner task. Its cells are the keys and columns of the alert's query. */
    record Alerted(TaskDefinition query, AlertRule rule) implements Origin {
        @Override
        public List<Column> columns() {
            return rule.stateOver(FlatRows.columnsOf(query.plan()));
        }

        @Override
        public List<Cell> cells() {
            List<Column> columns = columns();
            return IntStream.range(0, rule.width())
                    .mapToObj(column -> Cell.flat(
                            column, columns.get(FlatRows.valueOf(column)).type(), true))
                    .toList();
        }

        @Override
        public int timeColumn() {
            return FlatRows.TIME;
        }
    }

    /** Each reading of the left, followed by the columns of the one row that the right has for its key. */
    record Joined(Origin left, Origin right, List<Cell> leftKey, List<Cell> rightKey, boolean outer) implements Origin {
        @Override
        public List<Column> columns() {
            return Stream.concat(left.columns().stream(), right.columns().stream())
                    .toList();
        }

        @Override
        public List<Cell> cells() {
            int width = left.columns().size();
            return Stream.concat(left.cells().stream(), right.cells().stream().map(cell -> cell.joined(width, outer)))
                    .toList();
        }

        @Override
        public int timeColumn() {
            return left.timeColumn();
        }
    }
}
