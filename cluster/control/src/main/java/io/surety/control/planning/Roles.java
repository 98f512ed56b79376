package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Keeps the right number of each part's replicas computing. Even one that is down keeps its role until its successor is warm. */
final class Roles {
    private Roles() {}

    static void assign(Layout layout) {
        int wanted = layout.redundancy().computing();
        for (Part part : layout.parts().stream().filter(Part::hasRoles).toList()) {
            List<String> computing = part.placement().computing();
            List<String> away =
                    computing.stream().filter(layout.loads().away()::contains).toList();
            if (computing.size() - away.size() < wanted) {
                promote(layout, part, away);
            } else if (computing.size() > wanted) {
                demote(layout, part);
            }
        }
    }

    /** Has a replica begin to compute, and puts another last among those that do, which makes it the next to stop. */
    static void handOver(Layout layout, Part part, String from, String to, String cause) {
        place(
                layout,
                part,
                part.placement().withRole(to, true).withRole(from, false).withRole(from, true),
                to,
                cause);
    }

    private static void promote(Layout layout, Part part, List<String> away) {
        Placement placement = part.placement();
        placement.replicas().stream()
                .filter(node -> !placement.computes(node) && layout.loads().answered(node))
                .filter(node -> !part.started() || layout.loads().ready(part, List.of(node)))
                .min(Comparator.comparing(layout::draining)
                        .thenComparingInt(layout::strain)
                        .thenComparingDouble(layout::computed))
                .ifPresent(heir -> {
                    if (away.isEmpty()) {
                        place(layout, part, placement.withRole(heir, true), heir, "too few replicas did");
                    } else {
                        handOver(layout, part, away.getFirst(), heir, away.getFirst() + " is down");
                    }
                });
    }

    /** A successor that finds no heap for the operators goes back to storing, and the one that it was to relieve stays. */
    private static void demote(Layout layout, Part part) {
        String node = Collections.max(
                part.placement().computing().reversed(),
                Comparator.<String, Boolean>comparing(layout.loads().away()::contains)
                        .thenComparing(replica -> layout.loads().shortOfHeap(part, replica)));
        Placement fewer = part.placement().withRole(node, false);
        if (!part.started()
                || layout.loads().readyAmong(part, fewer.computing())
                        >= layout.redundancy().computing()) {
            layout.place(
                    part,
                    fewer,
                    "left " + node + " only to store " + part.title(),
                    String.join(", ", fewer.computing()) + " compute it");
        }
    }

    private static void place(Layout layout, Part part, Placement placement, String heir, String cause) {
        layout.place(part, placement, "had " + heir + " compute for " + part.title(), cause);
    }
}
