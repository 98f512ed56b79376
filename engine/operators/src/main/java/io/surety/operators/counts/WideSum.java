package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.math.BigInteger;

/** A mutable 128-bit sum, which fewer than 2^63 readings of 64 bits cannot overflow. */
public final class WideSum {
    private long high;
    private long low;

    void clear() {
        high = 0;
        low = 0;
    }

    public void addProduct(long value, long count) {
        add(Math.multiplyHigh(value, count), value * count);
    }

    void add(WideSum other) {
        add(other.high, other.low);
    }

    /** Adds a sum that {@link #write} wrote. */
    void addFrom(ByteReader in) {
        long otherLow = in.getSigned();
        add(in.getSigned() + (otherLow >> 63), otherLow);
    }

    private void add(long otherHigh, long otherLow) {
        low += otherLow;
        high += otherHigh + (Long.compareUnsigned(low, otherLow) < 0 ? 1 : 0);
    }

    void write(ByteWriter out) {
        out.putSigned(low).putSigned(highOverSignedLow());
    }

    BigInteger toBigInteger() {
        return BigInteger.valueOf(highOverSignedLow()).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
    }

    /** 0 for any sum that fits a long. */
    private long highOverSignedLow() {
        return high - (low >> 63);
    }
}
