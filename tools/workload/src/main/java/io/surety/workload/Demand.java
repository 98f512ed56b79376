package io.surety.workload;

/**
 * What the whole fleet has in common in one second. Shares are out of {@link #ALL}.
 *
 * @param onShare of the plugs that switch, those that are on
 * @param scale multiplies every load; ALL is 1
 * @param specialShare the plugs that the profile takes over
 * @param specialMilliwatts where it puts their loads
 */
record Demand(int onShare, int scale, int specialShare, int specialMilliwatts) {
    static final int ALL = 1 << 16;

    private static final int HOT_RANGE_STAY_SECONDS = 30;
    private static final int SURGE_CYCLE_SECONDS = 300;

    static Demand at(Profile profile, long seed, long elapsed) {
        // Periods from minutes to hours move the median of a window of any length.
        double swing =
                0.45 * wave(seed, elapsed, 18_000) + 0.4 * wave(seed, elapsed, 2_460) + 0.15 * wave(seed, elapsed, 97);
        int on = share(0.78 + 0.18 * swing);
        int scale = share(1 + 0.25 * swing);
        return switch (profile) {
            case REALISTIC -> new Demand(share(0.25 + 0.1 * swing), ALL, 0, 0);
            case DRIFT ->
                new Demand(
                        on,
                        share(0.6 + 0.5 * swing),
                        share(0.5 + 0.2 * step(seed, elapsed, 47) + 0.1 * step(seed, elapsed, 660)),
                        2_000_000);
            case HOT_RANGE ->
                new Demand(on, scale, share(0.7), (int)
                        (1000 * StrictMath.exp(3.7 + 3.7 * step(seed, elapsed, HOT_RANGE_STAY_SECONDS))));
            case ONE_VALUE -> new Demand(on, scale, share(0.7), 60_000);
            case SURGE -> new Demand(on, scale, share(silentShare(elapsed)), 0);
            case LOCKSTEP -> new Demand(on, scale, ALL, (int) (500_000 + 400_000 * swing));
            case FLIP -> new Demand(on, scale, share(Math.floorDiv(elapsed, 7) % 2 == 0 ? 0.4 : 0.6), 1_800_000);
            case CROWD -> new Demand(on, scale, share(1.0 / 3), 3_000);
            case SWITCH -> new Demand(on, scale, share(0.8), 0);
            case MOVING, HUGE_HOMES, CHURN, OUTAGE, MESSY, SHUFFLED, TEXT_KEYS, WILD, UNEVEN ->
                new Demand(on, scale, 0, 0);
        };
    }

    static int share(double fraction) {
        return (int) (fraction * ALL);
    }

    private static double silentShare(long elapsed) {
        double minute = Math.floorMod(elapsed, SURGE_CYCLE_SECONDS) / 60.0;
        return 2.0 / 3 * Math.clamp(Math.abs(minute - 3) - 1, 0, 1);
    }

    /** A triangle wave between -1 and 1. */
    private static double wave(long seed, long elapsed, int periodSeconds) {
        double turns = Dice.uniform(seed, periodSeconds) + (double) elapsed / periodSeconds;
        return 4 * Math.abs(turns - Math.floor(turns) - 0.5) - 1;
    }

    /** A random level between -1 and 1 that holds for a period. */
    private static double step(long seed, long elapsed, int periodSeconds) {
        return 2 * Dice.uniform(Dice.roll(seed, periodSeconds), Math.floorDiv(elapsed, periodSeconds)) - 1;
    }
}
