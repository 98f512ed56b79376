package io.surety.operators.counts;

import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.math.BigInteger;

/**
 * What one value range holds in the window that ends at a slide.
 *
 * @param failures readings in the window whose measure could not be computed. Grouped counts have none, and say with a
 *     1 that there are too many groups to list.
 * @param groups each group's readings, where grouped counts are ranked. Only {@link RangeWindow#totals} lists them.
 */
public record WindowTotal(long slide, long count, BigInteger sum, long failures, GroupTable groups) {
    WindowTotal(long slide, long count, BigInteger sum, long failures) {
        this(slide, count, sum, failures, GroupTable.EMPTY);
    }

    WindowTotal with(GroupTable readings) {
        return readings.isTooLarge()
                ? new WindowTotal(slide, count, sum, 1)
                : new WindowTotal(slide, count, sum, failures, readings);
    }

    static WindowTotal empty(long slide) {
        return new WindowTotal(slide, 0, BigInteger.ZERO, 0);
    }

    WindowTotal at(long otherSlide) {
        return new WindowTotal(otherSlide, count, sum, failures);
    }

    /** With a slide's counts added, or subtracted if {@code sign} is -1. */
    WindowTotal plus(CountsHeader header, int sign) {
        long newCount = Math.addExact(count, sign * header.count());
        long newFailures = Math.addExact(failures, sign * header.failures());
        if (newCount < 0 || newFailures < 0) {
            throw Pairs.negativeCount();
        }
        BigInteger change = header.sum().toBigInteger();
        return new WindowTotal(slide, newCount, sign > 0 ? sum.add(change) : sum.subtract(change), newFailures);
    }

    public void write(ByteWriter out) {
        out.putSigned(slide).putVarint(count).putBytes(sum.toByteArray()).putVarint(failures);
    }

    public static WindowTotal read(ByteReader in) {
        return new WindowTotal(in.getSigned(), in.getVarint(), new BigInteger(in.getBytes()), in.getVarint());
    }
}
