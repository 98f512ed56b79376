package io.surety.bench.times;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The steps from a second's readings to its result, in order. */
public enum Phase {
    /** At the senders, for readings that were on time. */
    READINGS_SAVED(""),
    SECOND_CLOSED("CLOSED blocks-"),
    COUNTS_IN("COLLECTED "),
    THRESHOLD_KNOWN("GLOBALS_RECEIVED "),
    ROWS_COMPUTED("ROWS_MADE "),
    RESULT_DECIDED("DECIDED results-"),
    /** At the subscribers. */
    DELIVERED("");

    private final String milestone;

    Phase(String milestone) {
        this.milestone = milestone;
    }

    static Optional<Phase> endedBy(String message) {
        return Arrays.stream(values())
                .filter(phase -> phase.isAtNodes() && message.startsWith(phase.milestone))
                .findFirst();
    }

    boolean isAtNodes() {
        return !milestone.isEmpty();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
