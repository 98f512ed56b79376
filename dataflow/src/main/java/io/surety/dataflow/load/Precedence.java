package io.surety.dataflow.load;

/**
 * Where some work stands in a worker's order: by priority, then by urgency, then by deadline.
 *
 * @param slackMs its deadline, counted from when the work arises
 */
public record Precedence(int priority, Urgency urgency, long slackMs) {
    public static final Precedence SPARE = new Precedence(Integer.MIN_VALUE, Urgency.SPARE, 0);

    public Precedence with(Urgency other) {
        return other.compareTo(Urgency.SPARE) >= 0 ? SPARE : new Precedence(priority, other, slackMs);
    }

    boolean isLive() {
        return urgency.compareTo(Urgency.LOADING) < 0;
    }
}
