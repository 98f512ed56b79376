package io.surety.operators.keyed.index;

import java.util.List;

/**
 * What a threshold needs indexed.
 *
 * @param everything whether it may go anywhere in one slide, and not only to values of a nearby rank
 * @param ties values that it can cross without finding their readings
 */
public record Aim(boolean everything, List<Long> ties) {
    public static final Aim NEARBY = new Aim(false, List.of());

    /** The values within so many places of a ranking below and above a pivot. Ties take no place. */
    ValueSet around(long pivot, Ranking ranking, int placesBelow, int placesAbove) {
        int rank = ranking.atMost(pivot);
        int below = walk(ranking, rank - 1, -1, placesBelow);
        int above = walk(ranking, rank, 1, placesAbove);
        // The gaps beyond the last places are taken too, which costs next to nothing.
        ValueSet values = ValueSet.of(
                everything || below < 0 ? Long.MIN_VALUE : ranking.get(below) + 1,
                everything || above == ranking.size() ? Long.MAX_VALUE : ranking.get(above) - 1);
        for (long tie : ties) {
            values = values.minus(tie, tie);
        }
        return values;
    }

    /** The first place with another value, past so many. */
    private int walk(Ranking ranking, int from, int step, int places) {
        int at = from;
        for (int left = places; left > 0 && at >= 0 && at < ranking.size(); ) {
            long value = ranking.get(at);
            int next = step > 0 ? ranking.atMost(value) : ranking.below(value) - 1;
            left -= ties.contains(value) ? 0 : Math.abs(next - at);
            at = next;
        }
        return at;
    }
}
