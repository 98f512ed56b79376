package io.surety.platform.host;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the kernel to bring parts of one file into the page cache. Even asking can wait for the disk, so another thread does it. */
final class ReadAhead {
    private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_WILLNEED = 3;

    /** Linux may ignore what passes this in one call. */
    private static final long MOST_BYTES_A_CALL = 128 << 10;

    private final Path file;
    private final Executor threads;

    /** Further hints are dropped, so that a hung disk cannot pile up threads. */
    private final Semaphore turns = new Semaphore(2);

    ReadAhead(Path file, Executor threads) {
        this.file = file;
        this.threads = threads;
    }

    void start(long position, int length) {
        if (turns.tryAcquire()) {
            threads.execute(() -> advise(position, position + length));
        }
    }

    private void advise(long from, long to) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
            try {
                for (long at = from; descriptor >= 0 && at < to; at += MOST_BYTES_A_CALL) {
                    var _ = (int) Libc.ADVISE.invokeExact(
                            descriptor, at, Math.min(MOST_BYTES_A_CALL, to - at), POSIX_FADV_WILLNEED);
                }
            } finally {
                var _ = (int) Libc.CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable e) {
            LOG.debug("cannot read ahead in {}", file, e);
        } finally {
            turns.release();
        }
    }
}
