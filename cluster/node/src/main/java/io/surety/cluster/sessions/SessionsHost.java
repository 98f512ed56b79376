package io.surety.cluster.sessions;

import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Setbacks;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.cluster.services.NodeServices;
import io.surety.cluster.services.SideHost;
import io.surety.consensus.Group;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.CleanStart;
import io.surety.control.catalog.SideGroup;
import io.surety.control.view.ControlView;
import io.surety.dataflow.load.DiskWatch;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.platform.HeapBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This node's replica of one group of MQTT sessions. */
public final class SessionsHost extends SideHost {
    /** All the groups that a node hosts may take one part in this many of its budget, which is half its heap or more. */
    private static final int HEAP_PARTS = 8;

    private static final long INQUEST_PERIOD_MS = 3_000;
    private static final long NOTICE_PERIOD_MS = 600_000;

    private final ControlView control;
    private final int number;
    private final HeapBudget heap;
    private final SessionMachine machine;
    private final Group<List<Reply>> group;
    private CompletableFuture<List<Reply>> inquest = CompletableFuture.completedFuture(List.of());
    private long chargedBytes;
    private long nextNoticeMs = Long.MIN_VALUE;

    /** Called on the main loop. */
    public SessionsHost(
            NodeServices services, SideGroup entry, List<SideGroup> all, boolean brandNew, Inquests inquests) {
        super(services, entry);
        control = services.control();
        heap = links.platform().heap();
        number = all.indexOf(entry);
        machine = new SessionMachine(number, all.size());
        group = open(machine, brandNew);
        links.leaders().open(entry.name(), group, loop).serve(SessionCalls.TAKE, steps -> {
            // Devices must still connect, since their partitions may have room.
            if (!steps.stream().allMatch(step -> step instanceof Open || step instanceof Setbacks)) {
                DiskWatch.requireRoom(group.status());
            }
            return propose(requireClusterTimeMs(), steps).thenApply(replies -> {
                if (replies.contains(Status.FULL)) {
                    sayFull(entry);
                }
                return replies;
            });
        });
        repeatUntilDeleted(SessionMachine.SWEEP_PERIOD_MS, this::upkeep);
        repeatUntilDeleted(INQUEST_PERIOD_MS, () -> settleDoubts(inquests));
    }

    private void sayFull(SideGroup entry) {
        long nowMs = links.platform().clock().monotonicMs();
        if (nowMs >= nextNoticeMs) {
            nextNoticeMs = nowMs + NOTICE_PERIOD_MS;
            var _ = Async.call(
                    links.platform().mainLoop(), () -> control.edit(ControlCalls.SESSIONS_FULL, entry.title()));
        }
    }

    private void settleDoubts(Inquests inquests) {
        long nowMs = links.clock().nowMs();
        List<Inquests.Case> cases =
                group.leads() && nowMs != ClusterClock.UNKNOWN && inquest.isDone() ? machine.doubts() : List.of();
        if (!cases.isEmpty()) {
            inquest = Async.then(
                    loop,
                    Async.call(links.platform().mainLoop(), () -> inquests.hold(cases, nowMs)),
                    findings -> findings.isEmpty()
                            ? CompletableFuture.completedFuture(List.of())
                            : propose(requireClusterTimeMs(), findings));
        }
    }

    /** There is a group for each node at most, so a node hosts about as many as each has replicas. */
    private CompletableFuture<List<Reply>> propose(long clusterTimeMs, List<Step> steps) {
        long maxBytes = heap.limitBytes() / HEAP_PARTS / placement().replicas().size();
        List<Step> all = new ArrayList<>(steps);
        all.addFirst(control.map().sessions().get(number).setbacks());
        return group.propose(SessionMachine.command(clusterTimeMs, maxBytes, all))
                .thenApply(replies -> replies.subList(1, all.size()));
    }

    private void upkeep() {
        charge(machine.bytes());
        long nowMs = links.clock().nowMs();
        List<CleanStart> deferred = control.map().sessions().get(number).cleanStarts();
        if (group.leads() && nowMs != ClusterClock.UNKNOWN && (machine.bytes() > 0 || !deferred.isEmpty())) {
            List<Step> steps = deferred.stream().<Step>map(CleanStart::asStep).toList();
            Async.when(loop, propose(nowMs, steps), _ -> dropFromMap(deferred), _ -> {});
        }
    }

    private void dropFromMap(List<CleanStart> taken) {
        if (!taken.isEmpty()) {
            var _ = Async.call(
                    links.platform().mainLoop(),
                    () -> control.edit(ControlCalls.DROP_CLEAN_STARTS, new CleanStart.Batch(number, taken)));
        }
    }

    private void charge(long bytes) {
        heap.charge(HeapBudget.Use.LOGS, bytes - chargedBytes);
        chargedBytes = bytes;
    }

    @Override
    protected Group<?> group() {
        return group;
    }

    @Override
    protected void release() {
        charge(0);
    }
}
