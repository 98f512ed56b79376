package io.surety.ingest;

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

    /** More than the longest silence needs to show itself. */
    static final int SLIDES = 200;

    /**
     * What a parent asks of each partition that has some of its keys.
     *
     * @param silentThrough where its newest silence ends. The part past the fence may be too short for a child to find.
     */
    public record Question(long fence, long silentThrough) {
        public void write(ByteWriter out) {
            out.putSigned(fence).putLong(silentThrough);
        }

        public static Question read(ByteReader in) {
            return new Question(in.getSigned(), in.getLong());
        }
    }

    /** Whether every partition that was asked has answered. */
    boolean isWhole() {
        return dueThrough != UNKNOWN.dueThrough;
    }

    /** The first slide past the fence has the index 0. */
    int count(long index) {
        return index < counts.size() ? counts.get((int) index) : 0;
    }

    /** With that of other keys. */
    Sequel plus(Sequel other) {
        return new Sequel(Math.min(dueThrough, other.dueThrough), combine(other, Integer::sum));
    }

    /** With another report of the same keys. Either may lack the answer of some partition. */
    Sequel merge(Sequel other) {
        return new Sequel(Math.max(dueThrough, other.dueThrough), combine(other, Math::max));
    }

    public void write(ByteWriter out) {
        Formats.writeCounts(out.putLong(dueThrough), counts);
    }

    public static Sequel read(ByteReader in) {
        return new Sequel(in.getLong(), Formats.readCounts(in));
    }

    private List<Integer> combine(Sequel other, IntBinaryOperator both) {
        return IntStream.range(0, Math.max(counts.size(), other.counts.size()))
                .mapToObj(index -> both.applyAsInt(count(index), other.count(index)))
                .toList();
    }
}
