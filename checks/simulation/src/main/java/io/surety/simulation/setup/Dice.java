package io.surety.simulation.setup;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices. */
public record Dice(RandomGenerator random) {
    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    /** Each order of magnitude is as likely as any other. */
    public int roughlyBetween(int low, int high) {
        return (int) StrictMath.exp(random.nextDouble(StrictMath.log(low), StrictMath.log(high)));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public <T> List<T> shuffled(List<T> items) {
        List<T> copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
