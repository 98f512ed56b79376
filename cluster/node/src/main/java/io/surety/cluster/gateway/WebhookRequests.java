package io.surety.cluster.gateway;

import io.surety.api.Ticket;
import io.surety.api.Webhooks;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Revisions;
import io.surety.control.catalog.WebhookEntry;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Shows a node's server the webhooks in the control state. The suppliers are called on the main loop, and the second refuses unless the node may serve. */
public record WebhookRequests(
        Loop loop, Supplier<NodeServices> node, Supplier<ClientRequests> requests, Supplier<WebhookProgress> progress)
        implements Webhooks {
    /** Well over the time for which a cursor goes uncommitted. */
    private static final long BEHIND_SECONDS = 15;

    @Override
    public CompletableFuture<List<Duty>> duties() {
        return Async.call(loop, () -> {
            NodeServices services = node.get();
            ControlState state = services.control().state();
            List<Duty> duties = dutiesIn(
                    state,
                    entry -> entry.sender(state.map(), state.attendance())
                            .equals(services.links().self()));
            if (services.links().peers().cutOff() && !duties.isEmpty()) {
                handOn(services, duties);
            }
            requireServing();
            return CompletableFuture.completedFuture(duties);
        });
    }

    @Override
    public CompletableFuture<List<Duty>> standbyDuties() {
        return Async.call(loop, () -> {
            requireServing();
            ControlState state = node.get().control().state();
            String self = node.get().links().self();
            return CompletableFuture.completedFuture(
                    dutiesIn(state, entry -> entry.hasStandbyAt(self, state.map(), state.attendance())));
        });
    }

    @Override
    public CompletableFuture<Turn> turnFor(long id, long windowEnd) {
        return Async.call(loop, () -> progress.get().turnFor(id, windowEnd));
    }

    @Override
    public void note(long id, Cursor cursor) {
        loop.execute(() -> progress.get().note(id, cursor.owedFrom()));
    }

    private static List<Duty> dutiesIn(ControlState state, Predicate<WebhookEntry> wanted) {
        return state.webhooks().stream()
                .filter(wanted)
                .flatMap(entry ->
                        Revisions.asOne(state, entry.duty().taskId()).map(task -> entry.dutyFor(task.entry())).stream())
                .toList();
    }

    /** A controller that still reaches this node would leave them with it. If this fails, the next look tries again. */
    private static void handOn(NodeServices services, List<Duty> duties) {
        List<Report> reports = duties.stream()
                .map(duty -> new Report(duty.id(), duty.cursor(), true))
                .toList();
        var _ = services.control()
                .askThroughNeighbour(
                        ControlCalls.WEBHOOKS_SENT,
                        new ControlCalls.Sent(services.links().self(), reports));
    }

    private void requireServing() {
        var _ = requests.get();
    }

    @Override
    public CompletableFuture<Void> report(List<Report> reports) {
        return Async.call(loop, () -> {
                    requireServing();
                    NodeServices services = node.get();
                    return services.control()
                            .edit(
                                    ControlCalls.WEBHOOKS_SENT,
                                    new ControlCalls.Sent(services.links().self(), reports));
                })
                .thenAccept(_ -> {});
    }

    @Override
    public CompletableFuture<Void> delete(String name, Ticket ticket) {
        return Async.call(loop, () -> requests.get().delete(ControlCalls.DELETE_WEBHOOK, name, ticket))
                .thenAccept(_ -> {});
    }

    static Status statusOf(WebhookEntry entry, ControlState state) {
        Cursor cursor = entry.duty().cursor();
        ControlState.StartedTask task =
                Revisions.asOne(state, entry.duty().taskId()).orElse(null);
        long lagSeconds = 0;
        Missed missed = cursor.missed();
        if (task != null) {
            long owed = task.entry()
                    .resultAfter(entry.dutyFor(task.entry()).cursor().owedFrom() - 1);
            lagSeconds = Math.max(0, task.results().safe() + 1 - owed);
            // The committed cursor of one that keeps up may trail a short retain.
            if (owed < task.oldestResult() && cursor.cause() != null) {
                missed = new Missed(owed, task.entry().resultThrough(task.oldestResult() - 1));
            }
        }
        String keepingUp = lagSeconds > BEHIND_SECONDS ? "behind" : "running";
        return new Status(
                entry.name(),
                entry.definition().task(),
                entry.definition().receiver(),
                cursor.cause() == null ? keepingUp : "failing",
                cursor.cause(),
                entry.sender(state.map(), state.attendance()),
                cursor.passed() ? cursor.windowEnd() : null,
                lagSeconds,
                missed);
    }
}
