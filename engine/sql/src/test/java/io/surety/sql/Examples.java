package io.surety.sql;

import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.TaskDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The manifests under examples/. */
final class Examples {
    static final Path DIRECTORY = Path.of("../../examples");
    static final Manifest NOTHING = new Manifest(List.of(), List.of());
    static final Manifest VOLTLINE = ManifestCompiler.compile(text("voltline.yaml"), NOTHING);

    private Examples() {}

    static String text(String file) {
        try {
            return Files.readString(DIRECTORY.resolve(file));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    static TaskDefinition task(String file, String name) {
        return ManifestCompiler.compile(text(file), new Manifest(VOLTLINE.streams(), List.of())).tasks().stream()
                .filter(task -> task.name().equals(name))
                .findFirst()
                .orElseThrow();
    }
}
