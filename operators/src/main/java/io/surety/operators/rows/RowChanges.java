package io.surety.operators.rows;

import io.surety.operators.expression.Failed;
import io.surety.operators.expression.Failure;
import io.surety.operators.stage.Row;
import io.surety.protocol.ColumnType;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.KeyedPlan;
import io.surety.storage.HeapSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one partition's rows change at one slide.
 *
 * @param base whether the rows replace all earlier ones
 * @param rowCount the rows that the partition has afterwards
 * @param failures why this partition's feeds fail, from this slide until the next item: none, one for all of them, or one
 *     for each, which is empty for a feed that is sound
 * @param feeds one for each of the plan's feeds
 */
public record RowChanges(boolean base, int rowCount, List<String> failures, List<Delta> feeds) {
    private static final int SHORTEST_READ_BYTES = 128;

    private static final int VERSION = 1;

    /** Only for feeds that fail differently, and for failed columns, so that every other item has the bytes that it had in earlier releases. */
    private static final int FAILURES_BY_FEED_VERSION = 2;

    // The states of a row's column.
    private static final int HAS_VALUE = 0;
    private static final int IS_NULL = 1;
    private static final int OVERFLOWED = 2;
    private static final int DIVIDED_BY_ZERO = 3;
    private static final int IS_WIDE_SUM = 4;

    /** The new or changed rows of a feed, and the keys of those that are gone, both in key order. */
    public record Delta(List<Row> upserted, List<Row> removedKeys) {}

    public RowChanges {
        if (failures.stream().distinct().count() == 1) {
            failures = failures.getFirst().isEmpty() ? List.of() : List.of(failures.getFirst());
        }
    }

    /** Why some feed fails, if one does. */
    public @Nullable String failure() {
        return failures.stream()
                .filter(failure -> !failure.isEmpty())
                .findFirst()
                .orElse(null);
    }

    public @Nullable String failureOf(int feed) {
        String failure = failures.size() > 1 ? failures.get(feed) : failure();
        return "".equals(failure) ? null : failure;
    }

    public byte[] encode(KeyedPlan plan) {
        boolean byFeed = failures.size() > 1
                || feeds.stream()
                        .flatMap(delta -> Stream.concat(delta.upserted.stream(), delta.removedKeys.stream()))
                        .anyMatch(Row::hasFailure);
        ByteWriter out = new ByteWriter().putByte(byFeed ? FAILURES_BY_FEED_VERSION : VERSION);
        out.putBoolean(base).putVarint(rowCount).putString(Objects.requireNonNullElse(failure(), ""));
        for (int feed = 0; byFeed && feed < feeds.size(); feed++) {
            out.putString(Objects.requireNonNullElse(failureOf(feed), ""));
        }
        for (int index = 0; index < feeds.size(); index++) {
            KeyedPlan.Feed feed = plan.feeds().get(index);
            writeRows(out, feeds.get(index).upserted(), feed.columns());
            writeRows(out, feeds.get(index).removedKeys(), feed.columns().subList(0, feed.keyCount()));
        }
        return out.toBytes();
    }

    public static RowChanges decode(KeyedPlan plan, byte[] encoded) {
        return decode(plan, encoded, new Growth());
    }

    static RowChanges decode(KeyedPlan plan, byte[] encoded, Growth growth) {
        ByteReader in = new ByteReader(encoded);
        RowChanges header = readHeader(in);
        List<String> failures = encoded[0] == VERSION
                ? header.failures
                : Stream.generate(in::getString).limit(plan.feeds().size()).toList();
        List<Delta> feeds = new ArrayList<>();
        for (KeyedPlan.Feed feed : plan.feeds()) {
            List<Row> upserted = readRows(in, feed.columns(), growth);
            feeds.add(new Delta(upserted, readRows(in, feed.columns().subList(0, feed.keyCount()), growth)));
        }
        return new RowChanges(header.base, header.rowCount, failures, feeds);
    }

    /** An item without its rows, given a way to read so many of its first bytes. */
    public static RowChanges headOf(IntFunction<byte[]> firstBytes) {
        byte[] start = firstBytes.apply(SHORTEST_READ_BYTES);
        ByteReader in = new ByteReader(start);
        in.skip(2);
        var _ = in.getVarint();
        int length = in.getCount(Integer.MAX_VALUE) + start.length - in.remaining();
        return readHeader(new ByteReader(length <= start.length ? start : firstBytes.apply(length)));
    }

    /** An item that leaves a partition with no rows. */
    public static byte[] none(KeyedPlan plan) {
        return new RowChanges(
                        true,
                        0,
                        List.of(),
                        plan.feeds().stream()
                                .map(_ -> new Delta(List.of(), List.of()))
                                .toList())
                .encode(plan);
    }

    private static RowChanges readHeader(ByteReader in) {
        int version = in.getByte();
        if (version != VERSION && version != FAILURES_BY_FEED_VERSION) {
            throw new MalformedBytesException("row changes have the unknown version " + version);
        }
        boolean base = in.getBoolean();
        int rowCount = in.getCount(Integer.MAX_VALUE);
        return new RowChanges(base, rowCount, List.of(in.getString()), List.of());
    }

    /** Each column is its rows' states, then the values of those that have one. */
    private static void writeRows(ByteWriter out, List<Row> rows, List<ColumnType> types) {
        out.putVarint(rows.size());
        long[] states = new long[rows.size()];
        long[] numbers = new long[rows.size()];
        for (int column = 0; column < types.size() && !rows.isEmpty(); column++) {
            int count = 0;
            for (int index = 0; index < states.length; index++) {
                states[index] = stateOf(rows.get(index), column);
                numbers[count] = rows.get(index).number(column);
                count += states[index] == HAS_VALUE ? 1 : 0;
            }
            PackedLongs.write(out, states, 0, states.length);
            if (types.get(column).kind() != ColumnType.Kind.VARCHAR) {
                PackedLongs.write(out, numbers, 0, count);
                for (int index = 0; count < states.length && index < states.length; index++) {
                    if (states[index] == IS_WIDE_SUM) {
                        out.putBytes(Objects.requireNonNull(rows.get(index).wideSum(column))
                                .toByteArray());
                    }
                }
                continue;
            }
            for (Row row : rows) {
                if (!row.isNull(column)) {
                    out.putString(row.text(column));
                }
            }
        }
    }

    private static List<Row> readRows(ByteReader in, List<ColumnType> types, Growth growth) {
        // With no columns there is nothing to tell two rows apart.
        int count = types.isEmpty() ? in.getCount(1) : PackedLongs.readCount(in);
        growth.borrow(count * (Row.mostBytes(types.size()) + HeapSize.REFERENCE + 2 * Long.BYTES));
        Row[] rows = new Row[count];
        Arrays.setAll(rows, _ -> new Row(types.size()));
        long[] states = new long[rows.length];
        long[] numbers = new long[rows.length];
        for (int column = 0; column < types.size() && rows.length > 0; column++) {
            boolean text = types.get(column).kind() == ColumnType.Kind.VARCHAR;
            PackedLongs.read(in, states, 0, rows.length);
            if (!text) {
                PackedLongs.read(in, numbers, 0, (int) Arrays.stream(states)
                        .filter(state -> state == HAS_VALUE)
                        .count());
            }
            int next = 0;
            for (int index = 0; index < rows.length; index++) {
                if (states[index] == IS_NULL) {
                    rows[index].setNull(column);
                } else if (states[index] == IS_WIDE_SUM && !text) {
                    rows[index].setFailed(column, Failure.OVERFLOW, Failed.readSum(in));
                } else if (states[index] != HAS_VALUE) {
                    rows[index].setFailed(column, failureOfState(states[index]), null);
                } else if (text) {
                    String value = in.getString();
                    growth.borrow(FeedCopy.bytesOf(value));
                    rows[index].set(column, value);
                } else {
                    rows[index].set(column, numbers[next++]);
                }
            }
        }
        return Arrays.asList(rows);
    }

    private static int stateOf(Row row, int column) {
        return switch (row.failure(column)) {
            case null -> row.isNull(column) ? IS_NULL : HAS_VALUE;
            case OVERFLOW -> row.wideSum(column) == null ? OVERFLOWED : IS_WIDE_SUM;
            case DIVISION_BY_ZERO -> DIVIDED_BY_ZERO;
        };
    }

    private static Failure failureOfState(long state) {
        if (state != OVERFLOWED && state != DIVIDED_BY_ZERO) {
            throw new MalformedBytesException("a row's column has the unknown state " + state);
        }
        return state == OVERFLOWED ? Failure.OVERFLOW : Failure.DIVISION_BY_ZERO;
    }
}
