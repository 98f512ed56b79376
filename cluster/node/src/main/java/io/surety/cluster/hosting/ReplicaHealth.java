package io.surety.cluster.hosting;

import io.surety.cluster.services.Hosted;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.Part;
import io.surety.control.controller.ControlReplica;
import io.surety.dataflow.load.DiskWatch;
import io.surety.dataflow.load.LoadMeter;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Weight;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.query.manifest.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says how this node's replicas stand, and what they cost. Used on the main loop. */
public final class ReplicaHealth {
    private static final long PATIENCE_MS = 1_000;
    private static final String BUSY = " is waiting for a busy worker";

    private final NodeServices services;
    private final LoadMeter meter;
    private final DiskWatch disk;
    private final Map<String, Hosted> hosted;
    private final Set<String> inTransit;

    ReplicaHealth(NodeServices services, LoadMeter meter, Map<String, Hosted> hosted, Set<String> inTransit) {
        this.services = services;
        this.meter = meter;
        this.disk = new DiskWatch(services.links());
        this.hosted = hosted;
        this.inTransit = inTransit;
    }

    /**
     * Why each replica is not yet a full, current copy. Nothing relies on a copy that is moving in or out.
     *
     * @param settled whether this node has caught up since it started
     * @param onHarmless told, on any loop, of each reason that need not keep clients away
     */
    public List<CompletableFuture<List<String>>> waitingFor(boolean settled, Consumer<String> onHarmless) {
        Loop main = services.links().platform().mainLoop();
        List<CompletableFuture<List<String>>> answers = new ArrayList<>();
        if (disk.state() == DiskWatch.State.HUNG) {
            answers.add(
                    CompletableFuture.completedFuture(List.of("its disk, which has not finished a write for 10 s")));
        }
        hosted.forEach((name, host) -> {
            if (!inTransit.contains(name)) {
                if (settled) {
                    onHarmless.accept(name + BUSY);
                }
                answers.add(ask(main, name, host.loop(), () -> {
                    List<String> troubles = troublesOf(host);
                    List<String> own = troubles.isEmpty() ? troubles : host.lagsItsPeers(settled);
                    troubles.stream().filter(reason -> !own.contains(reason)).forEach(onHarmless);
                    // A group's status changes on another loop, so its words may differ between the two.
                    return Stream.concat(troubles.stream(), own.stream()).toList();
                }));
            }
        });
        return answers;
    }

    /** This node's work since the last call, and how its replicas stand, {@code control} among them if it has one. */
    public CompletableFuture<NodeLoad> load(@Nullable ControlReplica control) {
        Loop main = services.links().platform().mainLoop();
        LoadMeter.Usage usage = meter.read();
        NodeLoad load = new NodeLoad(
                services.control().state().version(),
                services.links().platform().cpu().cores(),
                usage.busy(),
                services.pace().idleShare(),
                services.partitionHeap().mostKeyBytes(),
                disk.state(),
                new TreeMap<>(),
                usage.taskCores(),
                usage.lowerShares());
        List<CompletableFuture<Boolean>> noted = new ArrayList<>();
        hosted.forEach((name, host) -> {
            boolean moving = inTransit.contains(name);
            AtomicReference<NodeLoad.Operators> operators = new AtomicReference<>(NodeLoad.Operators.RUNNING);
            noted.add(Async.map(
                    main,
                    ask(main, name, host.loop(), () -> {
                        // A shortage is cured by moving data off a node, and not by moving it to one that is short too.
                        List<String> reasons = moving ? troublesOf(host) : host.waitingFor();
                        operators.set(operatorsOf(host));
                        return reasons;
                    }),
                    reasons -> note(
                            load,
                            name,
                            new NodeLoad.Replica(
                                    host.weight(),
                                    reasons.isEmpty(),
                                    Objects.requireNonNull(operators.get()),
                                    host.voters()))));
        });
        if (control != null) {
            noted.add(Async.map(
                    main,
                    ask(main, Part.CONTROL, control.loop(), control::waitingFor),
                    reasons -> note(
                            load,
                            Part.CONTROL,
                            new NodeLoad.Replica(
                                    Weight.NONE,
                                    reasons.isEmpty(),
                                    control.group().status().members()))));
        }
        return Async.all(main, noted).thenApply(_ -> load);
    }

    private static NodeLoad.Operators operatorsOf(Hosted host) {
        if (host.isWarming()) {
            return NodeLoad.Operators.WARMING;
        }
        return shortagesOf(host).isEmpty() ? NodeLoad.Operators.RUNNING : NodeLoad.Operators.SHORT_OF_HEAP;
    }

    private static List<String> troublesOf(Hosted host) {
        return Stream.concat(host.waitingFor().stream(), shortagesOf(host).stream())
                .toList();
    }

    /** The controller ends a query that lacks heap, so that is nobody else's concern. */
    private static List<String> shortagesOf(Hosted host) {
        return host.shortages().stream()
                .filter(shortage -> !Upstream.namesAQuery(shortage))
                .toList();
    }

    private static boolean note(NodeLoad load, String part, NodeLoad.Replica replica) {
        load.replicas().put(part, replica);
        return true;
    }

    /** Asks a part on its own loop. One that does not answer is unhealthy too. */
    public static CompletableFuture<List<String>> ask(
            Loop main, String name, Loop own, Supplier<List<String>> reasons) {
        CompletableFuture<List<String>> answer =
                Async.call(own, () -> CompletableFuture.completedFuture(reasons.get()));
        return Async.recover(main, Async.within(main, PATIENCE_MS, name, answer), _ -> {
            String why = own.sinceLastTaskMs() < PATIENCE_MS
                    ? BUSY
                    : " is not responding; its disk may be stuck, or its machine short of CPU";
            return CompletableFuture.completedFuture(List.of(name + why));
        });
    }
}
