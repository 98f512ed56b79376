package io.surety.workload;

import java.util.stream.IntStream;

/** When a plug of {@link Profile#UNEVEN} reports, as its seed picks. The fleet sends 0.88 readings a plug a second. */
final class Cadence {
    private static final int ON_CHANGE = 0;
    private static final int[] PERIODS_MS = {20, 100, 270, 1_000, 1_700, 5_000, 15_000, 60_000, ON_CHANGE};

    /** Of 2,048 plugs. The first seven send a fifth of all readings. */
    private static final int[] PLUGS = {7, 20, 85, 620, 300, 206, 200, 200, 410};

    private static final int[] PERIOD_OF_LOT = IntStream.range(0, PLUGS.length)
            .flatMap(kind -> IntStream.range(0, PLUGS[kind]).map(_ -> PERIODS_MS[kind]))
            .toArray();

    private Cadence() {}

    /** Such a plug looks at its load once a second, and reports it if it has moved. */
    static boolean onChange(long seed) {
        return PERIOD_OF_LOT[(int) (seed >>> 53)] == ON_CHANGE;
    }

    static int periodMs(long seed) {
        return onChange(seed) ? 1_000 : PERIOD_OF_LOT[(int) (seed >>> 53)];
    }

    static int mostInASecond(long seed) {
        return Math.ceilDiv(1_000, periodMs(seed));
    }

    /** From the start of a second to the plug's next turn, which may be in a later second. */
    static int untilTurnMs(long seed, long elapsed) {
        return Math.floorMod(((seed >>> 20) & 0xFFFFFF) - 1_000 * elapsed, periodMs(seed));
    }
}
