package io.surety.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What Jazzer calls. Its arguments are a target's name, and the directory of its corpus. */
public final class JazzerEntry {
    private static @Nullable Target target;

    private JazzerEntry() {}

    public static void fuzzerInitialize(String[] args) throws IOException {
        target = Targets.valueOf(args[0]).create();
        List<byte[]> samples = target.samples();
        for (int number = 0; number < samples.size(); number++) {
            Files.write(Path.of(args[1], "sample-" + number), samples.get(number));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) {
        Objects.requireNonNull(target).take(input);
    }
}
