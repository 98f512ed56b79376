package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import io.surety.mesh.Identity;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Carries moves through, and starts those that must happen. A move has three steps, a survey or more apart: the new node
 * joins and fills, it takes the old one's place, and the old one deletes its copy. The last two each need three good
 * copies without the old one.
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
        forResting(layout, Moves::vacate);
        forResting(layout, Moves::spreadOverZones);
    }

    private static void forResting(Layout layout, BiConsumer<Layout, Part> step) {
        layout.parts().stream()
                .filter(part -> part.placement().move() == null)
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
        // A third copy matters more than a drain, which can take that copy on afterwards.
        boolean rebuilds = loads.absent().contains(move.from());
        if (placement.replicas().stream().anyMatch(loads.absent()::contains)
                && loads.absent().contains(move.extra())
                && loads.doesWithout(part, move.extra())) {
            // A copy retires only once all replicas are whole, which a lost one never will be.
            layout.place(
                    part,
                    placement.moveTo(placement.replicas()),
                    "gave up the copy of " + part.title() + " on " + move.extra(),
                    layout.whyAbsent(move.extra()));
        } else if (!move.retiring()
                && (loads.absent().contains(move.to()) || (layout.draining(move.to()) && !rebuilds))) {
            layout.place(
                    part,
                    placement.retire(move.to(), move.from()),
                    "gave up moving " + part.title() + " to " + move.to(),
                    layout.draining(move.to()) ? "it is draining" : layout.whyAbsent(move.to()));
        } else if (lost.isPresent() && loads.answered(move.extra())) {
            // The copy that was to go, or the one that is filling, is needed in place of the lost one.
            layout.startMove(part, lost.get(), move.extra(), "lost " + lost.get());
        } else if (!loads.ready(part, placement.destination())) {
            return;
        } else if (!move.retiring()) {
            layout.place(part, placement.retire(move.from(), move.to()));
        } else if (loads.settled(part)) {
            layout.place(
                    part,
                    placement.moveTo(placement.replicas()),
                    "deleted the copy of " + part.title() + " on " + move.from(),
                    String.join(", ", placement.replicas()) + " each have a whole one");
        }
    }

    private static void rebuild(Layout layout, Part part) {
        List<String> replicas = part.placement().replicas();
        if (replicas.size() < Identity.REPLICAS) {
            // A third copy matters more than the rate limit, or than a drain.
            layout.replacementFor(part, "")
                    .or(() -> layout.loads().nodes().keySet().stream()
                            .filter(node -> layout.draining(node) && !replicas.contains(node))
                            .findFirst())
                    .filter(_ -> replicas.stream().allMatch(layout.loads()::answered))
                    .ifPresent(to -> layout.place(
                            part,
                            part.placement()
                                    .moveTo(Stream.concat(replicas.stream(), Stream.of(to))
                                            .toList()),
                            "added a replica of " + part.title() + " on " + to,
                            "it had fewer than 3"));
        } else {
            replace(layout, part, layout.loads().absent()::contains, node -> "lost " + node);
        }
    }

    private static void vacate(Layout layout, Part part) {
        replace(layout, part, layout::draining, node -> node + " is draining");
    }

    private static void spreadOverZones(Layout layout, Part part) {
        List<String> replicas = part.placement().replicas();
        long zones = layout.zones(replicas);
        if (zones < replicas.size() && layout.hasZoneBeyond(replicas)) {
            replace(
                    layout,
                    part,
                    from -> layout.replacementFor(part, from)
                            .filter(to -> layout.zonesAfter(part, from, to) > zones)
                            .isPresent(),
                    _ -> "two of its replicas shared a zone");
        }
    }

    /** Only while the other replicas, which must supply the history, are there. */
    private static void replace(Layout layout, Part part, Predicate<String> mustGo, UnaryOperator<String> cause) {
        List<String> replicas = part.placement().replicas();
        replicas.stream()
                .filter(mustGo)
                .filter(from -> replicas.stream()
                        .allMatch(node -> node.equals(from) || layout.loads().answered(node)))
                .max(Comparator.comparingDouble(layout::load))
                .ifPresent(from -> layout.replacementFor(part, from)
                        .filter(to -> !layout.receiving(to))
                        .ifPresent(to -> layout.startMove(part, from, to, cause.apply(from))));
    }
}
