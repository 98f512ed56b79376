package io.surety.operators;

/** What is left of one turn on the loop. Work is counted in readings and not timed, so a simulation repeats it. */
public final class Slice {
    private long left;

    public Slice(long readings) {
        left = readings;
    }

    public void spend(long readings) {
        left -= readings;
    }

    public long left() {
        return left;
    }

    public boolean isOver() {
        return left <= 0;
    }
}
