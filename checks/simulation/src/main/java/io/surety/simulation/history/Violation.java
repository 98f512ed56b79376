package io.surety.simulation.history;

import org.jspecify.annotations.Nullable;

/** Why a seed fails. */
public final class Violation extends RuntimeException {
    private final String check;

    public Violation(String check, String detail) {
        this(check, detail, null);
    }

    public Violation(String check, String detail, @Nullable Throwable cause) {
        super(check + ": " + detail, cause);
        this.check = check;
    }

    public String check() {
        return check;
    }
}
