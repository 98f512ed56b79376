package io.surety.operators.keyed.ordered;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Arrays;

/**
 * About a hundred ascending values, each as a varint of its distance from the one before. A count other than 1 follows as a
 * zero byte and a varint; no later distance starts with a zero byte.
 */
final class CountLeaf implements CountNode {
    private static final int MAX_BYTES = 240;
    private static final int GROWTH_BYTES = 16;

    /** Two objects' headers, and its place in a branch. */
    private static final int OVERHEAD_BYTES = 60;

    private byte[] bytes = new byte[GROWTH_BYTES];
    private int length;

    @Override
    public void merge(Entries changes, int from, int to, ByteWriter scratch) {
        ByteReader in = new ByteReader(bytes, 0, length);
        scratch.resize(0);
        int next = from;
        long value = 0;
        long written = 0;
        while (in.remaining() > 0 && (next < to || written != value)) {
            if (written == value) {
                value = copyBelow(changes.values[next], value, in, scratch);
                written = value;
                if (in.remaining() == 0) {
                    break;
                }
            }
            value += in.getVarint();
            long count = readCount(in);
            for (; next < to && changes.values[next] < value; next++) {
                written = append(scratch, written, changes.values[next], changes.counts[next]);
            }
            if (next < to && changes.values[next] == value) {
                count += changes.counts[next++];
            }
            written = append(scratch, written, value, count);
        }
        // The distances from here on are unchanged.
        scratch.putRaw(bytes, positionOf(in), in.remaining());
        for (; next < to; next++) {
            written = append(scratch, written, changes.values[next], changes.counts[next]);
        }
        replace(0, length, scratch);
    }

    /** Copies the values after {@code previous} and below a bound as they are, and returns the last. Most take this way. */
    private long copyBelow(long bound, long previous, ByteReader in, ByteWriter out) {
        byte[] source = bytes;
        int start = positionOf(in);
        int end = start;
        long last = previous;
        while (end < length) {
            int at = end;
            long distance = source[at] & 0x7F;
            for (int shift = 7; source[at++] < 0; shift += 7) {
                distance |= (source[at] & 0x7FL) << shift;
            }
            if (last + distance >= bound) {
                break;
            }
            last += distance;
            if (at < length && source[at] == 0) {
                do {
                    at++;
                } while (source[at] < 0);
                at++;
            }
            end = at;
        }
        out.putRaw(source, in.skip(end - start), end - start);
        return last;
    }

    @Override
    public long readLeafAt(long rank, Entries out) {
        ByteReader in = new ByteReader(bytes, 0, length);
        long value = 0;
        while (in.remaining() > 0) {
            value += in.getVarint();
            out.add(value, readCount(in));
        }
        return 0;
    }

    @Override
    public boolean isOverfull() {
        return length > MAX_BYTES;
    }

    @Override
    public long roughBytes() {
        return (long) OVERHEAD_BYTES + bytes.length;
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

    /** Writes a value unless none of it is left, and returns the last value written. */
    private static long append(ByteWriter out, long previous, long value, long count) {
        if (count < 0) {
            throw new IllegalStateException("the value " + value + " expired more often than it entered");
        }
        if (count == 0) {
            return previous;
        }
        write(out, value - previous, count);
        return value;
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
