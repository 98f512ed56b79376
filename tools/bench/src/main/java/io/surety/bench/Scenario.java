package io.surety.bench;

import java.util.Locale;

/** What a benchmark does. All but REPLAY and RAMP fill the hour's window before they are timed. */
public enum Scenario {
    /** Live, at one reading a plug a second. */
    STEADY(300, 0),
    /** Under a manual clock, as fast as the cluster goes, until the last result. */
    FLAT_OUT(1800, 0),
    /** Live, while one node after another is paused, or killed and restarted. */
    FAULTS(0, 24),
    /** Live, while each pair of nodes in turn is paused, killed, or emptied. That is 63 faults on seven nodes. */
    PAIRS(0, 63),
    /** Live, through every kind of event in turn. With no fill, the whole load's arrival is timed too. */
    EVENTS(0, 24),
    /** Live with a lateness of 60 s, through outages of the fleet and their backlogs. */
    BURST(240, 0),
    /** Live under {@code keys: silent}, while a tenth of the homes are silent for the timed seconds, and then drain. */
    SILENCE(600, 0),
    /** Live over MQTT. Every home drops its connection and makes a new one, all at once, as timing starts. */
    RECONNECT(60, 0),
    /** As STEADY, comparing the range owners' CPU time after each move of the hot range. */
    SKEW(120, 0),
    /** The control for SKEW, whose value-range boundaries stay where they began. */
    SKEW_FIXED(120, 0),
    /** As FLAT_OUT, but timed from an empty stream until the day's window has been expiring for an hour. */
    REPLAY(90_000, 0),
    /** Live from an empty stream: the load rises past capacity and stays there for a while, and then nodes are added. */
    RAMP(30, 0),
    /** Live, while as many nodes again join, and then one is drained, stopped and removed. */
    RESIZE(60, 0),
    /** As FLAT_OUT, but for each task of the examples alone, at several sizes, and unchecked. */
    EXAMPLES(300, 0);

    private final int defaultSeconds;
    private final int defaultFaults;

    Scenario(int defaultSeconds, int defaultFaults) {
        this.defaultSeconds = defaultSeconds;
        this.defaultFaults = defaultFaults;
    }

    public int defaultSeconds() {
        return defaultSeconds;
    }

    public int defaultFaults() {
        return defaultFaults;
    }

    boolean measuresSkew() {
        return this == SKEW || this == SKEW_FIXED;
    }

    boolean live() {
        return this != FLAT_OUT && this != REPLAY && this != EXAMPLES;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
