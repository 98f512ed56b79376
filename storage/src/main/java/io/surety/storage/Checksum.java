package io.surety.storage;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.zip.CRC32C;

/** CRC32C, mixed with where the bytes belong, so that intact bytes in the wrong place do not pass. */
final class Checksum {
    static final int BYTES = Integer.BYTES;

    private Checksum() {}

    static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }

    static int of(byte[] bytes, int offset, int length, long slide, int part) {
        return of(bytes, offset, length) ^ (int) HashCommon.murmurHash3(HashCommon.murmurHash3(slide) + part);
    }
}
