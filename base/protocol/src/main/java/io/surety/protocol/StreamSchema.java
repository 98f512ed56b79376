package io.surety.protocol;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What senders know of a stream. Only its three durations ever change, and columns that may be null are appended.
 * Columns are named by their index. Slide E is the second [E-1, E).
 *
 * @param keyColumns coarse to fine; the first one picks the partition
 * @param sequenceColumn -1 if there is none
 * @param timeUnitNanos the unit of times that are sent as numbers in text
 * @param timeZone for times that are sent as text with no offset
 * @param nullableColumns those of a stream that may be null or left out, which are its last
 */
public record StreamSchema(
        List<Column> columns,
        int timeColumn,
        List<Integer> keyColumns,
        int sequenceColumn,
        long timeUnitNanos,
        @Nullable String timeZone,
        long latenessMs,
        long aheadMs,
        long rememberMs,
        Kind kind,
        List<Integer> nullableColumns) {
    /** A table keeps each key's newest row for good, and its values may be text, or null. */
    public enum Kind {
        STREAM,
        TABLE,
        /** A stream as its partitions hold it, with {@link NullCodes} in place of values. */
        CODED
    }

    public StreamSchema {
        // Absent from schemas that were stored before there were tables.
        kind = Objects.requireNonNullElse(kind, Kind.STREAM);
        nullableColumns = Objects.requireNonNullElse(nullableColumns, List.of());
    }

    public StreamSchema(
            List<Column> columns,
            int timeColumn,
            List<Integer> keyColumns,
            int sequenceColumn,
            long timeUnitNanos,
            @Nullable String timeZone,
            long latenessMs,
            long aheadMs,
            long rememberMs,
            Kind kind) {
        this(
                columns,
                timeColumn,
                keyColumns,
                sequenceColumn,
                timeUnitNanos,
                timeZone,
                latenessMs,
                aheadMs,
                rememberMs,
                kind,
                List.of());
    }

    /** Of a stream that is no table. */
    public StreamSchema(
            List<Column> columns,
            int timeColumn,
            List<Integer> keyColumns,
            int sequenceColumn,
            long timeUnitNanos,
            @Nullable String timeZone,
            long latenessMs,
            long aheadMs,
            long rememberMs) {
        this(
                columns,
                timeColumn,
                keyColumns,
                sequenceColumn,
                timeUnitNanos,
                timeZone,
                latenessMs,
                aheadMs,
                rememberMs,
                Kind.STREAM);
    }

    public boolean ofTable() {
        return kind == Kind.TABLE;
    }

    public boolean mayBeNull(int column) {
        return column >= requiredColumns() || isTableValue(column);
    }

    boolean isTableValue(int column) {
        return ofTable() && column != timeColumn && !identifies(column);
    }

    /** How many columns every sender must give. They come first. */
    public int requiredColumns() {
        return columns.size() - nullableColumns.size();
    }

    /** The columns after those. */
    public List<Column> nullable() {
        return nullableColumns.isEmpty() ? List.of() : columns.subList(requiredColumns(), columns.size());
    }

    /** With these in place of its {@link #nullable} columns. */
    public StreamSchema withNullable(List<Column> nullable) {
        return withNullable(nullable, kind);
    }

    /** The same, as partitions hold it. */
    public StreamSchema withCoded(List<Column> nullable) {
        return withNullable(nullable, nullable.isEmpty() ? kind : Kind.CODED);
    }

    private StreamSchema withNullable(List<Column> nullable, Kind newKind) {
        List<Column> all = Stream.concat(columns.stream().limit(requiredColumns()), nullable.stream())
                .toList();
        return new StreamSchema(
                all,
                timeColumn,
                keyColumns,
                sequenceColumn,
                timeUnitNanos,
                timeZone,
                latenessMs,
                aheadMs,
                rememberMs,
                newKind,
                IntStream.range(requiredColumns(), all.size()).boxed().toList());
    }

    /** The columns that are no part of a reading's identity, in order. */
    public List<Integer> valueColumns() {
        return IntStream.range(0, columns.size())
                .filter(column -> column != timeColumn && column != sequenceColumn && !keyColumns.contains(column))
                .boxed()
                .toList();
    }

    public StreamSchema withTimes(long newLatenessMs, long newAheadMs, long newRememberMs) {
        return new StreamSchema(
                columns,
                timeColumn,
                keyColumns,
                sequenceColumn,
                timeUnitNanos,
                timeZone,
                newLatenessMs,
                newAheadMs,
                newRememberMs,
                kind,
                nullableColumns);
    }

    /** Whether the other differs at most in lateness, ahead and remember, and by more columns that may be null. */
    public boolean canBecome(StreamSchema other) {
        return withTimes(other.latenessMs, other.aheadMs, other.rememberMs)
                .equals(other.withNullable(
                        other.nullable().stream().limit(nullableColumns.size()).toList()));
    }

    public static long slideOf(long timeMs) {
        return Math.floorDiv(timeMs, 1000) + 1;
    }

    /** The newest slide that is closed when the stream's clock shows {@code clockMs}. */
    public long closedThrough(long clockMs) {
        return Math.floorDiv(clockMs - latenessMs, 1000);
    }

    public boolean hasText() {
        for (Column column : columns) {
            if (column.type().kind() == ColumnType.Kind.VARCHAR) {
                return true;
            }
        }
        return false;
    }

    /** The indexes of the VARCHAR columns. */
    public int[] textColumns() {
        return IntStream.range(0, columns.size())
                .filter(column -> columns.get(column).type().kind() == ColumnType.Kind.VARCHAR)
                .toArray();
    }

    /** Whether a column is part of a reading's identity. Rounding such a number would silently merge two readings. */
    public boolean identifies(int column) {
        return column == sequenceColumn || keyColumns.contains(column);
    }
}
