package io.surety.platform;

import java.util.List;
import java.util.zip.CRC32C;

/** The checksum of what goes to a disk or over the network. */
public final class Crc32c {
    private Crc32c() {}

    /** Of the pieces one after another. */
    public static int ofAll(List<byte[]> pieces) {
        CRC32C crc = new CRC32C();
        pieces.forEach(crc::update);
        return (int) crc.getValue();
    }

    public static int of(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
