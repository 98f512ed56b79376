package io.surety.storage;

import io.surety.platform.Crc32c;
import it.unimi.dsi.fastutil.HashCommon;

/** CRC32C, mixed with where the bytes belong, so that intact bytes in the wrong place do not pass. */
final class Checksum {
    static final int BYTES = Integer.BYTES;

    private Checksum() {}

    static int of(byte[] bytes, int offset, int length, long slide, int part) {
        return Crc32c.of(bytes, offset, length) ^ place(slide, part);
    }

    static int place(long slide, int part) {
        return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(slide) + part);
    }
}
