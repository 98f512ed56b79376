package io.surety.simulation.clients;

import io.surety.reference.Reading;
import io.surety.simulation.setup.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One home with so many readings that its partition keeps dense seconds. Its plugs come in a new order every second, and some
 * parcels straggle, or are sent again before or after their close.
 */
final class Crowd {
    private static final long HOME = -2;
    /** Over one stripe of key ids. */
    private static final int MOST_PLUGS = 5_000;

    private static final int PARCELS_A_SECOND = 12;

    private record Parcel(long dueMs, List<Reading> readings) {}

    private final Dice dice;
    private final int readingsASecond;
    private final List<Integer> plugs;
    /** A partition takes another path once many keys have a second reading in a second. */
    private final double repeatingShare;

    private final List<Parcel> planned = new ArrayList<>();
    private long lastSecond = Long.MIN_VALUE;

    Crowd(Dice dice, int readingsASecond) {
        this.dice = dice;
        this.readingsASecond = readingsASecond;
        boolean any = readingsASecond > 0;
        int count = any ? dice.pick(List.of(readingsASecond + readingsASecond / 2, MOST_PLUGS)) : 0;
        plugs = IntStream.range(0, count).boxed().toList();
        repeatingShare = any ? dice.pick(List.of(0.0, 0.003, 0.1)) : 0;
    }

    List<Reading> next(long clockMs) {
        long second = Math.floorDiv(clockMs, 1000);
        if (readingsASecond > 0 && second > lastSecond) {
            lastSecond = second;
            List<Integer> order = dice.shuffled(plugs);
            int size = readingsASecond / PARCELS_A_SECOND;
            for (int parcel = 0; parcel < PARCELS_A_SECOND; parcel++) {
                plan(second, order.subList(parcel * size, (parcel + 1) * size));
            }
        }
        List<Reading> due = planned.stream()
                .filter(parcel -> parcel.dueMs <= clockMs)
                .flatMap(parcel -> parcel.readings.stream())
                .toList();
        planned.removeIf(parcel -> parcel.dueMs <= clockMs);
        return due;
    }

    private void plan(long second, List<Integer> reporting) {
        List<Reading> readings = new ArrayList<>();
        for (int plug : reporting) {
            // The ledger task can tell three readings of a plug apart.
            readings.add(Reading.of(HOME, plug, second * 1000 + dice.between(0, 899), load()));
            if (dice.chance(repeatingShare)) {
                readings.add(Reading.of(HOME, plug, second * 1000 + dice.between(900, 999), load()));
            }
        }
        long dueMs = second * 1000 + dice.between(0, dice.chance(0.15) ? 4_000 : 700);
        planned.add(new Parcel(dueMs, readings));
        if (dice.chance(0.15)) {
            planned.add(new Parcel(
                    dueMs + dice.roughlyBetween(100, 8_000),
                    readings.stream().map(this::perhapsChanged).toList()));
        }
    }

    private Reading perhapsChanged(Reading reading) {
        return dice.chance(0.9) ? reading : new Reading(reading.key(), reading.timeMs(), 0, reading.value() + 1);
    }

    private long load() {
        return dice.chance(0.4) ? 0 : dice.between(-1_000, 100_000);
    }
}
