package io.surety.consensus.model;

import java.util.List;
import java.util.function.Predicate;

/** What a starting node's status says while it waits to hear from others. */
public final class AwaitedWord {
    private AwaitedWord() {}

    public static String from(List<String> nodes, Predicate<String> isRunning) {
        List<String> silent = nodes.stream().filter(isRunning.negate()).toList();
        String advice = silent.isEmpty()
                ? ""
                : "; nothing comes from " + String.join(", ", silent)
                        + ", and `surety remove NODE` declares a node lost for good";
        return "word from " + (nodes.isEmpty() ? "a current replica" : String.join(", ", nodes))
                + ", in case this node's disk is an old copy" + advice;
    }
}
