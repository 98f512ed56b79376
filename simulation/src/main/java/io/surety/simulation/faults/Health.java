package io.surety.simulation.faults;

import io.surety.simulation.clients.Calls;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks every node for its status. */
public final class Health {
    private Health() {}

    /** After a delay, gives the reasons why nodes do not serve or lack copies. */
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
                            status -> answer.accept(status.serving() ? status.missingReplicas() : status.reasons()),
                            _ -> answer.accept(List.of("no answer")));
                } else {
                    answer.accept(List.of("down"));
                }
            }
        });
    }
}
