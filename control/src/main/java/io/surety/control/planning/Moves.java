package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.mesh.Identity;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Carries moves through, and starts those that must happen. A move has three steps, a survey or more apart: the new node
 * joins and fills, it takes the old one's place, and the old one deletes its copy. The last two each need three good
 * copies or more without the old one.
 */
final class Moves {
    private Moves() {}

    static void advance(Layout layout) {
        layout.parts().forEach(part -> dropRemoved(layout, part));
        for (Part part : layout.parts()) {
            Placement.Move move = part.placement().move();
            if (move != null) {
                step(layout, part, move);
            }
        }
        // Lost copies get the free nodes first.
        forResting(layout, Moves::rebuild);
        forResting(layout, Moves::shrink);
        forResting(layout, Moves::vacate);
        forResting(layout, Moves::spreadOverZones);
    }

    /** The lightest go first, since they are soonest done. */
    private static void forResting(Layout layout, BiConsumer<Layout, Part> step) {
        layout.parts().stream()
                .filter(layout::atRest)
                .sorted(Comparator.comparingDouble(layout::weight))
                .forEach(part -> step.accept(layout, part));
    }

    /** A group that has lost two for good keeps its members, since one copy alone must not pass for a majority. */
    private static void dropRemoved(Layout layout, Part part) {
        List<String> hosts = part.placement().hosts();
        List<String> left = hosts.stream().filter(node -> !layout.removed(node)).toList();
        if (left.size() < hosts.size() && left.size() >= 2) {
            layout.place(part, part.placement().moveTo(left));
        }
    }

    private static void step(Layout layout, Part part, Placement.Move move) {
        Placement placement = part.placement();
        Loads loads = layout.loads();
        Optional<String> lost = placement.destination().stream()
                .filter(loads.absent()::contains)
                .findFirst();
        // A group of five can have lost two, and replaces them in turn.
        List<String> present = placement.destination().stream()
                .filter(node -> !loads.absent().contains(node))
                .toList();
        if (!move.retiring() && (loads.absent().contains(move.to()) || layout.draining(move.to()))) {
            layout.place(
                    part,
                    placement.retire(move.to(), move.from()),
                    "gave up moving " + part.title() + " to " + move.to(),
                    layout.draining(move.to()) ? "it is draining" : "it is unreachable");
        } else if (lost.isPresent()
                && loads.answered(move.extra())
                && !loads.absent().contains(move.from())) {
            // The copy that was to go, or the one that is filling, is needed in place of the lost one.
            layout.startMove(part, lost.get(), move.extra(), "lost " + lost.get());
        } else if (present.size() < Identity.REPLICAS || !loads.ready(part, present)) {
            return;
        } else if (!move.retiring()) {
            layout.place(part, placement.retire(move.from(), move.to()));
        } else if (loads.settled(part, present)) {
            layout.place(
                    part,
                    placement.moveTo(placement.replicas()),
                    "deleted the copy of " + part.title() + " on " + move.from(),
                    String.join(", ", present) + " each have a whole one");
        }
    }

    private static void rebuild(Layout layout, Part part) {
        List<String> replicas = part.placement().replicas();
        int size = part.sizeIn(layout.map());
        if (replicas.size() >= size || !replicas.stream().allMatch(layout.loads()::answered)) {
            replace(layout, part, layout.loads().absent()::contains, node -> "lost " + node);
            return;
        }
        // A missing copy matters more than the rate limit, and a third one more than a drain.
        layout.replacementFor(part, "")
                .or(() -> layout.loads().nodes().keySet().stream()
                        .filter(node -> layout.draining(node)
                                && !replicas.contains(node)
                                && replicas.size() < Identity.REPLICAS)
                        .findFirst())
                .ifPresent(to -> {
                    Placement larger = part.placement().moveTo(Layout.after(part, "", to));
                    layout.place(
                            part,
                            larger,
                            "added a replica of " + part.title() + " on " + to,
                            "it had fewer than " + size);
                    if (larger.replicas().size() < size) {
                        rebuild(layout, part.with(larger));
                    }
                });
    }

    /** The node that goes is one that is away or draining, or else the last of those whose zone has most. */
    private static void shrink(Layout layout, Part part) {
        List<String> replicas = part.placement().replicas();
        if (part.kind() != Part.Kind.CONTROL || replicas.size() <= part.sizeIn(layout.map())) {
            return;
        }
        Function<String, List<String>> without =
                from -> replicas.stream().filter(node -> !node.equals(from)).toList();
        String from = Collections.min(
                replicas.reversed(),
                Comparator.comparing(layout.loads()::answered)
                        .thenComparing(node -> !layout.draining(node))
                        .thenComparingInt(node -> layout.zonePairs(without.apply(node))));
        List<String> rest = without.apply(from);
        List<String> present = rest.stream()
                .filter(node -> !layout.loads().absent().contains(node))
                .toList();
        if (present.size() >= Identity.REPLICAS && layout.loads().ready(part, present)) {
            layout.place(
                    part,
                    part.placement().retire(from, rest.getLast()),
                    "began to take " + part.title() + " off " + from,
                    "it has more replicas than the cluster needs");
        }
    }

    private static void vacate(Layout layout, Part part) {
        replace(
                layout,
                part,
                node -> layout.draining(node)
                        || (part.kind() != Part.Kind.CONTROL && layout.map().keptForControl(node)),
                node -> node + (layout.draining(node) ? " is draining" : " is a control node"));
    }

    private static void spreadOverZones(Layout layout, Part part) {
        List<String> replicas = part.placement().replicas();
        int pairs = layout.zonePairs(replicas);
        if (pairs > 0 && (replicas.size() > Identity.REPLICAS || layout.hasZoneBeyond(replicas))) {
            improve(layout, part, after -> layout.zonePairs(after) < pairs, "too many of its replicas shared a zone");
        }
    }

    /** The control group has little history, so it is the one to give way. */
    static void separateControl(Layout layout) {
        Part control = layout.parts().getFirst();
        List<String> replicas = control.placement().replicas();
        int pairs = layout.peerPairs(replicas);
        if (pairs > 0
                && layout.atRest(control)
                && layout.usable().size() >= Part.NODES_TO_KEEP_CONTROL_APART
                && layout.loads().ready(control, replicas)) {
            improve(
                    layout,
                    control,
                    after -> layout.peerPairs(after) < pairs && layout.zonePairs(after) <= layout.zonePairs(replicas),
                    "two of its nodes shared a part");
        }
    }

    private static void improve(Layout layout, Part part, Predicate<List<String>> better, String cause) {
        replace(
                layout,
                part,
                from -> layout.replacementFor(part, from)
                        .filter(to -> better.test(Layout.after(part, from, to)))
                        .isPresent(),
                _ -> cause);
    }

    /** Only while the other replicas, which must supply the history, are there, but for a minority that is lost. */
    private static void replace(Layout layout, Part part, Predicate<String> mustGo, UnaryOperator<String> cause) {
        List<String> replicas = part.placement().replicas();
        Loads loads = layout.loads();
        // The first is likely to lead, so it is the last to go.
        replicas.reversed().stream()
                .filter(mustGo)
                .filter(from -> {
                    List<String> others = replicas.stream()
                            .filter(node ->
                                    !node.equals(from) && !loads.absent().contains(node))
                            .toList();
                    return 2 * others.size() > replicas.size()
                            && others.stream().allMatch(loads::answered);
                })
                .max(Comparator.comparingDouble(from -> part.kind() == Part.Kind.CONTROL ? 0 : layout.load(from)))
                .ifPresent(from -> layout.replacementFor(part, from).ifPresent(to -> {
                    if (layout.receiving(to)) {
                        layout.reserve(part, from, to);
                    } else {
                        layout.startMove(part, from, to, cause.apply(from));
                    }
                }));
    }
}
