package io.surety.platform;

import java.util.zip.CRC32C;

/** The checksum of what goes to a disk or over the network. */
public final class Crc32c {
    private Crc32c() {}

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
