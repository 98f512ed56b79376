package io.surety.simulation.clients;

import io.surety.reference.Reading;
import io.surety.simulation.setup.Dice;
import io.surety.simulation.setup.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Makes up readings: mostly timely and new, but also repeated, conflicting, late, early and in backlogs. */
final class Fleet {
    /** A plug has at most three readings in a second, which the ledger task can tell apart. */
    private static final List<Integer> OFFSETS_MS = List.of(0, 0, 400, 999);

    private final Dice dice;
    private final Setup setup;
    private final int plugsPerHome;
    private final double hotHomeShare;
    private final int spread;
    private final List<Reading> made = new ArrayList<>();
    private long firstHome;
    private long level;
    private long lastSecond = Long.MIN_VALUE;

    Fleet(Dice dice, Setup setup) {
        this.dice = dice;
        this.setup = setup;
        this.plugsPerHome = dice.between(1, 4);
        this.hotHomeShare = dice.pick(List.of(0.0, 0.0, 0.8));
        // With no spread to speak of, ties make early answers exact.
        this.spread = dice.pick(List.of(0, 2, 1_000, 100_000_000));
    }

    /** The readings of a part of a second. */
    List<Reading> next(long clockMs, double seconds) {
        long second = Math.floorDiv(clockMs, 1000);
        if (dice.chance(0.03) || second > lastSecond + 100) {
            firstHome += dice.between(0, setup.plugs());
            level = dice.chance(0.5) ? level : dice.between(-1_000, 1_000) * (long) dice.roughlyBetween(1, 100_000);
        }
        lastSecond = second;
        List<Reading> readings = new ArrayList<>();
        for (int i = 0; i < Math.ceil(setup.plugs() * seconds); i++) {
            readings.add(fresh(second));
        }
        if (dice.chance(0.02)) {
            IntStream.range(0, 4 * setup.plugs()).forEach(_ -> readings.add(fresh(second - dice.between(0, 6))));
        }
        while (dice.chance(0.5) && !made.isEmpty()) {
            readings.add(odd(second));
        }
        made.addAll(readings);
        return readings;
    }

    private Reading odd(long second) {
        Reading earlier = made.get(made.size() - dice.roughlyBetween(1, made.size() + 1));
        return switch (dice.between(0, 4)) {
            case 0, 1 -> earlier;
            case 2 -> new Reading(earlier.key(), earlier.timeMs(), 0, earlier.value() + 1);
            case 3 -> fresh(second - dice.roughlyBetween(1, 15));
            default -> fresh(second + dice.between(1, (int) (setup.schema().aheadMs() / 1000) + 2));
        };
    }

    private Reading fresh(long second) {
        boolean hot = dice.chance(hotHomeShare);
        long home = hot ? -1 : firstHome + dice.between(0, setup.plugs() / plugsPerHome);
        long plug = dice.between(1, hot ? setup.plugs() : plugsPerHome);
        long value = level + dice.between(-spread, spread) + (dice.chance(0.05) ? dice.between(-9, 9) : 0);
        return Reading.of(home, plug, second * 1000 + dice.pick(OFFSETS_MS), value);
    }
}
