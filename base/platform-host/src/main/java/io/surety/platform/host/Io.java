package io.surety.platform.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Makes a file operation's failure unchecked, and has it say what was being done to which file. One that
 * could not open its file for want of a descriptor is tried again. */
final class Io {
    /** The server sees within a count or two that files are short, and closes clients' connections to make room. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration RETRY = Duration.ofMillis(20);
    private static final int ENFILE = 23;
    private static final int EMFILE = 24;

    /** Exceptions carry no error number, only its translation. Looking that up opens files, so it is done beforehand. */
    private static final List<String> NO_DESCRIPTOR = List.of(Libc.describe(ENFILE), Libc.describe(EMFILE));

    interface Call<T extends @Nullable Object> {
        T call() throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private Io() {}

    static <T extends @Nullable Object> T get(String verb, Path path, Call<T> call) {
        long beganNs = System.nanoTime();
        while (true) {
            try {
                return call.call();
            } catch (IOException e) {
                if (!isWorthRetrying(e, beganNs)) {
                    throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
                }
            } catch (UncheckedIOException e) {
                // A walk through directories wraps its failures.
                if (!isWorthRetrying(e, beganNs)) {
                    throw e;
                }
            }
            LockSupport.parkNanos(RETRY.toNanos());
        }
    }

    private static boolean isWorthRetrying(Exception failure, long beganNs) {
        return System.nanoTime() - beganNs < PATIENCE.toNanos()
                && NO_DESCRIPTOR.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
    }

    static void run(String verb, Path path, Action action) {
        get(verb, path, () -> {
            action.run();
            return true;
        });
    }
}
