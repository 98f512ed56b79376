package io.surety.platform.host;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * When a force fails, Linux keeps the unwritten pages readable and calls them clean, so a restarted node would count on
 * bytes that its disk lacks. Once they are evicted, it reads what the disk has, and its checksums find the gap.
 */
final class PageCache {
    private static final boolean LINUX = System.getProperty("os.name").equals("Linux");
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private PageCache() {}

    /** Evicts every file: the last process may have been killed inside a failing force of any of them. */
    static void evictAll(List<Path> trees) {
        trees.stream()
                .flatMap(top -> walk(top).stream())
                .filter(Files::isRegularFile)
                .forEach(file -> Io.run("evict", file, () -> evict(file)));
    }

    /** Drops a file's clean pages. Dirty ones stay, and the next force writes them or fails. */
    static void evict(Path file) throws IOException {
        if (!LINUX) {
            return;
        }
        int error;
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            error = (int) Libc.ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
            var _ = (int) Libc.CLOSE.invokeExact(descriptor);
        } catch (Throwable e) {
            throw new IOException("cannot call posix_fadvise", e);
        }
        if (error != 0) {
            throw new IOException("posix_fadvise gave error " + error);
        }
    }

    private static List<Path> walk(Path top) {
        return Io.get("list", top, () -> {
            try (Stream<Path> tree = Files.walk(top)) {
                return tree.toList();
            }
        });
    }
}
