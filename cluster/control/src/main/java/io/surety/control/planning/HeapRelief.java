package io.surety.control.planning;

import io.surety.control.catalog.Part;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Moves parts off nodes whose heaps are filling. One full node refuses new keys for all that it holds, and stops tasks. */
final class HeapRelief {
    /** Well past what a move for balance may fill, so that the two never undo each other. */
    private static final double CROWDED = 0.65;

    /** A move must leave its target this much emptier than its source was. */
    private static final double LEAST_GAIN = 0.1;

    private record Choice(Part part, String to) {}

    private HeapRelief() {}

    /** Starts at most one move from each node, and takes those parts out of {@code movable}. */
    static void shed(Layout layout, List<Part> movable, long mayStart) {
        List<String> crowded = layout.usable().stream()
                .filter(node -> layout.fullness(node) > CROWDED)
                .sorted(Comparator.comparingDouble(layout::fullness).reversed())
                .limit(Math.max(0, mayStart))
                .toList();
        for (String from : crowded) {
            bestMove(layout, movable, from).ifPresent(choice -> {
                movable.remove(choice.part);
                String cause = String.format(
                        Locale.ROOT,
                        "keys, open readings and values take %.0f%% of the heap that %s has for them",
                        100 * layout.fullness(from),
                        from);
                layout.startMove(choice.part, from, choice.to, cause);
            });
        }
    }

    private static Optional<Choice> bestMove(Layout layout, List<Part> movable, String from) {
        return movable.stream()
                .filter(part -> part.placement().replicas().contains(from) && layout.shareOf(part, from) > 0)
                .flatMap(part -> layout.replacementFor(part, from).map(to -> new Choice(part, to)).stream())
                .filter(choice -> helps(layout, choice.part, from, choice.to))
                .max(Comparator.comparingDouble(choice -> layout.shareOf(choice.part, from)));
    }

    private static boolean helps(Layout layout, Part part, String from, String to) {
        return !layout.receiving(to)
                && !layout.loads().diskIsLow(to)
                && layout.fullness(to) + layout.shareOf(part, to) < layout.fullness(from) - LEAST_GAIN
                && layout.spreadGained(part, from, to) >= 0;
    }
}
