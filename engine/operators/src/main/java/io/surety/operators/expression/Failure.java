package io.surety.operators.expression;

/** Why a value could not be computed. */
public enum Failure {
    OVERFLOW("a number is too large for its type"),
    DIVISION_BY_ZERO("division by zero");

    private final String detail;

    Failure(String detail) {
        this.detail = detail;
    }

    public String detail() {
        return detail;
    }
}
