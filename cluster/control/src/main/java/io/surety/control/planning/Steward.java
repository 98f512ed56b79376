package io.surety.control.planning;

import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;

/** Turns surveys into changes of placement, and then into relief from overload. What it remembers only damps them, so a new controller may start afresh. */
public final class Steward {
    private final Balancer balancer = new Balancer();
    private final Relief relief = new Relief();

    public void plan(Draft draft, Loads loads, Shortfall shortfall, long nowMs) {
        balancer.observe(Part.allOf(draft.map()), loads, nowMs);
        Layout layout = new Layout(draft, loads, balancer::weight, balancer::heapBytes);
        Moves.advance(layout);
        Roles.assign(layout);
        // During a split the same readings are worked on twice, so the loads say little about what will last.
        if (draft.map().streams().stream().noneMatch(StreamEntry::splitting)) {
            balancer.balance(layout, !draft.unreachable().stream().allMatch(loads.absent()::contains), nowMs);
        }
        layout.save();
        relief.plan(draft, loads, shortfall, nowMs);
    }
}
