package io.surety.simulation.clients;

import io.surety.reference.Reading;
import io.surety.simulation.setup.Dice;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Meters that keep a rhythm, so that a gap shows. Now and then some or all fall silent, and later send their backlog. */
final class Meters {
    private static final long FIRST_HOME = -1_000_000;

    /** By then their rhythms are proven. Each step takes a twenty-fifth of them, which is too few to be held for. */
    private static final int SPREADS_AFTER_SECONDS = 18;

    private static final int STEPS = 5;

    /** What one meter in three does, where the others report every second. */
    private enum Quirk {
        NONE,
        SKIPS,
        SLOW,
        CHURNS
    }

    private final Dice dice;
    private final Quirk quirk;
    private final BitSet away = new BitSet();
    private final int count;
    private final boolean mostReport;
    private final boolean spreads;
    private List<Reading> backlog = new ArrayList<>();
    private long lastSecond = Long.MIN_VALUE;
    private long silentThrough = Long.MIN_VALUE;
    private int silentMeters;
    private int seconds;

    Meters(Dice dice, int count, boolean mostReport) {
        this.mostReport = mostReport;
        this.dice = dice;
        this.count = count;
        quirk = count == 0 ? Quirk.NONE : dice.pick(List.of(Quirk.values()));
        spreads = count > 0 && dice.chance(0.25);
    }

    List<Reading> next(long clockMs) {
        List<Reading> readings = new ArrayList<>();
        long second = Math.floorDiv(clockMs, 1000);
        if (count > 0 && second > lastSecond) {
            lastSecond = second;
            int step = ++seconds - SPREADS_AFTER_SECONDS;
            if (spreads && step <= STEPS) {
                silentThrough = second + 5;
                silentMeters = Math.max(0, step) * (count / 25);
            } else if (seconds > Clients.WARM_UP_SECONDS
                    && second > silentThrough
                    && backlog.isEmpty()
                    && dice.chance(0.2)) {
                silentThrough = second + dice.between(0, mostReport ? 20 : 8);
                silentMeters =
                        mostReport ? dice.between(count / 8, count / 2) : dice.chance(0.6) ? count : count * 3 / 4;
            }
            for (int meter = 0; meter < count; meter++) {
                if (meter % 3 == 0 && !reports(meter, second)) {
                    continue;
                }
                (second <= silentThrough && meter < silentMeters ? backlog : readings)
                        .add(Reading.of(FIRST_HOME + meter / 2, meter % 2, second * 1000, dice.between(-1_000, 1_000)));
            }
        }
        if (second > silentThrough && !backlog.isEmpty()) {
            backlog = dice.chance(0.3) ? dice.shuffled(backlog) : backlog;
            List<Reading> sent = backlog.subList(0, Math.min(backlog.size(), 2 * count));
            readings.addAll(sent);
            sent.clear();
        }
        return readings;
    }

    private boolean reports(int meter, long second) {
        if (quirk == Quirk.CHURNS && dice.chance(0.02)) {
            away.flip(meter);
        }
        return switch (quirk) {
            case NONE, CHURNS -> !away.get(meter);
            case SKIPS -> dice.chance(0.85);
            case SLOW -> (second + meter) % 4 == 0;
        };
    }
}
