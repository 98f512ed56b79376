package io.surety.cluster.load;

/** Orders the slices of tasks that have the same priority. */
public enum Urgency {
    /** The next result waits for it. */
    AWAITED,
    /** Another replica makes the same rows, and is asked first. */
    STANDBY,
    /** It works through history that no result is waiting for. */
    LOADING
}
