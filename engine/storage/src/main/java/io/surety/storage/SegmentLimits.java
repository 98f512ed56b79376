package io.surety.storage;

/**
 * When a slide log starts a new file. Logs are trimmed a file at a time.
 *
 * @param maxBytes a file ends with the record that takes it to this size
 * @param maxSlides or to this many slides, so that small logs are trimmed too
 * @param minBytes unless it is smaller than this, so that a clock that moves in jumps does not make a file for each
 */
public record SegmentLimits(int maxBytes, long maxSlides, int minBytes) {
    public static final SegmentLimits DEFAULT = new SegmentLimits(32 << 20, 4096, 4096);

    public SegmentLimits {
        if (minBytes < 0 || maxBytes <= minBytes || maxBytes > 1 << 29 || maxSlides < 1) {
            throw new IllegalArgumentException("segment limits are out of range");
        }
    }

    boolean reached(int bytes, long after, long through) {
        return bytes >= maxBytes || (bytes >= minBytes && Long.compareUnsigned(through - after, maxSlides) >= 0);
    }
}
