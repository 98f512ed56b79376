package io.surety.text;

import java.util.BitSet;

/**
 * What a stream finds in a message.
 *
 * @param needTime the rows whose time is still to be set
 */
public record MessageRows(Chunk chunk, BitSet needTime) {}
