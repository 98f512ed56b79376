package io.surety.simulation.clients;

import java.util.ArrayList;
import java.util.List;

/** Times changes to the catalog for when links have just been cut, while the nodes on both sides still serve. */
final class Moments {
    private final Calls calls;
    private final List<Runnable> waiting = new ArrayList<>();

    Moments(Calls calls) {
        this.calls = calls;
    }

    /** Runs a step soon after the next cut, or at some time within the limit if none comes first. */
    void atNextCut(int withinMs, Runnable step) {
        waiting.add(step);
        calls.after(calls.dice().between(withinMs / 2, withinMs), () -> {
            if (waiting.remove(step)) {
                step.run();
            }
        });
    }

    void linksWereCut() {
        waiting.forEach(step -> calls.after(calls.dice().between(0, 800), step));
        waiting.clear();
    }
}
