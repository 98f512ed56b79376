package io.surety.simulation.setup;

/** What kind of scenario a seed stands for. */
public enum Mode {
    /** Any faults, of which one at a time destroys data. */
    ANY_FAULTS(""),
    /** Faults in pairs, on a cluster that is to survive them. */
    PAIRS("--pairs ");

    private final String option;

    Mode(String option) {
        this.option = option;
    }

    public String command(long seed) {
        return "simulation/run " + option + seed;
    }
}
