package io.surety.control.view;

import io.surety.api.NodeAddress;
import io.surety.api.Release;
import io.surety.api.UpgradeStatus;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.requests.TokenEdits;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds what each member runs, and raises the cluster's level once they all run one release. Used on the main loop. */
public final class Upgrades {
    private static final long PATIENCE_MS = 2_000;

    /** One process of a node. */
    public record Running(long generation, Release release) {}

    /** A level, and by node the generation of the process that was seen to support it. */
    public record Finalize(int level, SortedMap<String, Long> generations) {
        /** At the controller. Any other process may be of the earlier release. */
        public void applyTo(Draft draft) {
            if (level <= draft.map().level()) {
                return;
            }
            for (NodeAddress node : draft.map().nodes()) {
                if (!Objects.equals(generations.get(node.id()), node.generation())) {
                    throw refusal("node " + node.id() + " has only just started");
                }
            }
            reach(draft, level);
            draft.record("finalized the upgrade to level " + level, "requested");
        }
    }

    /** Raises the map's level, with what must change in the same commit. */
    public static void reach(Draft draft, int level) {
        if (draft.raiseLevel(level)) {
            TokenEdits.bindKeys(draft);
        }
    }

    static final Method<Boolean, Running> RUNNING =
            new Method<>("release", Network.Lane.URGENT, Codec.BOOLEAN, Codec.json(Running.class));
    public static final Method<Finalize, Long> FINALIZE =
            new Method<>("finalize", Network.Lane.URGENT, Codec.json(Finalize.class), Codec.LONG);

    private final Links links;
    private final Loop loop;
    private final ControlView control;

    public Upgrades(Links links, ControlView control) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.control = control;
        links.rpc()
                .serve(
                        RUNNING,
                        _ -> CompletableFuture.completedFuture(new Running(
                                links.peers().generation().value(),
                                links.peers().level().release())));
    }

    public CompletableFuture<UpgradeStatus> status() {
        return Async.map(loop, askAll(), this::statusOf);
    }

    /** It may be repeated, and changes nothing if the members' release has no higher level. */
    public CompletableFuture<UpgradeStatus> finalizeUpgrade() {
        return Async.then(loop, askAll(), replies -> {
            String obstacle = obstacleIn(replies);
            if (obstacle != null) {
                throw refusal(obstacle);
            }
            SortedMap<String, Long> generations = new TreeMap<>();
            replies.forEach((node, running) -> generations.put(node, running.generation));
            Finalize order = new Finalize(links.peers().level().release().level(), generations);
            return Async.then(
                    loop,
                    control.ask(FINALIZE, order, ControlView.PATIENCE_MS),
                    version ->
                            Async.map(loop, new Announcer(links, control).announce(version), _ -> statusOf(replies)));
        });
    }

    private CompletableFuture<SortedMap<String, Running>> askAll() {
        return links.relay().askAll(members(), PATIENCE_MS, RUNNING, true);
    }

    private List<String> members() {
        return control.map().nodes().stream().map(NodeAddress::id).toList();
    }

    private UpgradeStatus statusOf(Map<String, Running> replies) {
        return new UpgradeStatus(
                links.peers().level().value(),
                members().stream()
                        .map(node -> new UpgradeStatus.Member(node, releaseOf(node, replies)))
                        .toList(),
                obstacleIn(replies));
    }

    private static @Nullable Release releaseOf(String node, Map<String, Running> replies) {
        Running running = replies.get(node);
        return running == null ? null : running.release;
    }

    private @Nullable String obstacleIn(Map<String, Running> replies) {
        List<String> silent =
                members().stream().filter(node -> !replies.containsKey(node)).toList();
        if (!silent.isEmpty()) {
            return NodeAddress.named(silent.stream()) + " did not answer; start or remove every member that is down";
        }
        Release newest = replies.values().stream()
                .map(Running::release)
                .max(Comparator.comparingInt(Release::level))
                .orElseThrow();
        List<String> others = members().stream()
                .filter(node -> !newest.equals(releaseOf(node, replies)))
                .toList();
        return others.isEmpty()
                ? null
                : "release " + newest.title() + " is not running on " + NodeAddress.named(others.stream());
    }

    private static SuretyException refusal(String obstacle) {
        return new SuretyException(ErrorCode.CONFLICT, "the upgrade was not finalized, since " + obstacle);
    }
}
