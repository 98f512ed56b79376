package io.surety.operators.keyed.threshold;

/** A move of the pivot to another value. The readings in (after, through] change sides. */
record Move(long from, long to) {
    long after() {
        return Math.min(from, to);
    }

    long through() {
        return Math.max(from, to);
    }

    /** 1 for up, -1 for down. */
    int direction() {
        return to > from ? 1 : -1;
    }
}
