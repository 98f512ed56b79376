package io.surety.stages.tree;

import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.storage.Span;

/**
 * A task's globals for some slides.
 *
 * @param provisional whether the task may yet take its fallback there. Work may start on such globals, but nothing that
 *     is made from them may be kept or shown until {@link DecisionRelay#confirm} says that they stand.
 */
public record Offer(Span span, boolean provisional) {

    /** Asked of any control node. */
    public static final Method<Wanted, Offer> ASK = new Method<>("root.globals", Network.Lane.URGENT) {};

    /** At least one slide of (after, through]; if {@code eager}, a provisional one will do. */
    public record Wanted(long taskId, long after, long through, boolean eager) {}

    public static Offer standing(Span span) {
        return new Offer(span, false);
    }
}
