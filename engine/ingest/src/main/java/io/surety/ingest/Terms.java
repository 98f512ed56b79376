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
 * @param forgotten how many terms have been dropped from the list after these. Only its first can have any.
 */
public record Terms(
        long fromSlide,
        long readingsPerSlide,
        @Nullable Timing timing,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean tentative,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int forgotten) {
    public Terms(long fromSlide, long readingsPerSlide, @Nullable Timing timing, boolean tentative) {
        this(fromSlide, readingsPerSlide, timing, tentative, 0);
    }

    public Terms(long fromSlide, long readingsPerSlide, @Nullable Timing timing) {
        this(fromSlide, readingsPerSlide, timing, false);
    }

    public Terms(long fromSlide, long readingsPerSlide) {
        this(fromSlide, readingsPerSlide, null);
    }

    /**
     * What stands for all the terms before some settled ones, once a slide of those is long closed. It allows nothing
     * that rests on them: no bound on a slide's readings, and no reading ahead for a batch that is as old as they are.
     * Its lateness is that of the next, so that no closed slide seems to be open.
     */
    public static Terms before(Timing next, int forgotten) {
        return new Terms(
                Long.MIN_VALUE, 0, new Timing(next.latenessMs(), 0, next.rememberMs(), null), false, forgotten);
    }

    /** The terms that a stream has had since so many changes. */
    public static List<Terms> since(List<Terms> all, int changes) {
        return all.subList(Math.clamp((long) changes - forgotten(all), 0, all.size()), all.size());
    }

    /** Whether one list of a stream's terms is newer than another: it has more of them, or has more of them settled. */
    public static boolean isNewer(List<Terms> one, List<Terms> other) {
        return count(one) == count(other) ? settled(one) > settled(other) : count(one) > count(other);
    }

    /** The max_rates that a slide may turn out to have, with 0 for none. */
    public static List<Long> ratesAt(List<Terms> all, long slide) {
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

    private static int forgotten(List<Terms> all) {
        return all.isEmpty() ? 0 : all.getFirst().forgotten;
    }

    private static int count(List<Terms> all) {
        return forgotten(all) + all.size();
    }

    private static int settled(List<Terms> all) {
        int count = all.size();
        while (count > 0 && all.get(count - 1).tentative) {
            count--;
        }
        return forgotten(all) + count;
    }
}
