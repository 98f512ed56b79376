package io.surety.control.planning;

import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;

/** Turns surveys into changes of placement, and then into relief from overload. What it remembers only damps them, so a new controller may start afresh. */
public final class Steward {
    /** During a split the same readings are worked on twice, so the loads say little about what will last, unless the split does. */
    private static final long BRIEF_SPLIT_MS = 120_000;

    /** Which nodes share a part is not settled until nothing has moved, and no node has joined, for this long. */
    private static final long SETTLED_MS = 60_000;

    private final Balancer balancer = new Balancer();
    private final Relief relief = new Relief();
    private long reshapedAtMs;
    private int nodes;
    private long splitSinceMs = Long.MAX_VALUE;

    public void plan(Draft draft, Loads loads, Shortfall shortfall, long nowMs) {
        balancer.observe(draft.map(), loads, nowMs);
        Layout layout = new Layout(draft, loads, balancer::weight);
        Moves.advance(layout);
        boolean splitting = draft.map().streams().stream().anyMatch(StreamEntry::splitting);
        splitSinceMs = splitting ? Math.min(splitSinceMs, nowMs) : Long.MAX_VALUE;
        if (!splitting || nowMs - splitSinceMs > BRIEF_SPLIT_MS) {
            balancer.balance(layout, !draft.unreachable().stream().allMatch(loads.absent()::contains), nowMs);
        }
        if (nodes != draft.map().nodes().size()
                || layout.parts().stream().anyMatch(part -> part.kind() != Part.Kind.CONTROL && !layout.atRest(part))) {
            nodes = draft.map().nodes().size();
            reshapedAtMs = nowMs;
        } else if (nowMs - reshapedAtMs >= SETTLED_MS) {
            Moves.separateControl(layout);
        }
        layout.save();
        relief.plan(draft, loads, shortfall, nowMs);
    }
}
