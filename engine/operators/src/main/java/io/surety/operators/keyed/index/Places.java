package io.surety.operators.keyed.index;

/** How a run gives a reading's slide and key as one number of 31 bits. */
record Places(long firstSlide, int idBits) {
    static final int BITS = Integer.SIZE - 1;

    static Places from(long slide, int idLimit) {
        return new Places(slide, Integer.SIZE - Integer.numberOfLeadingZeros(idLimit - 1));
    }

    boolean fit(long slide, int idLimit) {
        return idLimit <= 1L << idBits && slide - firstSlide < 1L << (BITS - idBits);
    }

    /** The first place of a slide, or the nearest to it. */
    long startOf(long slide) {
        return Math.clamp(slide - firstSlide, 0, 1L << (BITS - idBits)) << idBits;
    }

    int idMask() {
        return (1 << idBits) - 1;
    }
}
