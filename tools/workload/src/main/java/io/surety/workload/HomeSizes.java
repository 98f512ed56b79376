package io.surety.workload;

/** Deals a fleet's plugs out to its homes, unevenly, without looking at more than a street of homes at once. */
final class HomeSizes {
    private static final int STREET_HOMES = 64;
    private static final double SIZE_DEVIATION = 0.8;
    private static final int[] HUGE_HOME_DIVISORS = {5, 20, 50};

    private final TraceSpec spec;
    private final long seed;
    private final double[] weightBefore = new double[STREET_HOMES + 1];
    private int weighedStreet = -1;

    HomeSizes(TraceSpec spec, long seed) {
        this.spec = spec;
        this.seed = seed;
    }

    /** The fleet-wide number of a home's first plug, or the plug count for the home after the last. Cheapest in order. */
    int firstPlug(int home) {
        int street = home - home % STREET_HOMES;
        int end = Math.min(street + STREET_HOMES, spec.homes());
        long spare = (long) spec.plugs() - spec.homes() - hugePlugsBefore(spec.homes());
        long spareBefore = spare * street / spec.homes();
        long spareHere = spare * end / spec.homes() - spareBefore;
        if (street != weighedStreet) {
            weighedStreet = street;
            for (int i = 1; i <= end - street; i++) {
                weightBefore[i] = weightBefore[i - 1] + Dice.logNormal(seed, street + i, 0, SIZE_DEVIATION);
            }
        }
        double share = home == street ? 0 : weightBefore[home - street] / weightBefore[end - street];
        return (int) (home + hugePlugsBefore(home) + spareBefore + (long) (spareHere * share));
    }

    private int hugePlugsBefore(int home) {
        int plugs = 0;
        if (spec.profile() == Profile.HUGE_HOMES) {
            for (int huge = 0; huge < Math.min(home, HUGE_HOME_DIVISORS.length); huge++) {
                plugs += spec.plugs() / HUGE_HOME_DIVISORS[huge];
            }
        }
        return Math.min(plugs, spec.plugs() - spec.homes());
    }
}
