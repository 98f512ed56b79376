package io.surety.cluster.sessions;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Step;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.CleanStart;
import io.surety.control.catalog.SideGroup;
import io.surety.control.view.Announcer;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.platform.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes any node's steps to the groups of sessions, and has those placed when they are first needed. */
public final class SessionRequests implements MqttSessions {
    private static final long PATIENCE_MS = 2_000;

    private final Loop loop;
    private final Supplier<NodeServices> serving;

    /** @param serving called on the main loop; it refuses unless this node may serve */
    public SessionRequests(Loop mainLoop, Supplier<NodeServices> serving) {
        this.loop = mainLoop;
        this.serving = serving;
    }

    @Override
    public CompletableFuture<Integer> groups(boolean place) {
        return Async.call(loop, () -> {
                    ControlView control = serving.get().control();
                    return place && control.map().sessions().isEmpty()
                            ? control.edit(ControlCalls.PLACE_SESSIONS, true)
                            : CompletableFuture.completedFuture(control.state());
                })
                .thenApply(state -> state.map().sessions().size());
    }

    @Override
    public CompletableFuture<List<Reply>> take(int group, List<Step> steps) {
        return Async.call(loop, () -> {
            NodeServices services = serving.get();
            SideGroup entry = services.control().map().sessions().get(group);
            List<Step> all =
                    Stream.concat(deferredBefore(steps, entry), steps.stream()).toList();
            return services.links()
                    .leaders()
                    .call(entry.name(), entry.placement().replicas(), PATIENCE_MS, SessionCalls.TAKE, all)
                    .thenApply(reply -> reply.value().subList(all.size() - steps.size(), all.size()));
        });
    }

    private static Stream<Step> deferredBefore(List<Step> steps, SideGroup entry) {
        Set<Long> opening = new HashSet<>();
        for (Step step : steps) {
            if (step instanceof Open open) {
                opening.add(open.connection().client());
            } else if (step instanceof Export export) {
                opening.add(export.client());
            }
        }
        // The group's leader may have yet to hear of either.
        return Stream.concat(
                Stream.of(entry.setbacks()),
                entry.cleanStarts().stream()
                        .filter(start -> opening.contains(start.client()))
                        .map(CleanStart::asStep));
    }

    @Override
    public CompletableFuture<Void> defer(int group, List<Open> cleanStarts) {
        var batch = new CleanStart.Batch(
                group, cleanStarts.stream().map(CleanStart::of).toList());
        return Async.call(loop, () -> {
                    NodeServices services = serving.get();
                    Announcer announcer = new Announcer(services.links(), services.control());
                    return Async.then(
                            loop,
                            services.control().edit(ControlCalls.HOLD_CLEAN_STARTS, batch),
                            state -> announcer.announce(state.version()));
                })
                .thenRun(() -> {});
    }
}
