package io.surety.operators.rows;

import io.surety.protocol.ColumnType;
import io.surety.protocol.HashRange;
import io.surety.protocol.Routing;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import io.surety.query.plan.KeyedPlan;
import io.surety.query.plan.QueryPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Cuts encoded {@link RowChanges} down to the rows of a few keys. It goes column by column and makes no row, since one home's
 * month is picked from tens of millions of them.
 */
public final class ItemShare {
    // As in RowColumns.
    private static final int HAS_VALUE = 0;
    private static final int IS_WIDE_SUM = 4;

    private final KeyedPlan plan;
    private final HashRange share;
    private final IntArrayList picked = new IntArrayList();
    private long[] states = LongArrays.EMPTY_ARRAY;
    private long[] numbers = LongArrays.EMPTY_ARRAY;

    /** Every feed of the plan must have a routing column. */
    public ItemShare(KeyedPlan plan, HashRange share) {
        this.plan = plan;
        this.share = share;
    }

    /** The one hash of the rows whose keys start with some columns, if those rows can be had without any others. */
    public static Optional<HashRange> of(QueryPlan plan, List<String> key) {
        if (key.isEmpty() || !plan.rowsCanBeShared() || plan.keyPositionOf(0) != 0) {
            return Optional.empty();
        }
        ColumnType type = plan.gather().keys().getFirst().type();
        long home = RowKeys.homeOf(0, type)
                .applyAsLong(RowKeys.prefixOf(plan.gather().keys(), key));
        // Equal doubles can differ in their bits.
        return type.kind() == ColumnType.Kind.DOUBLE
                ? Optional.empty()
                : Optional.of(new HashRange(Routing.hashOf(home), Routing.hashOf(home) + 1));
    }

    /** It keeps all that the item says of its partition: its count of rows, its failures and its silent homes. */
    public byte[] cut(byte[] item) {
        ByteReader in = new ByteReader(item);
        var _ = RowChanges.readStart(plan, in);
        ByteWriter out = new ByteWriter().putRaw(item, 0, in.skip(0));
        for (KeyedPlan.Feed feed : plan.feeds()) {
            cutRows(in, out, feed.columns(), feed.routingColumn());
            cutRows(in, out, feed.columns().subList(0, feed.keyCount()), feed.routingColumn());
        }
        return out.putRaw(item, in.skip(0), in.remaining()).toBytes();
    }

    private void cutRows(ByteReader in, ByteWriter out, List<ColumnType> types, int routingColumn) {
        int count = PackedLongs.readCount(in);
        picked.clear();
        if (count == 0) {
            out.putVarint(0);
            return;
        }
        states = LongArrays.grow(states, count, 0);
        numbers = LongArrays.grow(numbers, count, 0);
        ByteReader ahead = new ByteReader(in.array());
        ahead.skip(in.skip(0));
        for (int column = 0; column < routingColumn; column++) {
            cutColumn(ahead, out, isText(types.get(column)), count);
        }
        long[] keys = pick(ahead, isText(types.get(routingColumn)), count);
        out.putVarint(picked.size());
        for (int column = 0; column < types.size(); column++) {
            if (column == routingColumn && keys != null) {
                in.skip(ahead.skip(0) - in.skip(0));
                writePlain(out, keys);
            } else {
                cutColumn(in, out, isText(types.get(column)), count);
            }
        }
    }

    /**
     * Picks rows by their routing column. One with no value there is kept, and left to the view. If the column has only
     * numbers, it is passed over, and the picked ones are returned.
     */
    private long @Nullable [] pick(ByteReader in, boolean text, int count) {
        if (!text && PackedLongs.skipIfZeros(in, count)) {
            PackedLongs.read(in, numbers, 0, count);
            pickNumbers(numbers, count, share.from(), share.width());
            return picked.intStream().mapToLong(row -> numbers[row]).toArray();
        }
        readColumn(in, text, count);
        for (int row = 0, next = 0; row < count; row++) {
            if (states[row] != HAS_VALUE
                    || share.contains(text ? Routing.hashOf(in.getString()) : Routing.hashOf(numbers[next++]))) {
                picked.add(row);
            }
        }
        return null;
    }

    private void pickNumbers(long[] keys, int count, long firstHash, long hashes) {
        for (int row = 0; row < count; row++) {
            if (Long.compareUnsigned(Routing.hashOf(keys[row]) - firstHash, hashes) < 0) {
                picked.add(row);
            }
        }
    }

    /** Passes over a column, and writes nothing if no row is picked. */
    private void cutColumn(ByteReader in, ByteWriter out, boolean text, int count) {
        if (!text && PackedLongs.skipIfZeros(in, count)) {
            writePlain(out, PackedLongs.readSome(in, count, picked.toIntArray()));
            return;
        }
        readColumn(in, text, count);
        long[] keptStates = new long[picked.size()];
        long[] keptNumbers = new long[picked.size()];
        int kept = 0;
        ByteWriter rest = new ByteWriter();
        for (int row = 0, next = 0, pick = 0; row < count; row++) {
            boolean wanted = pick < picked.size() && picked.getInt(pick) == row;
            if (wanted) {
                keptStates[pick++] = states[row];
            }
            if (states[row] == (text ? HAS_VALUE : IS_WIDE_SUM)) {
                int length = in.getCount(in.remaining());
                int start = in.skip(length);
                if (wanted) {
                    rest.putVarint(length).putRaw(in.array(), start, length);
                }
            } else if (states[row] == HAS_VALUE) {
                long number = numbers[next++];
                if (wanted) {
                    keptNumbers[kept++] = number;
                }
            }
        }
        PackedLongs.write(out, keptStates, 0, keptStates.length);
        PackedLongs.write(out, keptNumbers, 0, kept);
        out.putRaw(rest.reserve(0), 0, rest.size());
    }

    private static void writePlain(ByteWriter out, long[] values) {
        PackedLongs.write(out, new long[values.length], 0, values.length);
        PackedLongs.write(out, values, 0, values.length);
    }

    /** Reads a column up to its texts or wide sums. */
    private void readColumn(ByteReader in, boolean text, int count) {
        PackedLongs.read(in, states, 0, count);
        int values = 0;
        for (int row = 0; !text && row < count; row++) {
            values += (int) ((states[row] - 1) >>> (Long.SIZE - 1));
        }
        PackedLongs.read(in, numbers, 0, values);
    }

    private static boolean isText(ColumnType type) {
        return type.kind() == ColumnType.Kind.VARCHAR;
    }
}
