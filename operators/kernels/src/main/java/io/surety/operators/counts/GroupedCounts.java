package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One slide's (group, value, count) triples, encoded: a {@link CountsHeader}, then a run for each group, in key order.
 * A group has too few values in a slide to be divided by bucket. Equal triples give equal bytes.
 *
 * <pre>run = key, pairs, readings, length of the rest, pairs</pre>
 */
final class GroupedCounts {
    private GroupedCounts() {}

    /** A cursor over the runs. It starts at the first, and decodes pairs on request. */
    static final class Reader {
        private final ByteReader in;
        private @Nullable GroupKey key;
        private int pairs;
        private long readings;
        private int length;
        private int start;

        Reader(byte[] counts) {
            in = new ByteReader(counts);
            var _ = CountsHeader.read(in);
            advance();
        }

        /** Null once past the last run. */
        @Nullable
        GroupKey key() {
            return key;
        }

        @Nullable
        GroupKey advance() {
            key = GroupTable.nextKey(in);
            if (key != null) {
                pairs = in.getCount(Integer.MAX_VALUE);
                readings = in.getVarint();
                length = in.getCount(in.remaining());
                start = in.skip(length);
            }
            return key;
        }

        /** Replaces a buffer's pairs by the run's. */
        Pairs readInto(Pairs into) {
            into.size = 0;
            into.appendFrom(new ByteReader(in.array(), start, length), pairs);
            return into;
        }
    }

    /** Takes the groups in key order. */
    static final class Writer {
        private final ByteWriter runs;
        private final ByteWriter payload = new ByteWriter();
        private long count;
        private long pairCount;

        Writer(int expectedBytes) {
            runs = new ByteWriter(expectedBytes);
        }

        /** Writes a group's sorted pairs, if it has any, and leaves their buffer empty. */
        void drain(GroupKey key, Pairs pairs) {
            int size = pairs.size;
            if (size > 0) {
                long readings = pairs.total(0, size);
                payload.resize(0);
                pairs.drainTo(payload);
                runs.putBytes(key.bytes()).putVarint(size).putVarint(readings).putVarint(payload.size());
                runs.putRaw(payload.reserve(0), 0, payload.size());
                count = Math.addExact(count, readings);
                pairCount += size;
            }
        }

        boolean isEmpty() {
            return count == 0;
        }

        byte[] toBytes() {
            return new CountsHeader(true, count, new WideSum(), 0, pairCount).followedBy(runs);
        }
    }

    static byte @Nullable [] slice(byte[] counts, ValueRange range) {
        Writer writer = new Writer(counts.length / 2);
        Pairs all = new Pairs();
        Pairs within = new Pairs();
        long lowest = range.lowestValue();
        long highest = range.highestValue();
        Reader reader = new Reader(counts);
        for (GroupKey key = reader.key(); key != null; key = reader.advance()) {
            reader.readInto(all);
            int from = lowest == Long.MIN_VALUE ? 0 : all.firstAbove(lowest - 1, 0, all.size);
            writer.drain(key, within.appendAll(all, from, all.firstAbove(highest, from, all.size)));
        }
        return writer.isEmpty() ? null : writer.toBytes();
    }

    static byte[] merge(List<byte[]> inputs) {
        Reader[] readers = inputs.stream().map(Reader::new).toArray(Reader[]::new);
        @Nullable GroupKey[] next = new GroupKey[readers.length];
        for (int input = 0; input < readers.length; input++) {
            next[input] = readers[input].key();
        }
        Writer writer =
                new Writer(inputs.stream().mapToInt(input -> input.length).sum());
        Pairs run = new Pairs();
        Pairs sum = new Pairs();
        for (GroupKey key = GroupTable.least(next); key != null; key = GroupTable.least(next)) {
            for (int input = 0; input < readers.length; input++) {
                if (key.equals(next[input])) {
                    sum.appendAll(readers[input].readInto(run), 0, run.size);
                    next[input] = readers[input].advance();
                }
            }
            sum.sortAndNet();
            writer.drain(key, sum);
        }
        return writer.toBytes();
    }

    /** Each group's readings. Decodes no pairs. */
    static GroupTable readingsByGroup(byte[] counts) {
        GroupTable.Builder table = new GroupTable.Builder();
        Reader reader = new Reader(counts);
        for (GroupKey key = reader.key(); key != null; key = reader.advance()) {
            table.add(key, reader.readings);
        }
        return table.build();
    }

    /** Adds so much to a bucket's cost for each pair in it. */
    static void charge(byte[] counts, long perPair, long[] byBucket) {
        Pairs run = new Pairs();
        for (Reader reader = new Reader(counts); reader.key() != null; reader.advance()) {
            reader.readInto(run);
            for (int i = 0; i < run.size; i++) {
                byBucket[Buckets.of(run.offsets[i])] += perPair;
            }
        }
    }
}
