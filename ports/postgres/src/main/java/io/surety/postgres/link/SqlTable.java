package io.surety.postgres.link;

import io.surety.protocol.Column;
import io.surety.protocol.StreamSchema;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.ResultKey;
import java.util.List;
import java.util.Objects;

/**
 * A task, stream or table, as far as a query needs to know it.
 *
 * @param columns those of a task's rows, or those that were declared
 * @param key which of them show the leading columns of its key
 * @param readByKey whether one key's rows are read without any others
 * @param time which of them is the time. A task's is none of them.
 * @param timeScale a time in its lines is in units of ten to this power of milliseconds
 */
public record SqlTable(
        String name, Kind kind, List<Column> columns, List<Integer> key, boolean readByKey, int time, int timeScale) {
    private static final int SECONDS = 3;

    /** What its lines are: results, readings, or a table's current rows. */
    public enum Kind {
        TASK,
        STREAM,
        TABLE
    }

    public static SqlTable ofTask(String name, List<Column> columns, List<Integer> key) {
        return new SqlTable(name, Kind.TASK, columns, key, false, -1, SECONDS);
    }

    public static SqlTable of(String name, QueryPlan plan) {
        List<Integer> key = ResultKey.of(plan).stream()
                .takeWhile(part -> part.column() != null)
                .map(part -> Objects.requireNonNull(part.column()))
                .toList();
        return new SqlTable(
                name,
                Kind.TASK,
                plan.columns(),
                key,
                !key.isEmpty() && plan.rowsCanBeShared() && plan.keyPositionOf(0) == 0,
                -1,
                SECONDS);
    }

    public static SqlTable of(String name, StreamSchema schema) {
        return new SqlTable(
                name,
                schema.ofTable() ? Kind.TABLE : Kind.STREAM,
                schema.columns(),
                schema.keyColumns(),
                true,
                schema.timeColumn(),
                (int) Math.round(Math.log10(schema.timeUnitNanos() / 1e6)));
    }

    /** Where SQL shows one of its columns. A task's come after window_end. */
    public int placeOf(int column) {
        return kind == Kind.TASK ? 1 + column : column;
    }

    /** Whether a filter on the column that SQL shows here limits what is read. */
    public boolean rangesOver(int place) {
        return switch (kind) {
            case TASK -> place == 0;
            case STREAM -> place == time;
            case TABLE -> false;
        };
    }
}
