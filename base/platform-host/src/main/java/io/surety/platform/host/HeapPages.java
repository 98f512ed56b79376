package io.surety.platform.host;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux back the heap's free space with memory before the collector copies into it. On a virtual machine a fresh megabyte
 * can take over a millisecond, and in a pause every thread waits for that. See journal/decisions/ten-million-plugs.md.
 */
final class HeapPages {
    private static final Path MAPS = Path.of("/proc/self/maps");
    private static final Pattern ANONYMOUS = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

    /** The C library's arenas are smaller, and stacks far smaller. */
    private static final long LEAST_BYTES = 65 << 20;

    /** The heap cannot be resized during a call. */
    private static final long BYTES_A_CALL = 2 << 20;

    /** Since Linux 5.14. It changes no byte. */
    private static final int MADV_POPULATE_WRITE = 23;

    record Range(long from, long to) {}

    private HeapPages() {}

    /** Does nothing where the system cannot. */
    static void populate() {
        try {
            heapIn(Files.readAllLines(MAPS, StandardCharsets.ISO_8859_1)).forEach(HeapPages::populate);
        } catch (IOException _) {
            // Only Linux has the file.
        }
    }

    static List<Range> heapIn(List<String> maps) {
        return maps.stream()
                .map(ANONYMOUS::matcher)
                .filter(Matcher::matches)
                .map(line ->
                        new Range(Long.parseUnsignedLong(line.group(1), 16), Long.parseUnsignedLong(line.group(2), 16)))
                .filter(range -> range.to - range.from >= LEAST_BYTES)
                .toList();
    }

    private static void populate(Range range) {
        try {
            for (long at = range.from; at < range.to; at += BYTES_A_CALL) {
                // It fails for what has been given back since.
                var _ = (int)
                        Libc.MEMORY_ADVISE.invokeExact(at, Math.min(BYTES_A_CALL, range.to - at), MADV_POPULATE_WRITE);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
    }
}
