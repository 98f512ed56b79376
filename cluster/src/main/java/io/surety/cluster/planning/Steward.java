package io.surety.cluster.planning;

import io.surety.cluster.catalog.Draft;
import io.surety.cluster.catalog.Part;

/** Turns surveys into changes of placement. What it remembers only damps them, so a new controller may start afresh. */
public final class Steward {
    private final Balancer balancer = new Balancer();

    public void plan(Draft draft, Loads loads, long nowMs) {
        balancer.observe(Part.allOf(draft.map()), loads, nowMs);
        Layout layout = new Layout(draft, loads, balancer::weight);
        Moves.advance(layout);
        balancer.balance(layout, nowMs);
        layout.save();
    }
}
