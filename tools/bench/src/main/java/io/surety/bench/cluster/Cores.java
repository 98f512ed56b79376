package io.surety.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Shares out the cores that this process may use. Linux only. */
final class Cores {
    private static final String FIELD = "Cpus_allowed_list:";

    private static final int PIN_ATTEMPTS = 3;

    private Cores() {}

    /** For each node, what to put before its command. */
    static List<List<String>> pinningCommands(int nodes, int coresEach) throws IOException {
        List<List<String>> commands = new ArrayList<>();
        for (int node = 0; node < nodes; node++) {
            commands.add(pinningCommand(node * coresEach, coresEach));
        }
        return commands;
    }

    /** What to put before a command to confine it to some of the cores, which are numbered from 0. */
    static List<String> pinningCommand(int first, int count) throws IOException {
        return List.of("taskset", "-c", list(first, count));
    }

    /** Confines all the threads of a running process to the first so many cores. */
    static void pin(long pid, int count) throws IOException, InterruptedException {
        ProcessBuilder taskset = new ProcessBuilder("taskset", "-apc", list(0, count), Long.toString(pid))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        // It fails if a thread ends under it.
        for (int attempt = 1; taskset.start().waitFor() != 0; attempt++) {
            if (attempt == PIN_ATTEMPTS) {
                throw new IOException("cannot move process " + pid + " to other cores");
            }
        }
    }

    private static String list(int first, int count) throws IOException {
        List<String> allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(FIELD))
                .flatMap(line ->
                        Arrays.stream(line.substring(FIELD.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .mapToObj(Integer::toString))
                .toList();
        if (count < 1 || first + count > allowed.size()) {
            throw new IllegalArgumentException(
                    "cannot give a node " + count + " cores after the first " + first + ", out of " + allowed.size());
        }
        return String.join(",", allowed.subList(first, first + count));
    }
}
