package io.surety.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/**
 * Splits a stream into lines without decoding them. A result's line can be 50 MB, and those that a spare connection
 * brings are dropped.
 */
final class LineReader {
    private static final int LEAST_BYTES = 1 << 16;

    private final InputStream in;
    private byte[] bytes = new byte[LEAST_BYTES];
    private int start;
    /** The index of the line's break. */
    private int end = -1;

    private int filled;

    LineReader(InputStream in) {
        this.in = in;
    }

    /** Moves to the next line. False at the end of the stream, which throws if it comes within a line. */
    boolean next() throws IOException {
        boolean roomToSpare = end > start && end - start < bytes.length / 16;
        start = end + 1;
        if (roomToSpare) {
            keepRest(Math.max(LEAST_BYTES, bytes.length / 2));
        }
        for (int length = 0; ; ) {
            byte[] read = bytes;
            int at = start + length;
            while (at < filled && read[at] != '\n') {
                at++;
            }
            if (at < filled) {
                end = at;
                return true;
            }
            length = at - start;
            if (filled == bytes.length) {
                keepRest(bytes.length);
            }
            int count = in.read(bytes, filled, bytes.length - filled);
            if (count < 0 && length > 0) {
                throw new EOFException("the reply ends within a line");
            } else if (count < 0) {
                return false;
            }
            filled += count;
        }
    }

    boolean isEmpty() {
        return end == start;
    }

    /** The line, or so many of its first bytes. */
    String text(int mostBytes) {
        return new String(bytes, start, Math.min(mostBytes, end - start), StandardCharsets.UTF_8);
    }

    /** Moves what is unread to the front, with at least as much room after it. */
    private void keepRest(int wantedBytes) {
        int rest = filled - start;
        int capacity = Math.max(wantedBytes, Math.clamp(2L * rest, 0, Integer.MAX_VALUE - 8));
        byte[] target = capacity == bytes.length ? bytes : new byte[capacity];
        System.arraycopy(bytes, start, target, 0, rest);
        bytes = target;
        filled = rest;
        start = 0;
    }
}
