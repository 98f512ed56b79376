package io.surety.storage.block;

import org.jspecify.annotations.Nullable;

/**
 * A slide's readings, as {@link BlockFormat} takes them. Arrays may be longer than they need be.
 *
 * @param keyBits the first rows are one reading for each set bit, in order of key id
 * @param listedKeys the key ids of the other rows: a key's further readings, or all if there are few
 * @param columns the stored columns, by row
 * @param milliseconds into the slide, or null if all are 0
 */
record SlideRows(int size, long[] keyBits, int[] listedKeys, long[][] columns, long @Nullable [] milliseconds) {}
