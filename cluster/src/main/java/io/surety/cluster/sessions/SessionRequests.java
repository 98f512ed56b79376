package io.surety.cluster.sessions;

import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Step;
import io.surety.cluster.services.NodeServices;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.SideGroup;
import io.surety.control.view.ControlView;
import io.surety.mesh.Async;
import io.surety.mesh.Leaders;
import io.surety.platform.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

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
            return services.links()
                    .leaders()
                    .call(entry.name(), entry.placement().replicas(), PATIENCE_MS, SessionCalls.TAKE, steps)
                    .thenApply(Leaders.Reply::value);
        });
    }
}
