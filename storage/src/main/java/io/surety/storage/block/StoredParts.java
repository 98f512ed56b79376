package io.surety.storage.block;

import io.surety.protocol.bytes.ByteReader;
import io.surety.storage.SlideLog;
import io.surety.storage.column.Parts;

/** A block that stays in its log. The last read is kept, since the next part often follows it. */
final class StoredParts implements Parts {
    /** The log reads and checks whole chunks of this size anyway. */
    private static final int CHUNK_BYTES = 4096;

    private final SlideLog log;
    private final long slide;
    private byte[] bytes = {};
    private int start;

    StoredParts(SlideLog log, long slide) {
        this.log = log;
        this.slide = slide;
    }

    @Override
    public ByteReader from(int offset, int length) {
        long end = (long) offset + length;
        if (offset < start || end > start + bytes.length) {
            int first = offset - offset % CHUNK_BYTES;
            long wanted = Math.ceilDiv(end, CHUNK_BYTES) * CHUNK_BYTES - first;
            bytes = log.getPart(slide, first, (int) Math.min(wanted, Integer.MAX_VALUE));
            start = first;
        }
        return new ByteReader(bytes, offset - start, bytes.length - (offset - start));
    }
}
