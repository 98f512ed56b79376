package io.surety.storage;

/** A slide log does not hold a slide that was asked for: it never had it, dropped it, or just found it damaged. */
public final class MissingSlidesException extends RuntimeException {
    public MissingSlidesException(String message) {
        super(message, null, true, false);
    }
}
