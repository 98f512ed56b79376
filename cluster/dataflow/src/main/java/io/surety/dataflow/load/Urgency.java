package io.surety.dataflow.load;

/** Orders the steps of tasks that have the same priority, the most urgent first. */
public enum Urgency {
    /** Anything but a slice of keyed operators: a request, a reply, or counts. */
    PROMPT,
    /** The next result waits for it. */
    AWAITED,
    /** Another replica makes the same rows, and is asked first. */
    STANDBY,
    /** It has made every slide that has closed, and gets ready for the next. */
    AHEAD,
    /** It works through history, and readers will ask this replica first. */
    LOADING_FIRST,
    /** It works through history that no result is waiting for. */
    LOADING
}
