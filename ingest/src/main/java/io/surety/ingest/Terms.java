package io.surety.ingest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a stream's partitions judge by, from a slide on.
 *
 * @param readingsPerSlide its max_rate, or 0 for none
 * @param timing null where it is that of the stream's first schema
 * @param tentative whether they may yet begin at a later slide. Until that is settled, a partition does only what is
 *     right both under these terms and under those before. Tentative terms come last in a list.
 */
public record Terms(
        long fromSlide,
        long readingsPerSlide,
        @Nullable Timing timing,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean tentative) {
    public Terms(long fromSlide, long readingsPerSlide, @Nullable Timing timing) {
        this(fromSlide, readingsPerSlide, timing, false);
    }

    public Terms(long fromSlide, long readingsPerSlide) {
        this(fromSlide, readingsPerSlide, null);
    }

    /** Whether one list of a stream's terms is newer than another: it has more of them, or has more of them settled. */
    static boolean isNewer(List<Terms> one, List<Terms> other) {
        return one.size() == other.size() ? settled(one) > settled(other) : one.size() > other.size();
    }

    /** The max_rates that a slide may turn out to have, with 0 for none. */
    static List<Long> ratesAt(List<Terms> all, long slide) {
        List<Long> rates = new ArrayList<>();
        for (Terms terms : all.reversed()) {
            if (terms.fromSlide <= slide) {
                rates.add(terms.readingsPerSlide);
                if (!terms.tentative) {
                    return rates;
                }
            }
        }
        rates.add(0L);
        return rates;
    }

    private static int settled(List<Terms> all) {
        int count = all.size();
        while (count > 0 && all.get(count - 1).tentative) {
            count--;
        }
        return count;
    }
}
