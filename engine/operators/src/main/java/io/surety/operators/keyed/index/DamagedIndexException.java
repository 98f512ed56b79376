package io.surety.operators.keyed.index;

/** Part of an index is not what was written. It has been dropped, and the blocks answer in its place. */
public final class DamagedIndexException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DamagedIndexException(String path) {
        super(path + " is damaged or incomplete");
    }
}
