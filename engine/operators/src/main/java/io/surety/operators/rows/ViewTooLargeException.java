package io.surety.operators.rows;

/** A {@link RowView} was refused the heap that its next step needs. It must be discarded. */
public final class ViewTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ViewTooLargeException() {
        super("the view has no room to grow");
    }
}
