package io.surety.operators.keyed;

/** Operators were refused the heap that their next step needs. They must be discarded. */
public final class OutOfRoomException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OutOfRoomException() {
        super("the operators have no room to grow");
    }
}
