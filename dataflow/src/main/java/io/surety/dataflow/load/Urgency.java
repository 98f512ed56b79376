package io.surety.dataflow.load;

/** How soon some work is needed, the soonest first. */
public enum Urgency {
    /** The next result waits for it. */
    AWAITED,
    /** Another replica does the same, and is asked first. */
    STANDBY,
    /** It works through history, to join the live work of its priority. */
    LOADING,
    /** No live result needs it, so it has the lowest priority whatever its task's. */
    SPARE,
    /** Spare work that also keeps to the node's {@link BackgroundPace}. */
    BACKGROUND
}
