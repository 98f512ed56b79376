package io.surety.stages.combine;

import io.surety.control.catalog.StreamGraph;
import io.surety.dataflow.Demand;
import io.surety.dataflow.OperatorHost;
import io.surety.dataflow.load.Lane;
import io.surety.dataflow.load.PartLoop;
import io.surety.dataflow.load.Precedence;
import io.surety.dataflow.load.Scheduler;
import io.surety.mesh.Async;
import io.surety.platform.Platform;
import io.surety.platform.Timings;
import io.surety.protocol.HashRange;
import io.surety.protocol.SuretyException;
import io.surety.query.plan.Vertex;
import io.surety.stages.shared.Milestone;
import io.surety.stages.shared.NodeServices;
import io.surety.stages.shared.PartitionCalls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The combiners of counts at this node. They are not placed: one starts when it is asked, and goes when it no longer
 * is. Used on the main loop.
 */
public final class Combiners {
    private static final long IDLE_MS = Timings.LONG_POLL_MS + 500;
    private static final long SWEEP_PERIOD_MS = 1_000;

    private final NodeServices services;
    private final Platform platform;
    private final Scheduler scheduler;
    private final Map<CountsScope, Combiner> running = new LinkedHashMap<>();
    private Map<Long, StreamGraph> graphs = Map.of();
    private int started;

    /** An estimate's merging is kept from delaying the exact answer, where there are two workers. */
    private final class Combiner {
        final String closedWorker = nextWorker();
        final String openWorker = nextWorker();
        final PartLoop closedLoop = scheduler.loopOf(closedWorker, List.of());
        final PartLoop openLoop = scheduler.loopOf(openWorker, List.of());
        final Lane estimates = openLoop.lane(Precedence.SPARE);
        final OperatorHost<ClosedCombiner> closed;
        final OpenCombiner open;
        long askedAtMs;

        Combiner(CountsScope scope) {
            closed = new OperatorHost<>(
                    services.hosting(),
                    closedLoop,
                    new OperatorHost.Spec("the combined counts", scope.toString(), OperatorHost.SHARED, null),
                    context -> new ClosedCombiner(
                            context,
                            platform.clock(),
                            new CountsEdge(services, scope),
                            slide -> Milestone.COMBINED.passed(
                                    services, scope.keys().from(), slide)));
            open = new OpenCombiner(services, estimates, scope);
        }

        void assign(Demand demand) {
            closedLoop.execute(() -> closed.assign(demand));
            openLoop.execute(() -> estimates.setPrecedence(demand.precedence()));
        }
    }

    public Combiners(NodeServices services) {
        this.services = services;
        this.platform = services.links().platform();
        this.scheduler = services.hosting().scheduler();
        services.links().rpc().serve(CombinerCalls.COUNTS, about -> {
            PartitionCalls.CountsRequest request = about.request();
            Combiner combiner = combinerOf(about.keys(), request);
            return Async.call(combiner.closedLoop, () -> {
                combiner.closed.require().demand(request.after());
                return combiner.closed.ask(
                        "the counts of slide " + (request.after() + 1),
                        closed -> closed.counts(request.range(), request.after()));
            });
        });
        services.links().rpc().serve(CombinerCalls.OPEN_COUNTS, about -> {
            PartitionCalls.CountsRequest request = about.request().counts();
            Combiner combiner = combinerOf(about.keys(), request);
            return scheduler.isTooBusyForEstimates(combiner.openWorker)
                    ? Async.unavailable("this combiner is too busy for an estimate")
                    : Async.call(
                            combiner.openLoop,
                            () -> combiner.estimates.answer(
                                    Timings.ESTIMATE_MS,
                                    () -> combiner.open.changedPieces(
                                            request.range(),
                                            request.after(),
                                            about.request().knownVersions())));
        });
    }

    /** A partition that is waited for may have been split, and priorities may have changed. */
    public void follow(Map<Long, StreamGraph> newer) {
        graphs = newer;
        running.forEach((scope, combiner) -> demandOf(scope).ifPresent(combiner::assign));
    }

    private Combiner combinerOf(HashRange keys, PartitionCalls.CountsRequest request) {
        CountsScope scope = new CountsScope(request.blocks().owner(), request.countsId(), keys);
        Combiner combiner = running.get(scope);
        if (combiner == null) {
            Demand demand = demandOf(scope)
                    .orElseThrow(
                            () -> SuretyException.unavailable("counts " + scope.countsId() + " are not known here"));
            if (running.isEmpty()) {
                platform.mainLoop().schedule(SWEEP_PERIOD_MS, this::sweep);
            }
            combiner = new Combiner(scope);
            combiner.assign(demand);
            running.put(scope, combiner);
        }
        combiner.askedAtMs = platform.clock().monotonicMs();
        return combiner;
    }

    private Optional<Demand> demandOf(CountsScope scope) {
        return Optional.ofNullable(graphs.get(scope.streamId()))
                .flatMap(graph -> graph.stream().counts().stream()
                        .filter(counts -> counts.id() == scope.countsId())
                        .findFirst()
                        .map(counts -> graph.demandOf(new Vertex.Ring(counts.measure()))));
    }

    private String nextWorker() {
        started = (started + 1) % platform.cpu().cores();
        return "combiners-" + started;
    }

    private void sweep() {
        long idleBeforeMs = platform.clock().monotonicMs() - IDLE_MS;
        for (Combiner combiner : running.values()) {
            combiner.closedLoop.execute(
                    combiner.askedAtMs < idleBeforeMs
                            ? combiner.closed::delete
                            : () -> combiner.closed.ifRunning(closed -> closed.expire(idleBeforeMs)));
        }
        running.values().removeIf(combiner -> combiner.askedAtMs < idleBeforeMs);
        if (!running.isEmpty()) {
            platform.mainLoop().schedule(SWEEP_PERIOD_MS, this::sweep);
        }
    }
}
