package io.surety.simulation.faults;

import io.surety.api.ClusterStatus;
import io.surety.simulation.clients.Calls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks every node for its status. */
public final class Health {
    private Health() {}

    /** After a delay, gives the reasons why nodes do not serve, lack copies or are still splitting. */
    public static void poll(Calls calls, Machines machines, long delayMs, Consumer<List<String>> onProblems) {
        calls.after(delayMs, () -> {
            List<Integer> nodes = machines.nodes();
            List<List<String>> answers = new ArrayList<>();
            for (int node : nodes) {
                Consumer<List<String>> answer = problems -> {
                    answers.add(problems.stream()
                            .map(problem -> calls.cluster().id(node) + ": " + problem)
                            .toList());
                    if (answers.size() == nodes.size()) {
                        onProblems.accept(answers.stream().flatMap(List::stream).toList());
                    }
                };
                if (machines.get(node).isUp()) {
                    calls.once(
                            calls.cluster().gateway(node).status(),
                            status -> answer.accept(problemsOf(status)),
                            _ -> answer.accept(List.of("no answer")));
                } else {
                    answer.accept(List.of("down"));
                }
            }
        });
    }

    private static List<String> problemsOf(ClusterStatus status) {
        Stream<String> splits = status.streams().stream()
                .flatMap(stream -> stream.partitions().stream())
                .filter(partition -> partition.state().equals("preparing"))
                .map(partition -> "partition " + partition.partition() + " has not taken over");
        return status.serving()
                ? Stream.concat(status.missingReplicas().stream(), splits).toList()
                : status.reasons();
    }
}
