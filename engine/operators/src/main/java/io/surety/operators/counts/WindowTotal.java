package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.math.BigInteger;

/**
 * What one value range holds in the window that ends at a slide.
 *
 * @param failures readings in the window whose measure could not be computed
 */
public record WindowTotal(long slide, long count, BigInteger sum, long failures) {
    static WindowTotal empty(long slide) {
        return new WindowTotal(slide, 0, BigInteger.ZERO, 0);
    }

    WindowTotal at(long otherSlide) {
        return new WindowTotal(otherSlide, count, sum, failures);
    }

    /** With a slide's counts added, or subtracted if {@code sign} is -1. */
    WindowTotal plus(CountsHeader header, int sign) {
        return plus(new WindowTotal(slide, header.count(), header.sum().toBigInteger(), header.failures()), sign);
    }

    WindowTotal plus(WindowTotal other, int sign) {
        long newCount = Math.addExact(count, sign * other.count);
        long newFailures = Math.addExact(failures, sign * other.failures);
        if (newCount < 0 || newFailures < 0) {
            throw CountNode.negativeCount();
        }
        return new WindowTotal(slide, newCount, sign > 0 ? sum.add(other.sum) : sum.subtract(other.sum), newFailures);
    }

    public void write(ByteWriter out) {
        out.putSigned(slide).putVarint(count).putBytes(sum.toByteArray()).putVarint(failures);
    }

    public static WindowTotal read(ByteReader in) {
        return new WindowTotal(in.getSigned(), in.getVarint(), new BigInteger(in.getBytes()), in.getVarint());
    }
}
