package io.surety.api;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a call of a manual clock is answered with.
 *
 * @param now in epoch seconds; null until the clock starts
 * @param closed the newest slide that takes no more readings; null until then
 * @param loads the latest that have called it, oldest first
 */
public record ClockState(@Nullable BigDecimal now, @Nullable Long closed, List<Load> loads) {
    /**
     * How far a load has come, and where it took the clock. A restore takes this back with the readings.
     *
     * @param interrupted whether the cluster may have gone back since, and so lack what the load saved past that position
     */
    public record Load(long id, long position, long nowMs, long closed, boolean interrupted) {}

    public static final ClockState UNSTARTED = new ClockState(null, null, List.of());

    /** Long.MIN_VALUE until the clock starts. */
    public long nowMs() {
        return now == null ? Long.MIN_VALUE : now.movePointRight(3).longValue();
    }
}
