package io.surety.protocol;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.bytes.PackedLongs;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Where a change of a table stands among its key's others, when its time does not say. The table decides what follows.
 *
 * @param source names a partition of a topic. Positions of different sources do not compare.
 * @param position a record's offset, or the table's clock when a load began
 * @param isVoid only a table sets it, on a change that never takes effect
 */
public record Rank(Kind kind, long source, long position, boolean isVoid) {
    /** Their order is stored. */
    public enum Kind {
        RECORD,
        TOMBSTONE,
        LOAD
    }

    /** The most that one takes in an encoded batch. */
    public static final int MOST_BYTES = 3 * Long.BYTES;

    private static final List<Kind> KINDS = List.of(Kind.values());

    /** For a row of a record. Its source should never name other records, as a topic's name may. */
    public static Rank ofRecord(String source, long offset, boolean tombstone) {
        return new Rank(tombstone ? Kind.TOMBSTONE : Kind.RECORD, Routing.digestOf(source), offset, false);
    }

    /** For a row that a load has dated ahead, so that it is not late. */
    public static Rank ofLoad(long beganMs) {
        return new Rank(Kind.LOAD, 0, beganMs, false);
    }

    public boolean ofTopic() {
        return kind != Kind.LOAD;
    }

    public Rank voided() {
        return new Rank(kind, source, position, true);
    }

    /** Three columns: 0 for no rank, or else 1, plus twice the kind, plus 1 if it is void; the source; the position. */
    public static void writeAll(ByteWriter out, @Nullable Rank[] ranks, int count) {
        long[] column = new long[count];
        for (ToLongFunction<Rank> field : List.<ToLongFunction<Rank>>of(Rank::code, Rank::source, Rank::position)) {
            Arrays.setAll(column, row -> ranks[row] == null ? 0 : field.applyAsLong(ranks[row]));
            PackedLongs.write(out, column, 0, count);
        }
    }

    public static void readAll(ByteReader in, @Nullable Rank[] ranks, int count) {
        long[][] columns = new long[3][count];
        for (long[] column : columns) {
            PackedLongs.read(in, column, 0, count);
        }
        Arrays.fill(ranks, 0, count, null);
        for (int row = 0; row < count; row++) {
            long code = columns[0][row] - 1;
            if (code < -1 || code >= 2L * KINDS.size()) {
                throw new MalformedBytesException("a rank has the unknown kind " + columns[0][row]);
            } else if (code >= 0) {
                ranks[row] = new Rank(KINDS.get((int) code / 2), columns[1][row], columns[2][row], code % 2 == 1);
            }
        }
    }

    private long code() {
        return 1 + 2L * KINDS.indexOf(kind) + (isVoid ? 1 : 0);
    }
}
