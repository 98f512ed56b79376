package io.surety.server.explain;

import io.surety.api.Redundancy;
import io.surety.control.catalog.GlobalWindow;
import io.surety.query.manifest.Durations;
import io.surety.query.manifest.Manifest;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.TaskDefinition;
import io.surety.sql.ManifestCompiler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One task as it would run, in lines of text for people. */
public record Explanation(
        List<String> graph, List<String> plan, List<String> shares, List<String> state, List<String> fallbacks) {
    /** Explains a task of {@code declared}, as if that were applied on top of {@code current}. */
    public static Explanation of(TaskDefinition task, Manifest declared, Manifest current, Redundancy copies) {
        Manifest all = withTerms(current.with(declared).withInner());
        StreamDefinition stream = all.streams().stream()
                .filter(candidate -> candidate.name().equals(task.stream()))
                .findFirst()
                .orElseThrow();
        return new Explanation(
                GraphLines.of(task, all, copies),
                ManifestCompiler.explain(task, stream.schema()),
                shares(task, declared, current),
                RowRates.stateOf(task, stream, all, copies),
                Fallbacks.of(task, stream));
    }

    /** Gives each derived stream the terms of its clock, as the catalog will. */
    private static Manifest withTerms(Manifest all) {
        List<StreamDefinition> derived = all.streams().stream()
                .flatMap(stream -> all.streams().stream()
                        .filter(clock -> stream.derivation() != null
                                && stream.derivation().clock().equals(clock.name()))
                        .map(stream::following))
                .toList();
        return all.with(new Manifest(derived, List.of()));
    }

    private static List<String> shares(TaskDefinition task, Manifest declared, Manifest current) {
        List<String> running =
                current.tasks().stream().map(TaskDefinition::name).toList();
        List<TaskDefinition> others = Stream.concat(
                        current.tasks().stream(),
                        declared.tasks().stream().filter(other -> !running.contains(other.name())))
                .filter(other ->
                        other.stream().equals(task.stream()) && !other.name().equals(task.name()))
                .toList();
        List<String> lines = new ArrayList<>();
        add(
                lines,
                "the stored readings",
                others,
                running,
                other -> task.plan().keyed() != null && other.plan().keyed() != null);
        Set<GlobalWindow> seen = new HashSet<>();
        for (var global : task.plan().globals()) {
            GlobalWindow window = GlobalWindow.of(global);
            if (!seen.add(window)) {
                continue;
            }
            Predicate<TaskDefinition> sameWindow =
                    other -> GlobalWindow.allOf(other.plan()).contains(window);
            Predicate<TaskDefinition> sameCounts = other -> GlobalWindow.allOf(other.plan()).stream()
                    .anyMatch(theirs -> theirs.measure().equals(window.measure()));
            String length = Durations.format(window.seconds() * 1000);
            add(lines, "the counts and " + length + " window of " + global.name(), others, running, sameWindow);
            add(lines, "the counts of " + global.name(), others, running, sameCounts.and(sameWindow.negate()));
        }
        return lines.isEmpty() ? List.of("nothing") : lines;
    }

    private static void add(
            List<String> lines,
            String what,
            List<TaskDefinition> others,
            List<String> running,
            Predicate<TaskDefinition> shares) {
        String names = others.stream()
                .filter(shares)
                .map(other -> other.name() + (running.contains(other.name()) ? " (running)" : ""))
                .collect(Collectors.joining(", "));
        if (!names.isEmpty()) {
            lines.add(what + ", with " + names);
        }
    }
}
