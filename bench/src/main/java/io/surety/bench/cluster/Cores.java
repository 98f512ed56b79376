package io.surety.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Shares out the cores that this process may use. Linux only. */
final class Cores {
    private static final String FIELD = "Cpus_allowed_list:";

    private Cores() {}

    /** For each node, what to put before its command. */
    static List<List<String>> pinningCommands(int nodes, int coresEach) throws IOException {
        List<String> allowed = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(FIELD))
                .flatMap(line ->
                        Arrays.stream(line.substring(FIELD.length()).strip().split(",", -1)))
                .map(range -> range.split("-", -1))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .mapToObj(Integer::toString))
                .toList();
        if (coresEach < 1 || (long) nodes * coresEach > allowed.size()) {
            throw new IllegalArgumentException(
                    "cannot give " + nodes + " nodes " + coresEach + " cores each out of " + allowed.size());
        }
        return IntStream.range(0, nodes)
                .mapToObj(node -> List.of(
                        "taskset", "-c", String.join(",", allowed.subList(node * coresEach, (node + 1) * coresEach))))
                .toList();
    }
}
