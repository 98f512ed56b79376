package io.surety.control.removal;

import io.surety.control.ControlCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.edits.WebhookEdits;
import io.surety.control.catalog.recovery.CarriedMap;
import io.surety.control.catalog.recovery.Mending;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.control.catalog.requests.TokenEdits;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A removal that has passed its checks, and without which the control group cannot go on.
 *
 * @param newest the latest control state that a surviving node knew. The surviving logs may end before it.
 * @param emptied the nodes on empty directories, which cannot found a group that is made before they join
 * @param losing see {@link Findings.Plan}
 */
public record Order(List<String> nodes, ControlState newest, List<String> emptied, List<String> losing) {
    public Order {
        emptied = Objects.requireNonNullElse(emptied, List.of());
        losing = Objects.requireNonNullElse(losing, List.of());
    }

    /** For a controller that did not need this order to be elected. */
    public ControlCalls.Remove asCall() {
        return new ControlCalls.Remove(nodes, null, losing, newest.version());
    }

    /** The first change that the control group makes to the state in its log. Nothing can refuse it any more. */
    public ControlState applyTo(ControlState logged, long nowMs, long random) {
        List<String> lost = Stream.concat(nodes.stream(), emptied.stream()).toList();
        Draft draft = CarriedMap.draft(logged, newest, lost, losing, nowMs);
        // A log that is only doubted, as after a crash, is no reason to lock a whole fleet out.
        List<String> control = draft.map().control().replicas();
        if (losing.contains(Part.CONTROL)
                && 2 * control.stream().filter(lost::contains).count() > control.size()) {
            TokenEdits.revokeAll(draft, "most control nodes' disks were lost");
        }
        NodeEdits.strikeOff(draft, nodes);
        Mending.beginRecovery(draft, nodes, losing, newest.version());
        draft.resume(random, true);
        WebhookEdits.renew(draft, draft.map().tasks());
        return draft.state();
    }
}
