package io.surety.cluster.hosting;

import io.surety.control.ControlReplica;
import io.surety.control.catalog.Part;
import io.surety.dataflow.load.NodeLoad;
import io.surety.dataflow.load.Scheduler;
import io.surety.dataflow.load.Weight;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Timings;
import io.surety.stages.shared.Hosted;
import io.surety.stages.shared.NodeServices;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Says how this node's replicas stand, and what they cost. Used on the main loop. */
public final class ReplicaHealth {

    private final NodeServices services;
    private final Scheduler scheduler;
    private final Map<String, Hosted> hosted;
    private final Set<String> inTransit;

    ReplicaHealth(NodeServices services, Scheduler scheduler, Map<String, Hosted> hosted, Set<String> inTransit) {
        this.services = services;
        this.scheduler = scheduler;
        this.hosted = hosted;
        this.inTransit = inTransit;
    }

    /** Why each replica is not yet a full, current copy. Nothing relies on a copy that is moving in or out. */
    public List<CompletableFuture<List<String>>> waitingFor() {
        Loop main = services.links().platform().mainLoop();
        List<CompletableFuture<List<String>>> answers = new ArrayList<>();
        hosted.forEach((name, host) -> {
            if (!inTransit.contains(name)) {
                answers.add(ask(main, name, host.loop(), host::waitingFor));
            }
        });
        return answers;
    }

    /** This node's work since the last call, and how its replicas stand, {@code control} among them if it has one. */
    public CompletableFuture<NodeLoad> load(@Nullable ControlReplica control) {
        Loop main = services.links().platform().mainLoop();
        Scheduler.Usage usage = scheduler.read();
        NodeLoad load = new NodeLoad(
                services.control().state().version(),
                services.links().platform().cpu().cores(),
                usage.busy(),
                new TreeMap<>(),
                usage.taskCores(),
                services.hosting().failures());
        List<CompletableFuture<Boolean>> noted = new ArrayList<>();
        hosted.forEach((name, host) -> noted.add(Async.map(
                main,
                ask(main, name, host.loop(), host::waitingFor),
                reasons -> note(load, name, host.weight(), reasons, host.voters()))));
        if (control != null) {
            noted.add(Async.map(
                    main,
                    ask(main, Part.CONTROL, control.loop(), control::waitingFor),
                    reasons -> note(
                            load,
                            Part.CONTROL,
                            Weight.NONE,
                            reasons,
                            control.group().status().members())));
        }
        return Async.all(main, noted).thenApply(_ -> load);
    }

    private static boolean note(NodeLoad load, String part, Weight weight, List<String> reasons, List<String> voters) {
        load.replicas().put(part, new NodeLoad.Replica(weight, reasons.isEmpty(), voters));
        return true;
    }

    /** Asks a part on its own loop. One that does not answer is unhealthy too. */
    public static CompletableFuture<List<String>> ask(
            Loop main, String name, Loop own, Supplier<List<String>> reasons) {
        CompletableFuture<List<String>> answer =
                Async.call(own, () -> CompletableFuture.completedFuture(reasons.get()));
        return Async.orElse(
                Async.within(main, Timings.REPLICA_REPORT_MS, name, answer),
                List.of(name + " is not responding; its disk may be stuck"));
    }
}
