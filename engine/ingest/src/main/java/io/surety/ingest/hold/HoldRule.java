package io.surety.ingest.hold;

/** Says whether a second is short. docs/outages.md has the rule in words, and the reference module by brute force. */
public final class HoldRule {
    /** Fewer keys, readings or repeats than this can do anything by chance, or by hand. */
    static final int FLEET = 20;

    /** Of empty seconds that come at random, so many in a row follow a minute without any about once a year at worst. */
    private static final int SILENCE_SECONDS = 5;

    /** A stream with readings in this share of its seconds is waited for through every lull. */
    static final double BUSY = 0.6;

    /** A partition with so many readings a second can tell by itself that most of them are missing. */
    private static final int READINGS_TO_TELL = 10;

    /** Until keys repeat, so many first seconds may be one burst of a fleet that reports seldom. */
    private static final int SECONDS_OF_A_BURST = 15;

    /** So many homes that never skip do not all stop in one second by chance. */
    static final int HOMES_PAST_CHANCE = 5;

    /** A few slow keys would take many minutes to repeat as often as a fleet. */
    private static final int REPEATS_OF_A_SLOW_FLEET = 6;

    private HoldRule() {}

    /** In a long hold even a small fleet's count is to be trusted, since what it lacks is plainly a backlog. */
    public static boolean isShort(Roll roll, Debts.Second second, double below, boolean inLongHold) {
        return lacks(roll, second, below, inLongHold)
                && lacks(roll.without(match(roll, below), second), second, below, inLongHold);
    }

    /**
     * Whether a partition holds a second however much the others have, as it must when it alone was out of reach.
     *
     * @param all with the rolls of the partitions that may have its keys' successors
     */
    public static boolean isShortAlone(Roll own, Roll all, Debts.Second second, double below) {
        // One that has lent all its share of max_rate can borrow what the others have left.
        Roll roll = all.hasRoom() ? own.withRoom() : own;
        return lacksAlone(roll, second, below) && lacksAlone(roll.without(match(all, below), second), second, below);
    }

    /** How many keys a short second waits for. None if the fall in its count is the reason, and the few that owe it are not. */
    public static long keysAwaited(Roll own, double below) {
        return hasFallen(own.withRoom(), below) && !lacksKeys(own, below)
                ? 0
                : own.keys().owing() + own.keys().loss().keys();
    }

    /** Whether new keys at other partitions could make up for what one lacks. */
    public static boolean mayBeReplaced(Roll own) {
        return own.keys().replacements().anyStopped();
    }

    private static Replacements.Match match(Roll roll, double below) {
        return roll.keys()
                .replacements()
                .match((1 - below) * (double) roll.fleet().present());
    }

    private static boolean lacks(Roll roll, Debts.Second second, double below, boolean inLongHold) {
        RecentCounts before = roll.before();
        boolean countsTell = countsTell(roll);
        return roll.hasRoom()
                && (lacksKeys(roll, below)
                        || (countsTell && before.isFarUnder(roll.readings(), below, inLongHold ? 1 : FLEET))
                        || (countsTell && isSilent(roll, second, below)));
    }

    private static boolean lacksAlone(Roll own, Debts.Second second, double below) {
        return hasFallen(own, below)
                || (own.fleet().keys() >= FLEET
                        && own.before().mean() >= READINGS_TO_TELL
                        && lacks(own, second, Math.min(below, 0.5), false));
    }

    /** Whether a partition shows any sign of lacking readings. If not, it has nothing to wait for. */
    public static boolean mayLack(Roll own, Debts.Second second, double below) {
        // Whether there is room in max_rate is for the others to say, since it can borrow theirs.
        return own.keys().owing() + own.keys().loss().keys() > 0
                || hasFallen(own.withRoom(), below)
                || own.before().isUnderMeasure(own.readings())
                || isSilent(own, second, below);
    }

    /** Whether more keys owe a second than owed an ordinary one, or the keys keep no rhythm that would tell. */
    public static boolean mayLackLatecomers(Roll own, long usuallyOwing) {
        return own.fleet().keepsRhythm()
                ? (double) (own.keys().owing() - usuallyOwing) > 3 * Math.sqrt((double) usuallyOwing)
                : own.fleet().keys() > 0;
    }

    /** Whether a second has about all that is usual, and so need not wait for the backlog of others. */
    public static boolean looksWhole(Roll own, double below) {
        return own.readings() >= below * own.before().mean();
    }

    private static boolean countsTell(Roll roll) {
        RecentCounts before = roll.before();
        return before.seconds() >= (roll.fleet().repeats() >= FLEET ? RecentCounts.FEWEST_SECONDS : SECONDS_OF_A_BURST)
                && Math.round(before.mean() * before.seconds()) >= FLEET;
    }

    private static boolean hasFallen(Roll own, double below) {
        // A few seconds may be one burst of many, unless most keys have never had a longer gap.
        boolean known = countsTell(own) || 2 * own.fleet().kept() > own.fleet().keys();
        return own.hasRoom() && known && own.before().isSuddenFall(own.readings(), below);
    }

    private static boolean lacksKeys(Roll roll, double below) {
        Roll.Keys keys = roll.keys();
        Roll.Fleet fleet = roll.fleet();
        if (fleet.repeats() < (roll.before().seconds() < FLEET ? FLEET : REPEATS_OF_A_SLOW_FLEET)) {
            return false;
        }
        // Among keys that report on change, a few keep a rhythm by luck. Unless the count bears them out, it takes
        // more.
        if (!fleet.keepsRhythm() && !roll.before().isUnusuallyLow(roll.readings())) {
            long owing = keys.proven() - (fleet.provenLeft() > 1 ? keys.provenOfOneHome() : 0);
            double share = shareReported(roll, owing);
            double chance = 3 * Math.sqrt((1 - share) / (double) Math.max(1, keys.reported() + owing));
            return share + (keys.steadyHomes() < HOMES_PAST_CHANCE ? chance : 0) < below;
        }
        if (keys.reported() == 0) {
            return keys.owing() > 0;
        }
        // A key that skips will now and then skip many, and where keys come and go so do whole homes.
        boolean byChance = (keys.owing() == 1 && !keys.firm()) || fleet.left() > 1;
        long owing = keys.owing() - (byChance ? keys.mostOfOneHome() : 0);
        return shareReported(roll, owing) < below;
    }

    /** Lost keys count by their share of the fleet, since nothing says in which seconds they would have reported. */
    private static double shareReported(Roll roll, long owing) {
        return shareOf(roll.keys().reported(), owing)
                * shareOf(roll.fleet().present(), roll.keys().loss().pastChance());
    }

    private static double shareOf(long here, long missing) {
        return missing == 0 ? 1 : (double) here / (double) (here + missing);
    }

    private static boolean isSilent(Roll roll, Debts.Second second, double below) {
        RecentCounts before = roll.before();
        int longest = before.longestLull();
        // A silence mostly begins within a second. One that has outlasted every lull in closed seconds was given up.
        if (roll.readings() >= below * (double) before.leastFilled() || before.presentLull() > longest) {
            return false;
        }
        // The keys of a sparse fleet that keeps its rhythms tell its lulls from a silence better.
        if (longest > 0 && roll.fleet().keepsRhythm()) {
            return false;
        }
        long after = roll.readings() > 0 ? second.slide() : second.slide() - 1 - before.presentLull();
        if (roll.nextFilled() == Long.MAX_VALUE) {
            return second.horizon() - after > (before.shareFilled() >= BUSY ? 0 : longest);
        }
        // In a stream that never varies, a few empty seconds may be the rest of a backlog that is coming newest first.
        boolean justEnded = before.least() == before.most() && second.horizon() <= second.slide() + SILENCE_SECONDS;
        return roll.nextFilled() - 1 - after >= (justEnded ? 2 : SILENCE_SECONDS * (longest + 1L));
    }
}
