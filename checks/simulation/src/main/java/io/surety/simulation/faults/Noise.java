package io.surety.simulation.faults;

import io.surety.simulation.clients.Calls;
import io.surety.simulation.setup.Dice;

/** Makes the machines uneven and noisy: each has its own speed, and that changes from one spell to the next. */
final class Noise {
    private static final int HEAVY_TO_LIGHT = 30;

    private final Calls calls;
    private final Machines machines;
    private final Dice dice;

    Noise(Calls calls, Machines machines, Dice dice) {
        this.calls = calls;
        this.machines = machines;
        this.dice = dice;
    }

    /** It never ends, so the cluster must also recover on such machines. Returns whether this scenario has any. */
    boolean start() {
        if (!dice.chance(0.3)) {
            return false;
        }
        machines.nodes().forEach(node -> nextSpell(node, dice.roughlyBetween(100, 2_000)));
        return true;
    }

    private void nextSpell(int node, int usualUs) {
        long heavyUs = dice.chance(0.3) ? usualUs * (long) dice.between(2, 10) : usualUs;
        machines.setUsualCost(node, heavyUs, heavyUs / HEAVY_TO_LIGHT);
        calls.after(dice.roughlyBetween(300, 10_000), () -> nextSpell(node, usualUs));
    }
}
