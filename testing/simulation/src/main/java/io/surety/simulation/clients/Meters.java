package io.surety.simulation.clients;

import io.surety.reference.Reading;
import io.surety.simulation.setup.Dice;
import java.util.ArrayList;
import java.util.List;

/** Meters that report every second, so that a gap shows. Now and then some or all fall silent, and later send their backlog. */
final class Meters {
    private static final long FIRST_HOME = -1_000_000;

    private final Dice dice;
    private final int count;
    private List<Reading> backlog = new ArrayList<>();
    private long lastSecond = Long.MIN_VALUE;
    private long silentThrough = Long.MIN_VALUE;
    private int silentMeters;
    private int seconds;

    Meters(Dice dice, int count) {
        this.dice = dice;
        this.count = count;
    }

    List<Reading> next(long clockMs) {
        List<Reading> readings = new ArrayList<>();
        long second = Math.floorDiv(clockMs, 1000);
        if (count > 0 && second > lastSecond) {
            lastSecond = second;
            if (++seconds > Clients.WARM_UP_SECONDS
                    && second > silentThrough
                    && backlog.isEmpty()
                    && dice.chance(0.2)) {
                silentThrough = second + dice.between(0, 8);
                silentMeters = dice.chance(0.6) ? count : count * 3 / 4;
            }
            for (int meter = 0; meter < count; meter++) {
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
}
