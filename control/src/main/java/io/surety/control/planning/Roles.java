package io.surety.control.planning;

import io.surety.control.catalog.Part;
import io.surety.control.catalog.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Keeps the right number of each part's replicas computing. One that works stops only once its successor is warm. */
final class Roles {
    private Roles() {}

    static void assign(Layout layout) {
        int wanted = layout.redundancy().computing();
        for (Part part : layout.parts().stream().filter(Part::hasRoles).toList()) {
            List<String> computing = part.placement().computing();
            Optional<String> away =
                    computing.stream().filter(layout.loads().away()::contains).findFirst();
            if (computing.size() > wanted) {
                demote(layout, part, away.orElse(computing.getLast()));
            } else if (away.isPresent() || computing.size() < wanted) {
                promote(layout, part, away);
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

    private static void promote(Layout layout, Part part, Optional<String> away) {
        Placement placement = part.placement();
        placement.replicas().stream()
                .filter(node -> !placement.computes(node) && layout.loads().answered(node))
                .filter(node -> !part.started() || layout.loads().ready(part, List.of(node)))
                .min(Comparator.comparing(layout::draining).thenComparingDouble(layout::computed))
                .ifPresent(heir -> {
                    Placement more = placement.withRole(heir, true);
                    place(
                            layout,
                            part,
                            away.map(node -> more.withRole(node, false)).orElse(more),
                            heir,
                            away.map(node -> node + " is down").orElse("too few replicas did"));
                });
    }

    private static void demote(Layout layout, Part part, String node) {
        Placement fewer = part.placement().withRole(node, false);
        if (!part.started()
                || layout.loads().away().contains(node)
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
