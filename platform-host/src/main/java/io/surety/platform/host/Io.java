package io.surety.platform.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Makes a file operation's failure unchecked, and has it say what was being done to which file. One that
 * could not open its file for want of a descriptor is tried again. */
final class Io {
    /** The server sees within a count or two that files are short, and closes clients' connections to make room. */
    private static final int ATTEMPTS = 750;

    private static final Duration RETRY = Duration.ofMillis(20);

    interface Call<T extends @Nullable Object> {
        T call() throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private Io() {}

    static <T extends @Nullable Object> T get(String verb, Path path, Call<T> call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.call();
            } catch (IOException e) {
                if (attempt == ATTEMPTS || !String.valueOf(e.getMessage()).contains("Too many open files")) {
                    throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
                }
                LockSupport.parkNanos(RETRY.toNanos());
            }
        }
    }

    static void run(String verb, Path path, Action action) {
        get(verb, path, () -> {
            action.run();
            return true;
        });
    }
}
