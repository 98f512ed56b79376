package io.surety.server.text;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Inflates readings. The JDK's reader would take a damaged later member for the end, and lose its rows in silence. */
public final class Gzip {
    private Gzip() {}

    /** Every member in turn. Reading fails at any byte that is not part of a whole member. */
    public static InputStream inflate(InputStream gzipped) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(gzipped)
                .setDecompressConcatenated(true)
                .get();
    }
}
