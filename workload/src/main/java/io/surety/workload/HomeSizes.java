package io.surety.workload;

/** Deals a fleet's plugs out to its homes, unevenly, without looking at more than a street of homes at once. */
final class HomeSizes {
    private static final int STREET_HOMES = 64;
    private static final double SIZE_DEVIATION = 0.8;
    private static final int[] HUGE_HOME_DIVISORS = {5, 20, 50};

    private final TraceSpec spec;
    private final long seed;

    HomeSizes(TraceSpec spec, long seed) {
        this.spec = spec;
        this.seed = seed;
    }

    /** The fleet-wide number of the first plug of each home from {@code from} to {@code to}, both included. */
    int[] firstPlugs(int from, int to) {
        int[] first = new int[to - from + 1];
        long spare = (long) spec.plugs() - spec.homes() - hugePlugsBefore(spec.homes());
        for (int street = from - from % STREET_HOMES; street <= to; street += STREET_HOMES) {
            int end = Math.min(street + STREET_HOMES, spec.homes());
            long spareBefore = spare * street / spec.homes();
            long spareHere = spare * end / spec.homes() - spareBefore;
            double[] weightBefore = new double[end - street + 1];
            for (int i = 1; i < weightBefore.length; i++) {
                weightBefore[i] = weightBefore[i - 1] + Dice.logNormal(seed, street + i, 0, SIZE_DEVIATION);
            }
            for (int home = Math.max(street, from); home <= Math.min(end, to); home++) {
                double share = home == street ? 0 : weightBefore[home - street] / weightBefore[end - street];
                first[home - from] = (int) (home + hugePlugsBefore(home) + spareBefore + (long) (spareHere * share));
            }
        }
        return first;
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
