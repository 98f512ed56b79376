package io.surety.control.history;

import io.surety.api.NodeAddress;
import io.surety.api.RecordReport.NodeEvent;
import io.surety.api.Refusals;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps what only this node can tell the record, since without a majority no controller sees it. Used on the main loop. */
public final class Witness {
    /** Tells a node that the record has its run of this generation, and so all before it. */
    public static final Method<Long, Boolean> RECORDED =
            new Method<>("recorded", Network.Lane.URGENT, Codec.LONG, Codec.BOOLEAN);

    private static final long LOOK_PERIOD_MS = 250;
    private static final int MAX_EVENTS = 8;

    private final Links links;
    private final Refusals refusals;
    private final Supplier<List<NodeAddress>> members;
    private final long startedAtMs;
    private final RefusalFile file;
    private final Absences absences;
    private final List<NodeEvent> events = new ArrayList<>();
    private long reportedAs;
    private boolean hadMajority;
    private long lostAtMs;
    private int looksWithout;
    private String silent = "";

    public Witness(Links links, Refusals refusals, Supplier<List<NodeAddress>> members) {
        this.links = links;
        this.refusals = refusals;
        this.members = members;
        this.startedAtMs = links.platform().clock().wallMs();
        this.file = new RefusalFile(links.platform(), this::counts);
        RefusalCopier copier = new RefusalCopier(links, file, this::counts);
        this.absences = new Absences(links);
        links.rpc().serve(RECORDED, generation -> {
            if (generation == reportedAs) {
                file.forgetEarlier();
            }
            return CompletableFuture.completedFuture(true);
        });
        refusals.saveWith(() -> Async.call(
                links.platform().mainLoop(), () -> file.save().thenCombine(copier.copy(), Boolean::logicalAnd)));
        links.platform().mainLoop().schedule(LOOK_PERIOD_MS, this::look);
    }

    public Absences absences() {
        return absences;
    }

    public NodeRun report() {
        reportedAs = generation();
        return new NodeRun(
                reportedAs, startedAtMs, refusals.countsToRecord(), List.copyOf(events), file.earlier(), file.copies());
    }

    private NodeRun.Ended counts() {
        return new NodeRun.Ended(generation(), refusals.countsToRecord());
    }

    /** It can be raised until the node joins, but a run that the record may have seen must keep its name. */
    private long generation() {
        return reportedAs != 0 ? reportedAs : links.peers().generation().value();
    }

    private void look() {
        links.platform().mainLoop().schedule(LOOK_PERIOD_MS, this::look);
        file.keepCopiesOnlyOf(
                node -> members.get().stream().anyMatch(member -> member.id().equals(node)));
        // Requests that fail whole do not wait for their count, since many fail because the node is overloaded.
        var _ = file.save();
        long monotonicMs = links.platform().clock().monotonicMs();
        long nowMs = links.clock().nowMs();
        List<String> unreachable = members.get().stream()
                .map(NodeAddress::id)
                .filter(node -> !links.peers().reachable(node))
                .toList();
        absences.look(unreachable);
        if (!links.peers().hasMajority()) {
            if (looksWithout++ == 0) {
                lostAtMs = monotonicMs;
                silent = NodeAddress.named(unreachable.stream());
            }
        } else if (nowMs != ClusterClock.UNKNOWN) {
            // A node that starts, or wakes from a pause, is without a majority for a moment.
            if (hadMajority && looksWithout > 1) {
                add(
                        nowMs - (monotonicMs - lostAtMs),
                        "lost the majority" + (silent.isEmpty() ? "" : ": " + silent + " did not answer"));
                add(nowMs, "regained the majority");
            }
            hadMajority = true;
            looksWithout = 0;
        }
    }

    private void add(long atMs, String event) {
        events.add(new NodeEvent(atMs, links.self(), event));
        if (events.size() > MAX_EVENTS) {
            events.removeFirst();
        }
    }
}
