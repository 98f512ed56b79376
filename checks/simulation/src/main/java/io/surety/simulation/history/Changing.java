package io.surety.simulation.history;

import java.util.stream.Stream;

/**
 * A setting that changes once.
 *
 * @param from the slide that the reply named
 * @param askedMs the least that the stream's clock can have shown when the change was asked for
 * @param answeredMs the most, when it was answered
 */
public record Changing<T>(T before, T after, long from, long askedMs, long answeredMs) {
    public static <T> Changing<T> never(T value) {
        return new Changing<>(value, value, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    public T at(long slide) {
        return slide < from ? before : after;
    }

    /** For what changes during the call, and for every slide: the values that it can have had between two times. */
    public Stream<T> between(long earliestMs, long latestMs) {
        return latestMs < askedMs
                ? Stream.of(before)
                : earliestMs > answeredMs ? Stream.of(after) : Stream.of(before, after);
    }
}
