package io.surety.simulation;

import java.util.stream.LongStream;

/** The seeds of a random test. */
final class Seeds {
    private Seeds() {}

    /** Both the system property and its default are written FIRST-LAST. */
    static LongStream of(String property, String usual) {
        String[] range = System.getProperty(property, usual).split("-", -1);
        return LongStream.rangeClosed(Long.parseLong(range[0]), Long.parseLong(range[1]));
    }
}
