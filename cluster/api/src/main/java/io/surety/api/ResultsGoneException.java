package io.surety.api;

/** The results asked for are no longer retained. */
public final class ResultsGoneException extends GoneException {
    public ResultsGoneException(long oldest) {
        super("results before " + oldest, oldest);
    }

    /** For a range that begins before the task's first result. */
    public ResultsGoneException(long first, long oldest) {
        super("the task's results begin at " + first + ", and those before " + oldest, oldest);
    }
}
