package io.surety.text;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Inflates readings. The JDK's reader would take a damaged later member for the end, and lose its rows in silence. */
public final class Gzip {
    static final String NOT_INFLATED = "this looks like gzip, so inflate it first";

    private Gzip() {}

    /** Whether gzip begins with these two bytes, as no text does. */
    public static boolean beginsWith(int first, int second) {
        return ((first & 0xFF) | (second & 0xFF) << 8) == GZIPInputStream.GZIP_MAGIC;
    }

    /** Every member in turn. Reading fails at any byte that is not part of a whole member. */
    public static InputStream inflate(InputStream gzipped) throws IOException {
        return GzipCompressorInputStream.builder()
                .setInputStream(gzipped)
                .setDecompressConcatenated(true)
                .get();
    }
}
