package io.surety.simulation.history;

import java.util.List;

/** A deletion that was answered, and whatever nodes did for the deleted stream or task when asked after that. */
public record Deletion(String what, List<String> usedAfterwards) {}
