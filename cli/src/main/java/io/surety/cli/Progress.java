package io.surety.cli;

import java.util.function.Consumer;

/** Tells the user what a polling command sees, but only when that has changed. */
final class Progress {
    private final Consumer<String> out;
    private String shown = "";

    Progress(Consumer<String> out) {
        this.out = out;
    }

    void show(String line) {
        if (!line.equals(shown)) {
            shown = line;
            out.accept(line);
        }
    }
}
