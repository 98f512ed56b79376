package io.surety.operators.keyed.threshold;

/** A move of the pivot to another value. The readings in [low, high] change sides. */
record Move(long from, long to) {
    long low() {
        return Math.min(from, to) + 1;
    }

    long high() {
        return Math.max(from, to);
    }

    /** 1 for up, -1 for down. */
    int direction() {
        return to > from ? 1 : -1;
    }
}
