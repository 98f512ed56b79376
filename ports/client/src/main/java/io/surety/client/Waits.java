package io.surety.client;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The waits that a program sets, which may be as long as it can write to mean "never". */
final class Waits {
    /** Over two years, and still safe to multiply by 64 and add to a time. */
    private static final long LONGEST_NS = Long.MAX_VALUE / 128;

    private Waits() {}

    static long toNanos(Duration wait) {
        return Math.clamp(TimeUnit.NANOSECONDS.convert(wait), 0, LONGEST_NS);
    }
}
