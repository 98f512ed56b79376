package io.surety.cli;

import java.time.LocalTime;
import java.time.ZoneId;
import java.util.function.Consumer;

/** Tells the user what a polling command sees, but only when that has changed. */
final class Progress {
    private final Consumer<String> out;
    private String shown = "";

    Progress(Consumer<String> out) {
        this.out = out;
    }

    /** For a long command's steps, which go to standard error and are never repeats. */
    static void logWithTime(String line) {
        System.err.printf("%tT %s%n", LocalTime.now(ZoneId.systemDefault()), line);
    }

    void show(String line) {
        if (!line.equals(shown)) {
            shown = line;
            out.accept(line);
        }
    }
}
