package io.surety.operators.counts;

import java.math.BigInteger;

/**
 * What one value range holds in the window that ends at a slide.
 *
 * @param failures readings in the window whose measure could not be computed
 */
public record WindowTotal(long slide, long count, BigInteger sum, long failures) {}
