package io.surety.bench.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Runs the system's own programs. */
final class Tools {
    private Tools() {}

    /** Returns what it printed, and throws if it failed. */
    static String run(List<String> command, String input) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output.strip());
        }
        return output;
    }

    static boolean works(String... command) throws InterruptedException {
        try {
            var _ = run(List.of(command), "");
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
