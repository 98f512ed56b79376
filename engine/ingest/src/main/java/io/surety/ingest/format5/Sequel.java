package io.surety.ingest.format5;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;

/**
 * How many readings a split partition's keys have in the slides that follow its fence. None of those closes before all
 * of its own have, so the counts only grow.
 *
 * @param dueThrough the slides up to this one were due when they were counted
 * @param counts from the slide after the fence on. Later ones are empty, as far as is known.
 */
public record Sequel(long dueThrough, List<Integer> counts) {
    static final Sequel UNKNOWN = new Sequel(Long.MIN_VALUE, List.of());

    /** Whether every partition that was asked has answered. */
    boolean isWhole() {
        return dueThrough != UNKNOWN.dueThrough;
    }

    /** The first slide past the fence has the index 0. */
    int count(long index) {
        return index < counts.size() ? counts.get((int) index) : 0;
    }

    /** With another report of the same keys. Either may lack the answer of some partition. */
    Sequel merge(Sequel other) {
        return new Sequel(Math.max(dueThrough, other.dueThrough), combine(other, Math::max));
    }

    public void write(ByteWriter out) {
        writeCounts(out.putLong(dueThrough), counts);
    }

    public static Sequel read(ByteReader in) {
        return new Sequel(in.getLong(), readCounts(in));
    }

    public static void writeCounts(ByteWriter out, List<Integer> counts) {
        out.putVarint(counts.size());
        counts.forEach(count -> out.putVarint(count));
    }

    public static List<Integer> readCounts(ByteReader in) {
        return IntStream.range(0, in.getCount(in.remaining()))
                .mapToObj(_ -> in.getCount(Integer.MAX_VALUE))
                .toList();
    }

    private List<Integer> combine(Sequel other, IntBinaryOperator both) {
        return IntStream.range(0, Math.max(counts.size(), other.counts.size()))
                .mapToObj(index -> both.applyAsInt(count(index), other.count(index)))
                .toList();
    }
}
