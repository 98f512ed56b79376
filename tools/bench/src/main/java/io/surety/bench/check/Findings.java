package io.surety.bench.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The results that were found to be wrong. Thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES = 20;

    private final Set<String> wrong = new HashSet<>();
    private final List<String> examples = new ArrayList<>();

    synchronized void add(Task task, long windowEnd, String problem) {
        String result = task.name() + " at " + windowEnd;
        if (wrong.add(result) && examples.size() < MAX_EXAMPLES) {
            examples.add(result + ": " + problem);
        }
    }

    public synchronized int wrong() {
        return wrong.size();
    }

    /** The first problem of each of the first few. */
    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
