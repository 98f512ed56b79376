package io.surety.platform.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Makes a file operation's failure unchecked, and has it say what was being done to which file. */
final class Io {
    interface Call<T extends @Nullable Object> {
        T call() throws IOException;
    }

    interface Action {
        void run() throws IOException;
    }

    private Io() {}

    static <T extends @Nullable Object> T get(String verb, Path path, Call<T> call) {
        try {
            return call.call();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot " + verb + " " + path + ": " + e, e);
        }
    }

    static void run(String verb, Path path, Action action) {
        get(verb, path, () -> {
            action.run();
            return true;
        });
    }
}
