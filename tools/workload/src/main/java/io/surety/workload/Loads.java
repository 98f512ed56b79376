package io.surety.workload;

/** What plugs read in one second. A plug is given by its seed, its rated load and its home's id. */
final class Loads {
    private static final int SILENT = Trace.SILENT;
    private static final int ALWAYS_ON = Demand.share(0.37);
    private static final int EVER_ON = Demand.share(0.71);
    private static final int STANDBY = Demand.share(0.063);
    private static final int HOT_RANGE_MILLIWATTS = 500;
    /** The sum of two bytes has a deviation of 104.5, which this makes 5% of {@link Demand#ALL}. */
    private static final int NOISE_GAIN = 31;

    /** Prime, since plugs' medians would stand still in a window of whole cycles. */
    private static final int SWITCH_EVERY_SECONDS = 23;

    private final Profile profile;
    private final long elapsed;
    private final Demand demand;

    Loads(Profile profile, long demandSeed, long elapsed) {
        this.profile = profile;
        this.elapsed = elapsed;
        demand = Demand.at(profile, demandSeed, elapsed);
    }

    /** A seed's low 16 bits pick the plug's habit, and the next 16 whether a profile takes it over. */
    static int ratedMilliwatts(long seed) {
        int habit = (int) seed & 0xFFFF;
        if (habit >= EVER_ON) {
            return 0;
        }
        double watts = habit < STANDBY ? 0.3 + 3 * Dice.uniform(seed, -1) : Dice.logNormal(seed, -1, 3.4, 1.3);
        return (int) Math.min(1000 * watts, Trace.MAX_LOAD / 2);
    }

    /** From the start of the second to the plug's first reading in it. */
    int firstMs(long seed) {
        return switch (profile) {
            case MESSY -> Math.floorMod(seed >> 20, 1000);
            case WILD -> Math.floorMod(seed >> 20, 936) + (int) (Dice.roll(seed + 1, elapsed) >>> 58);
            case UNEVEN -> Cadence.untilTurnMs(seed, elapsed);
            default -> 0;
        };
    }

    /** How many readings a plug that is not silent has in the second. */
    int count(long seed) {
        return profile == Profile.UNEVEN ? Math.ceilDiv(1_000 - firstMs(seed), Cadence.periodMs(seed)) : 1;
    }

    /** The load of the plug's first reading, or {@link Trace#SILENT}. */
    int first(long seed, int rated, long homeId) {
        long noise = Dice.roll(seed, elapsed);
        int load = ordinary(seed, rated, elapsed, noise);
        int lot = (int) (noise >>> 48);
        return switch (profile) {
            case MOVING, HUGE_HOMES, OUTAGE, SHUFFLED, TEXT_KEYS -> load;
            case REALISTIC, MESSY -> load | skips(seed, lot);
            case CHURN -> load | away(seed, homeId);
            case WILD -> load | skips(seed, lot) | away(seed, homeId);
            default -> rarer(seed, rated, homeId, load, lot);
        };
    }

    /** The load of a reading after the first, which is number 0. */
    int later(long seed, int rated, int number) {
        return ordinary(seed, rated, elapsed, Dice.roll(seed + number, elapsed));
    }

    private int rarer(long seed, int rated, long homeId, int load, int lot) {
        boolean special = ((int) seed >>> 16) < demand.specialShare();
        return switch (profile) {
            case DRIFT -> special ? demand.specialMilliwatts() + load / 2 : Math.min(load, 1_000_000);
            case HOT_RANGE -> special ? demand.specialMilliwatts() + lot % HOT_RANGE_MILLIWATTS : load;
            case ONE_VALUE -> special ? demand.specialMilliwatts() : load;
            case SURGE -> special ? SILENT : load;
            case LOCKSTEP -> demand.specialMilliwatts() + lot % 10_000;
            case FLIP -> (special ? demand.specialMilliwatts() : 3_000) + lot % 1_000;
            case CROWD -> special ? demand.specialMilliwatts() + lot % 8 : load;
            case SWITCH -> {
                // Half of the homes go up as the others come down, so the median stays among the plugs that do neither.
                boolean high = ((Long.bitCount(homeId) + Math.floorDiv(elapsed, SWITCH_EVERY_SECONDS)) & 1) == 0;
                yield load / 8 + lot % 1_000 + (!special ? 500_000 : high ? 1_500_000 : 0);
            }
            case UNEVEN ->
                firstMs(seed) >= 1_000 || (Cadence.onChange(seed) && !moved(seed, rated, load)) ? SILENT : load;
            default -> throw new IllegalStateException(profile + " is not rare");
        };
    }

    private boolean moved(long seed, int rated, int load) {
        int before = ordinary(seed, rated, elapsed - 1, Dice.roll(seed, elapsed - 1));
        return Math.abs(load - before) > before / 10;
    }

    /** Three plugs in four skip up to a tenth of their seconds. Returns SILENT or 0. */
    private static int skips(long seed, int lot) {
        return (lot - ((int) (seed >>> 32) & 3) * (Demand.ALL / 30)) >> 31;
    }

    /** Returns SILENT or 0. */
    private int away(long seed, long homeId) {
        int plug = spellLot(Long.reverse(seed), elapsed, 4) - Demand.ALL / 4;
        return (plug | (spellLot(homeId, elapsed, 6) - Demand.ALL / 10)) >> 31;
    }

    /** Free of branches, which no processor could predict here. */
    private int ordinary(long seed, int rated, long elapsed, long noise) {
        int habit = (int) seed & 0xFFFF;
        int on = ((habit - ALWAYS_ON) | (spellLot(seed, elapsed, 5) - demand.onShare())) >> 31;
        long factor = Demand.ALL + ((noise & 0xFF) + ((noise >>> 8) & 0xFF) - 255) * NOISE_GAIN;
        return (int) ((rated * factor * demand.scale()) >>> 32) & on;
    }

    /** A number below 2^16 that holds for a spell of 2^shortest to 2^(shortest + 7) seconds, as the seed picks. */
    private static int spellLot(long seed, long elapsed, int shortest) {
        long spell = (elapsed + (seed >>> 48)) >> (shortest + ((int) (seed >>> 40) & 7));
        return (int) (Dice.roll(~seed, spell) >>> 48);
    }
}
