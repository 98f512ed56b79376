package io.surety.simulation.history;

import java.util.List;

/** A setting that changes once, at a slide in [earliest, latest]. They differ if the reply that named it was lost, or a partition adopted it late. */
public record Changing<T>(T before, T after, long earliest, long latest) {
    public static <T> Changing<T> never(T value) {
        return new Changing<>(value, value, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public List<T> possibleAt(long slide) {
        return slide < earliest ? List.of(before) : slide >= latest ? List.of(after) : List.of(before, after);
    }
}
