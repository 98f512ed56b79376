package io.surety.ingest;

/**
 * The slides that a partition keeps open for their backlog.
 *
 * @param readings those of the first, so far
 * @param needed how many the first must have. With that many, it only waits for the rest of its backlog.
 * @param untilMs when the first closes whatever it has
 */
public record Hold(long first, long last, long readings, long usual, long needed, long untilMs) {}
