package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A number for each of some groups, such as its readings or its median. It stays encoded, in key order. */
@SuppressWarnings("ArrayRecordComponent") // Never changed, and compared by content.
public record GroupTable(int size, byte[] bytes) {
    public static final GroupTable EMPTY = new GroupTable(0, new byte[0]);

    // Each result carries a whole table, and its root searches for every group's rank.
    public static final int MAX_GROUPS = 100_000;
    public static final int MAX_KEY_BYTES = 4_000_000;

    /** Takes the groups in key order. */
    public static final class Builder {
        private final ByteWriter out = new ByteWriter();
        private int size;

        public void add(GroupKey key, long number) {
            out.putBytes(key.bytes()).putSigned(number);
            size++;
        }

        public GroupTable build() {
            return size == 0 ? EMPTY : new GroupTable(size, out.toBytes());
        }
    }

    public void forEach(ObjLongConsumer<GroupKey> sink) {
        for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
            sink.accept(new GroupKey(in.getBytes()), in.getSigned());
        }
    }

    /** Gives each group that is in some table, in order, with its numbers by table: 0 where it has none. */
    public static void join(List<GroupTable> tables, BiConsumer<GroupKey, long[]> sink) {
        List<ByteReader> readers =
                tables.stream().map(table -> new ByteReader(table.bytes)).toList();
        @Nullable GroupKey[] next = readers.stream().map(GroupTable::nextKey).toArray(GroupKey[]::new);
        for (GroupKey key = least(next); key != null; key = least(next)) {
            long[] numbers = new long[next.length];
            for (int table = 0; table < next.length; table++) {
                if (key.equals(next[table])) {
                    numbers[table] = readers.get(table).getSigned();
                    next[table] = nextKey(readers.get(table));
                }
            }
            sink.accept(key, numbers);
        }
    }

    static @Nullable GroupKey nextKey(ByteReader in) {
        return in.remaining() == 0 ? null : new GroupKey(in.getBytes());
    }

    static @Nullable GroupKey least(@Nullable GroupKey[] keys) {
        GroupKey least = null;
        for (GroupKey key : keys) {
            least = least == null || (key != null && key.compareTo(least) < 0) ? key : least;
        }
        return least;
    }

    /** With another table's numbers added, times a sign. Groups that come to 0 are left out. */
    public GroupTable plus(GroupTable other, int sign) {
        Builder sum = new Builder();
        join(List.of(this, other), (key, numbers) -> {
            if (numbers[0] + sign * numbers[1] != 0) {
                sum.add(key, numbers[0] + sign * numbers[1]);
            }
        });
        return sum.build();
    }

    /** If so, then so is any table with all of these groups. */
    public boolean isTooLarge() {
        if (bytes.length <= MAX_KEY_BYTES || size > MAX_GROUPS) {
            return size > MAX_GROUPS;
        }
        long[] keyBytes = {0};
        forEach((key, _) -> keyBytes[0] += key.bytes().length);
        return keyBytes[0] > MAX_KEY_BYTES;
    }

    public void write(ByteWriter out) {
        out.putVarint(size).putBytes(bytes);
    }

    public static GroupTable read(ByteReader in) {
        return new GroupTable(in.getCount(in.remaining()), in.getBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GroupTable table && Arrays.equals(bytes, table.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public String toString() {
        return size + " groups";
    }
}
