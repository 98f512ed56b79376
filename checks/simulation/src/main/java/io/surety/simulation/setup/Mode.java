package io.surety.simulation.setup;

import java.util.Arrays;

/** What kind of scenario a seed stands for. */
public enum Mode {
    /** Any faults, of which one at a time destroys data. */
    ANY_FAULTS(""),
    /** Faults in pairs, on a cluster that is to survive them. */
    PAIRS("--pairs "),
    /** Any faults, while some homes fall silent under {@code keys: silent}. */
    SILENT("--silent ");

    private final String option;

    Mode(String option) {
        this.option = option;
    }

    /** The one that a command line's first word names. */
    public static Mode of(String word) {
        return Arrays.stream(values())
                .filter(mode -> mode.option.equals(word + " "))
                .findFirst()
                .orElse(ANY_FAULTS);
    }

    public String command(long seed) {
        return "simulation/run " + option + seed;
    }
}
