package io.surety.api;

/** The node was started in a way that cannot work, and has changed nothing. The message tells its operator what to do. */
public final class WrongStartException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public WrongStartException(String message) {
        super(message);
    }
}
