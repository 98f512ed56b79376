package io.surety.control.planning;

import io.surety.api.Redundancy;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Carries moves through, and starts those that must happen. A move has three steps, a survey or more apart: the new node
 * joins and fills, it takes the old one's place, and the old one deletes its copy. The last two each need every other
 * replica whole, unless the move makes up for a copy that is missing. A partition's new copy then has the missing one's vote
 * from the start: see journal/decisions/voting-before-filling.md.
 */
final class Moves {
    /** Each comes from its own source, which is paced, so a node that fills several at once is whole sooner. */
    private static final int MISSING_COPIES_AT_ONCE = 4;

    /** A new copy's snapshot stalls both ends. Many large ones at once make every node late: see journal/decisions/scattered-replicas.md. */
    private static final long BEGUN_HEAP_BYTES = 64 << 20;

    private Moves() {}

    static void advance(Layout layout) {
        layout.parts().forEach(part -> dropRemoved(layout, part));
        for (Part part : layout.parts()) {
            Placement.Move move = part.placement().move();
            if (move != null) {
                step(layout, part, move);
            }
        }
        rebuildAll(layout);
        layout.parts().forEach(part -> seat(layout, part));
        resting(layout).forEach(part -> shrink(layout, part));
        resting(layout).forEach(part -> vacate(layout, part));
        resting(layout).forEach(part -> spreadOverZones(layout, part));
    }

    /**
     * Lost copies get the free nodes first, and among them those of the parts that are nearest to stopping. Other large
     * partitions wait until those can do without a slow voter, and then begin a survey apart.
     */
    private static void rebuildAll(Layout layout) {
        long begunBytes = layout.parts().stream()
                .filter(part -> part.placement().move() != null
                        && spareCopies(layout, part) == 0
                        && !layout.loads().hasVotedIn(part))
                .mapToLong(layout::heapBytes)
                .sum();
        for (Part part : resting(layout)
                .sorted(Comparator.comparingInt(part -> spareCopies(layout, part)))
                .toList()) {
            if (begunBytes < BEGUN_HEAP_BYTES || spareCopies(layout, part) == 0 || part.kind() != Part.Kind.PARTITION) {
                rebuild(layout, part);
                begunBytes += layout.isMoving(part) ? layout.heapBytes(part) : 0;
            }
        }
    }

    /** A voter that follows the log is better than one that is lost. One more that would only raise the majority is not. */
    private static void seat(Layout layout, Part part) {
        Placement placement = part.placement();
        Placement.Move move = placement.move();
        if (move != null
                && !placement.learners().isEmpty()
                && part.kind() == Part.Kind.PARTITION
                && part.started()
                && (layout.loads().absent().contains(move.from())
                        || (move.from().equals(Placement.NOWHERE)
                                && placement.replicas().size() % 2 == 0))) {
            layout.place(part, placement.seat());
        }
    }

    private static int spareCopies(Layout layout, Part part) {
        return present(layout, part.placement().replicas()).size() - part.quorum();
    }

    private static Stream<Part> resting(Layout layout) {
        return layout.parts().stream().filter(part -> part.placement().move() == null);
    }

    private static List<String> present(Layout layout, List<String> nodes) {
        return nodes.stream()
                .filter(node -> !layout.loads().absent().contains(node))
                .toList();
    }

    /** A group that has lost its majority for good keeps its members, since the rest must not pass for one. */
    private static void dropRemoved(Layout layout, Part part) {
        List<String> hosts = part.placement().hosts();
        List<String> left = hosts.stream().filter(node -> !layout.removed(node)).toList();
        if (left.size() < hosts.size() && part.hasCopiesOn(left, part.quorum())) {
            layout.place(part, part.placement().moveTo(left));
        }
    }

    private static void step(Layout layout, Part part, Placement.Move move) {
        Placement placement = part.placement();
        Loads loads = layout.loads();
        Optional<String> lost = placement.destination().stream()
                .filter(loads.absent()::contains)
                .findFirst();

        boolean replacesLost = loads.absent().contains(move.from());
        // A missing copy matters more than a drain, which can take that copy on afterwards.
        boolean rebuilds = replacesLost || move.from().equals(Placement.NOWHERE);
        if (placement.replicas().stream().anyMatch(loads.absent()::contains)
                && loads.absent().contains(move.extra())
                && loads.doesWithout(part, move.extra(), part.fewestCopies(layout.redundancy()))) {
            // A copy retires only once all replicas are whole, which a lost one never will be.
            layout.place(
                    part,
                    placement.moveTo(placement.replicas()),
                    "gave up the copy of " + part.title() + " on " + move.extra(),
                    layout.whyAbsent(move.extra()));
        } else if (move.seated() && replacesLost && loads.absent().contains(move.to())) {
            // Both are lost. The one that still has the vote must be a replica, so that another can take it over.
            if (loads.doesWithout(part, move.from(), part.fewestCopies(layout.redundancy()))) {
                layout.place(part, placement.retire(move.from(), move.to()));
            }
        } else if (move.seated() && !rebuilds && !loads.ready(part, List.of(move.to()))) {
            // It cannot catch up without its seat, and lacks only what it missed.
            layout.place(
                    part,
                    placement.retire(move.to(), move.from()),
                    "gave up moving " + part.title() + " to " + move.to(),
                    move.from() + " is back");
        } else if (!move.retiring()
                && (loads.absent().contains(move.to()) || (layout.draining(move.to()) && !rebuilds))) {
            layout.place(
                    part,
                    placement.retire(move.to(), move.from()),
                    "gave up moving " + part.title() + " to " + move.to(),
                    layout.draining(move.to()) ? "it is draining" : layout.whyAbsent(move.to()));
        } else if (lost.isPresent() && !replacesLost && loads.answered(move.extra())) {
            // The copy that was to go, or the one that is filling, is needed in place of the lost one.
            layout.startMove(part, lost.get(), move.extra(), "lost " + lost.get());
        } else if (!move.retiring()) {
            List<String> destination = placement.destination();
            // A rebuilt copy gets its vote even while another replica loads its windows.
            if (loads.ready(part, rebuilds || move.seated() ? List.of(move.to()) : destination)
                    && (move.seated()
                            || loads.current(part, destination).count()
                                    >= Math.min(destination.size(), part.quorum() + 1))) {
                layout.place(part, placement.retire(move.from(), move.to()));
            }
        } else if (loads.ready(part, placement.replicas()) && loads.settled(part)) {
            layout.place(
                    part,
                    placement.moveTo(placement.replicas()),
                    "deleted the copy of " + part.title() + " on " + move.from(),
                    String.join(", ", placement.replicas()) + " each have a whole one");
        }
    }

    /** A part that has lost two gets one back, and then waits its turn for the other. */
    private static void rebuild(Layout layout, Part part) {
        Placement placement = part.placement();
        List<String> replicas = placement.replicas();
        // A partition that was made at a removal may have begun on the only node with a disk.
        if (replicas.stream().filter(layout.loads()::answered).count() < Math.min(part.quorum(), replicas.size())) {
            return;
        }
        Optional<String> lost = replicas.stream()
                .filter(layout.loads().absent()::contains)
                .max(Comparator.comparingDouble(layout::load));
        if (lost.isPresent()) {
            layout.replacementFor(part, lost.get())
                    .filter(to -> layout.arriving(to) < MISSING_COPIES_AT_ONCE)
                    .ifPresent(to -> layout.startMove(part, lost.get(), to, "lost " + lost.get()));
        } else if (replicas.size() < part.wantedCopies(layout.redundancy())) {
            layout.replacementFor(part, Placement.NOWHERE)
                    .or(() -> layout.loads().nodes().keySet().stream()
                            .filter(node -> layout.draining(node) && !replicas.contains(node))
                            .findFirst())
                    .ifPresent(to -> add(layout, part, to));
        }
    }

    private static void add(Layout layout, Part part, String to) {
        Placement placement = part.placement();
        Redundancy redundancy = layout.redundancy();
        Placement filling = placement
                .startMove(Placement.NOWHERE, to)
                .withRole(to, !part.hasRoles() || placement.computing().size() < redundancy.computing());
        // Where neither of two copies could be given up, the third serves before it has filled, whatever the rate
        // limit.
        boolean urgent = placement.replicas().size() == 2 && part.fewestCopies(redundancy) == 2;
        if (urgent || layout.arriving(to) < MISSING_COPIES_AT_ONCE) {
            layout.place(
                    part,
                    urgent ? filling.retire(Placement.NOWHERE, to) : filling,
                    "added a replica of " + part.title() + " on " + to,
                    "it had fewer than " + part.wantedCopies(redundancy));
        }
    }

    /** Lets go of a replica that is not whole, or else of one that shares a zone, or else of one that only stores. */
    private static void shrink(Layout layout, Part part) {
        Placement placement = part.placement();
        int wanted = part.wantedCopies(layout.redundancy());
        if (placement.replicas().size() <= wanted) {
            return;
        }
        Loads loads = layout.loads();
        String from = Collections.max(
                placement.replicas(),
                Comparator.comparing((String node) -> !loads.ready(part, List.of(node)))
                        .thenComparing(layout::draining)
                        .thenComparingInt(node -> layout.spreadGained(part, node, Placement.NOWHERE))
                        .thenComparing(placement.storing()::contains)
                        .thenComparingDouble(layout::load));
        Placement smaller = placement.retire(from, Placement.NOWHERE);
        List<String> staying = present(layout, smaller.replicas());
        if (!part.started()
                || (loads.ready(part, staying)
                        && staying.size()
                                >= Redundancy.majorityOf(smaller.replicas().size()))) {
            layout.place(
                    part,
                    smaller,
                    "began to drop the replica of " + part.title() + " on " + from,
                    "it had more than " + wanted);
        }
    }

    private static void vacate(Layout layout, Part part) {
        replace(layout, part, layout::draining, node -> node + " is draining");
    }

    private static void spreadOverZones(Layout layout, Part part) {
        if (layout.isBunched(part)) {
            replace(
                    layout,
                    part,
                    from -> layout.replacementFor(part, from)
                            .filter(to -> layout.spreadGained(part, from, to) > 0)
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
