package io.surety.control.history;

import io.surety.api.Refusals;
import io.surety.mesh.Codec;
import java.util.Comparator;

/** What is counted: a task's results, or a stream's refused readings or failed requests. It outlives a deletion. */
public record Subject(String name, String unit) implements Comparable<Subject> {
    private static final String RESULTS = "results";
    private static final Comparator<Subject> ORDER =
            Comparator.comparing(Subject::name).thenComparing(Subject::unit);

    static final Codec<Subject> CODEC = new Codec<>(
            (out, subject) -> out.putString(subject.name).putString(subject.unit),
            in -> new Subject(in.getString(), in.getString()));

    public static Subject ofTask(String name) {
        return new Subject(name, RESULTS);
    }

    public static Subject ofStream(String name, Refusals.Unit unit) {
        return new Subject(name, unit.wireName());
    }

    boolean isTask() {
        return unit.equals(RESULTS);
    }

    @Override
    public int compareTo(Subject other) {
        return ORDER.compare(this, other);
    }
}
