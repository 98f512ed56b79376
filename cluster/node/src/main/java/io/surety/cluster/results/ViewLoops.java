package io.surety.cluster.results;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Keeps views apart, since one that loads a million rows holds its loop for most of a second at a time. */
final class ViewLoops {
    private ViewLoops() {}

    /**
     * Views without rows share the first loop, and the others are spread over the rest.
     *
     * @param taken the loop of each present view
     */
    static <L> L choose(List<L> loops, List<?> taken, boolean readsRows) {
        return loops.stream()
                .filter(loop -> readsRows && !loop.equals(loops.getFirst()))
                .min(Comparator.comparingInt(loop -> Collections.frequency(taken, loop)))
                .orElse(loops.getFirst());
    }
}
