package io.surety.operators.keyed.ordered;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;

/**
 * A few dozen ascending values, each as a varint of its distance from the one before. A count other than 1 follows as a
 * zero byte and a varint; no later distance starts with a zero byte.
 */
final class CountLeaf implements CountNode {
    private static final int MAX_BYTES = 112;
    private static final int GROWTH_BYTES = 16;

    private byte[] bytes = new byte[GROWTH_BYTES];
    private int length;

    @Override
    public void add(long value, long delta, ByteWriter scratch) {
        ByteReader in = new ByteReader(bytes, 0, length);
        long previous = 0;
        long found = 0;
        long count = 0;
        int start = 0;
        while (start < length) {
            found = previous + in.getVarint();
            count = readCount(in);
            if (found >= value) {
                break;
            }
            previous = found;
            start = positionOf(in);
        }
        boolean present = start < length && found == value;
        if ((present ? count : 0) + delta < 0) {
            throw new IllegalStateException("the value " + value + " expired more often than it entered");
        }
        scratch.resize(0);
        if (!present) {
            write(scratch, value - previous, delta);
            if (start < length) {
                write(scratch, found - value, count);
            }
        } else if (count + delta > 0) {
            write(scratch, value - previous, count + delta);
        } else if (in.remaining() > 0) {
            write(scratch, found + in.getVarint() - previous, readCount(in));
        }
        replace(start, positionOf(in), scratch);
    }

    @Override
    public long valueAtRank(long rank) {
        ByteReader in = new ByteReader(bytes, 0, length);
        long value = 0;
        for (long left = rank; left > 0; left -= readCount(in)) {
            value += in.getVarint();
        }
        return value;
    }

    @Override
    public boolean isOverfull() {
        return length > MAX_BYTES;
    }

    @Override
    public Half split(ByteWriter scratch) {
        ByteReader in = new ByteReader(bytes, 0, length);
        long value = 0;
        while (positionOf(in) < length / 2) {
            value += in.getVarint();
            readCount(in);
        }
        int middle = positionOf(in);
        long lowest = value + in.getVarint();
        long total = readCount(in);
        scratch.resize(0);
        write(scratch, lowest, total);
        scratch.putRaw(bytes, positionOf(in), in.remaining());
        while (in.remaining() > 0) {
            in.getVarint();
            total += readCount(in);
        }
        CountLeaf upper = new CountLeaf();
        upper.replace(0, 0, scratch);
        scratch.resize(0);
        replace(middle, length, scratch);
        return new Half(upper, lowest, total);
    }

    private int positionOf(ByteReader in) {
        return length - in.remaining();
    }

    private long readCount(ByteReader in) {
        if (in.remaining() == 0 || bytes[positionOf(in)] != 0) {
            return 1;
        }
        in.skip(1);
        return in.getVarint();
    }

    private static void write(ByteWriter out, long distance, long count) {
        out.putVarint(distance);
        if (count != 1) {
            out.putByte(0).putVarint(count);
        }
    }

    private void replace(int from, int to, ByteWriter with) {
        int newLength = length - (to - from) + with.size();
        if (newLength > bytes.length) {
            bytes = Arrays.copyOf(bytes, capacityFor(newLength));
        }
        System.arraycopy(bytes, to, bytes, from + with.size(), length - to);
        System.arraycopy(with.reserve(0), 0, bytes, from, with.size());
        length = newLength;
        if (length < bytes.length - 2 * GROWTH_BYTES) {
            bytes = Arrays.copyOf(bytes, capacityFor(length));
        }
    }

    private static int capacityFor(int length) {
        return (length / GROWTH_BYTES + 1) * GROWTH_BYTES;
    }
}
