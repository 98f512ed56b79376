package io.surety.query.graph;

import io.surety.protocol.Column;
import io.surety.protocol.ColumnType;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The form in which a table's or a task's rows travel as readings, which cannot be null: the time, a flag that is always 1,
 * and then each column's value and its flag. A null is 0 or no text, with a flag of 0.
 */
public final class FlatRows {
    public static final int TIME = 0;
    public static final int PRESENT = 1;

    /** Ends the name of a column of codes. No declared name has it. */
    private static final String CODED = "\t";

    private FlatRows() {}

    /** A stream's columns as vertices name them. */
    public static List<Column> heldColumnsOf(StreamSchema stream) {
        return Stream.concat(
                        stream.columns().stream().limit(stream.requiredColumns()),
                        stream.nullable().stream().map(column -> new Column(column.name() + CODED, column.type())))
                .toList();
    }

    /** Whether one of those may be null, so that a partition may have yet to gain it. */
    public static boolean isCoded(Column held) {
        return held.name().endsWith(CODED);
    }

    public static int valueOf(int column) {
        return 2 + 2 * column;
    }

    public static int flagOf(int column) {
        return valueOf(column) + 1;
    }

    public static List<Column> columnsOf(String time, List<Column> columns) {
        List<Column> flat = new ArrayList<>(
                List.of(new Column(time, ColumnType.TIMESTAMP), new Column("present", ColumnType.BOOLEAN)));
        for (Column column : columns) {
            flat.add(column);
            flat.add(new Column("has " + column.name(), ColumnType.BOOLEAN));
        }
        return flat;
    }

    /** Of a task's rows: its keys, and then its result's columns. Their time is the window's last millisecond. */
    public static List<Column> columnsOf(QueryPlan plan) {
        return columnsOf(
                "window_time",
                Stream.concat(plan.gather().keys().stream(), plan.columns().stream())
                        .toList());
    }

    /** For readings whose first column is the time. Every other number is a BIGINT here, and its plan knows better. */
    public static StreamSchema schemaOf(List<Column> columns, List<Integer> keyColumns) {
        List<Column> held = new ArrayList<>(columns);
        held.subList(1, held.size())
                .replaceAll(column -> column.type().equals(ColumnType.VARCHAR)
                        ? column
                        : new Column(column.name(), ColumnType.BIGINT));
        return new StreamSchema(List.copyOf(held), TIME, keyColumns, -1, 1_000_000, null, 0, 0, 0);
    }

    public static StreamSchema schemaOf(QueryPlan plan) {
        return schemaOf(columnsOf(plan), List.of(PRESENT));
    }
}
