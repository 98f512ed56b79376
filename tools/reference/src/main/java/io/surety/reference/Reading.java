package io.surety.reference;

import java.util.List;

/**
 * A reading with one unscaled value.
 *
 * @param key coarse to fine: Longs or Strings
 * @param sequence 0 on a stream with no sequence column
 */
public record Reading(List<?> key, long timeMs, long sequence, long value) {
    public static Reading of(long home, long plug, long timeMs, long value) {
        return new Reading(List.of(home, plug), timeMs, 0, value);
    }

    /** The epoch second that it lies in. */
    public long second() {
        return Math.floorDiv(timeMs, 1000);
    }
}
