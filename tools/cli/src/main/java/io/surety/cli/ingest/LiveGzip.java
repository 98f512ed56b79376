package io.surety.cli.ingest;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/**
 * Inflates a pipe without holding text back while its writer pauses. One inflater for all members would wait until it has all
 * that is asked for, and for the next member's header, while its rows go late.
 */
final class LiveGzip extends InputStream {
    /** How much longer gzip makes short lines, if each is a member. */
    private static final int MOST_GROWTH = 8;

    private final BufferedInputStream raw;
    private InputStream member = InputStream.nullInputStream();

    LiveGzip(BufferedInputStream raw) {
        this.raw = raw;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int count;
        do {
            count = member.read(into, offset, Math.min(length, 1 + raw.available() / MOST_GROWTH));
        } while (count < 0 && openNextMember());
        return count;
    }

    private boolean openNextMember() throws IOException {
        raw.mark(1);
        if (raw.read() < 0) {
            return false;
        }
        raw.reset();
        if (!Source.isGzipped(raw)) {
            throw new IOException("its gzip is followed by bytes that are not gzip");
        }
        member = new GzipCompressorInputStream(CloseShieldInputStream.wrap(raw));
        return true;
    }

    @Override
    public void close() throws IOException {
        try (raw) {
            member.close();
        }
    }
}
