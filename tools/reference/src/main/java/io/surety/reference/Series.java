package io.surety.reference;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What the aggregates that follow the order of readings make of the window [startMs, endMs). Each is empty where SQL has null.
 *
 * @param readings all that one key ever had, in any order
 */
public record Series(List<Reading> readings, long startMs, long endMs) {
    public Series {
        readings = readings.stream()
                .sorted(Comparator.comparingLong(Reading::timeMs).thenComparingLong(Reading::sequence))
                .toList();
    }

    /** ARG_MIN. */
    public Optional<Long> first() {
        return inWindow().mapToObj(index -> readings.get(index).value()).findFirst();
    }

    /** ARG_MAX. */
    public Optional<Long> last() {
        return inWindow().mapToObj(index -> readings.get(index).value()).reduce((_, later) -> later);
    }

    public Optional<BigInteger> increase(long gapMs) {
        return inWindow().mapToObj(index -> riseAt(index, gapMs)).reduce(BigInteger::add);
    }

    /** In values times milliseconds. */
    public Optional<BigInteger> integral(long gapMs) {
        return IntStream.range(0, readings.size())
                .filter(index -> heldMs(index, gapMs) > 0)
                .mapToObj(index -> valueAt(index).multiply(BigInteger.valueOf(heldMs(index, gapMs))))
                .reduce(BigInteger::add);
    }

    private IntStream inWindow() {
        return IntStream.range(0, readings.size()).filter(index -> timeAt(index) >= startMs && timeAt(index) < endMs);
    }

    private BigInteger riseAt(int index, long gapMs) {
        if (index == 0 || timeAt(index) - timeAt(index - 1) > gapMs) {
            return BigInteger.ZERO;
        }
        BigInteger rise = valueAt(index).subtract(valueAt(index - 1));
        return rise.signum() < 0 ? valueAt(index) : rise;
    }

    private long heldMs(int index, long gapMs) {
        long nextMs = index + 1 < readings.size() ? timeAt(index + 1) : endMs;
        return Math.min(Math.min(nextMs, timeAt(index) + gapMs), endMs) - Math.max(timeAt(index), startMs);
    }

    private long timeAt(int index) {
        return readings.get(index).timeMs();
    }

    private BigInteger valueAt(int index) {
        return BigInteger.valueOf(readings.get(index).value());
    }
}
