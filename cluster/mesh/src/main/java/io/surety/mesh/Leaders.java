package io.surety.mesh;

import io.surety.consensus.Group;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Carries requests to whichever replica leads a group, through failovers. Any loop may call. */
public final class Leaders {
    private static final long RETRY_DELAY_MS = 15;

    /** A group that has not answered for this long is no longer just electing a leader. */
    private static final long DETOUR_AFTER_MS = 600;

    private static final Codec<List<String>> IDS = Codec.STRING.list();
    private static final Codec<Envelope> ENVELOPE = new Codec<>(
            (out, envelope) -> IDS.write(
                    out.putString(envelope.group)
                            .putString(envelope.method)
                            .putBoolean(envelope.mayForward)
                            .putBytes(envelope.request),
                    envelope.passTo),
            in -> new Envelope(in.getString(), in.getString(), in.getBoolean(), in.getBytes(), IDS.read(in)));
    private static final Method<Envelope, byte[]> URGENT =
            new Method<>("leader", Network.Lane.URGENT, ENVELOPE, Codec.BYTES);
    private static final Method<Envelope, byte[]> BULK =
            new Method<>("leader.bulk", Network.Lane.BULK, ENVELOPE, Codec.BYTES);

    private final Platform platform;
    private final Loop loop;
    private final Rpc rpc;
    private final Peers peers;
    private final Map<String, Office> offices = new ConcurrentHashMap<>();
    private final Unanswered unanswered;
    private final Map<String, String> lastAnsweredBy = new ConcurrentHashMap<>();

    /** By group, the node that last got a request through when this one could not. */
    private final Map<String, String> detours = new ConcurrentHashMap<>();

    /** @param passTo empty, or the replicas that the sender cannot reach, if the receiver is only to pass the request to one */
    private record Envelope(String group, String method, boolean mayForward, byte[] request, List<String> passTo) {
        Envelope onward(boolean forward, List<String> replicas) {
            return new Envelope(group, method, forward, request, replicas);
        }
    }

    /** A reply, and whether an earlier attempt with an unknown outcome may also have run, or may yet. */
    public record Reply<A>(A value, boolean resent) {}

    /** What a local replica does for callers while it leads. */
    public static final class Office {
        private final Group<?> group;
        private final Loop loop;
        private final Documents documents;
        private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();

        private final Map<String, Function<?, ? extends CompletableFuture<?>>> direct = new ConcurrentHashMap<>();

        private Office(Group<?> group, Loop loop, Documents documents) {
            this.documents = documents;
            this.group = group;
            this.loop = loop;
        }

        /** The handler runs on the replica's loop. */
        public <Q, A> void serve(Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
            handlers.put(method.name(), documents.encoded(loop, method, handler));
        }

        /**
         * For a handler that any loop may call, and whose requests and replies never change. A caller on this node then
         * needs neither a copy of them nor a turn of the main loop.
         */
        public <Q, A> void serveDirectly(Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
            handlers.put(method.name(), method.encoded(handler));
            direct.put(method.name(), handler);
        }

        @SuppressWarnings("unchecked") // A name belongs to one method.
        private <Q, A> @Nullable Function<Q, CompletableFuture<A>> directHandlerOf(Method<Q, A> method) {
            return (Function<Q, CompletableFuture<A>>) direct.get(method.name());
        }
    }

    public Leaders(Platform platform, Rpc rpc, Peers peers) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.rpc = rpc;
        this.peers = peers;
        this.unanswered = new Unanswered(platform, peers.self());
        rpc.serve(URGENT, envelope -> receive(URGENT, envelope));
        rpc.serve(BULK, envelope -> receive(BULK, envelope));
    }

    public Office open(String name, Group<?> group, Loop replicaLoop) {
        Office office = new Office(group, replicaLoop, new Documents(platform));
        offices.put(name, office);
        return office;
    }

    public void close(String name) {
        offices.remove(name);
    }

    /** A group's leader as the local replica knows it, or else the node that last answered for it. */
    public @Nullable String known(String group) {
        Office office = offices.get(group);
        return office == null
                ? lastAnsweredBy.get(group)
                : office.group.status().leader();
    }

    /** The best guess at a group's leader, which is always a replica that seems reachable if there is one. */
    public String guess(String group, List<String> replicas) {
        // A local replica that is cut off from the leader knows less than the one that last passed a request on.
        return Stream.of(known(group), lastAnsweredBy.get(group))
                .filter(Objects::nonNull)
                .filter(peers::reachable)
                .findFirst()
                .orElseGet(() -> firstReachable(replicas));
    }

    /** Tries until the request gets an answer or a refusal, or until {@code patienceMs} has passed. */
    public <Q, A> CompletableFuture<Reply<A>> call(
            String group, List<String> replicas, long patienceMs, Method<Q, A> method, Q request) {
        return call(group, replicas, patienceMs, 0, method, request);
    }

    /** The same for a request that many nodes make at once, and so should repeat no sooner than {@code gapMs}. */
    public <Q, A> CompletableFuture<Reply<A>> call(
            String group, List<String> replicas, long patienceMs, long gapMs, Method<Q, A> method, Q request) {

        long deadlineMs = platform.clock().monotonicMs() + patienceMs;
        Delivery<Q, A> delivery =
                new Delivery<>(group, request, replicas, deadlineMs, Math.max(RETRY_DELAY_MS, gapMs), method);
        delivery.attempt();
        return delivery.result;
    }

    private String firstReachable(List<String> nodes) {
        return nodes.stream().filter(peers::reachable).findFirst().orElse(nodes.getFirst());
    }

    private CompletableFuture<byte[]> receive(Method<Envelope, byte[]> carrier, Envelope envelope) {
        peers.requireMajority();
        if (!envelope.passTo.isEmpty()) {
            return rpc.call(firstReachable(envelope.passTo), carrier, envelope.onward(true, List.of()));
        }
        Office office = offices.get(envelope.group);
        if (office != null) {
            Function<byte[], CompletableFuture<byte[]>> handler = office.handlers.get(envelope.method);
            if (office.group.leads() && handler != null) {
                return unanswered.watch(envelope.group, office.group, handler.apply(envelope.request));
            }
            // One more hop reaches a leader that the caller does not know, or cannot reach itself.
            String leader = office.group.status().leader();
            if (envelope.mayForward && leader != null && !leader.equals(peers.self())) {
                return rpc.call(leader, carrier, envelope.onward(false, List.of()));
            }
        }
        return Async.unavailable(envelope.group + " has no leader just now");
    }

    private final class Delivery<Q, A> {
        private final String group;
        private final Q request;
        private @Nullable Envelope envelope;
        private final List<String> replicas;
        private final long deadlineMs;
        private final long gapMs;
        private final Method<Q, A> method;
        private final CompletableFuture<Reply<A>> result = new CompletableFuture<>();
        private final long startMs = platform.clock().monotonicMs();
        private int failures;

        Delivery(String group, Q request, List<String> replicas, long deadlineMs, long gapMs, Method<Q, A> method) {
            this.group = group;
            this.request = request;
            this.replicas = replicas;
            this.deadlineMs = deadlineMs;
            this.gapMs = gapMs;
            this.method = method;
        }

        void attempt() {
            Office office = offices.get(group);
            Function<Q, CompletableFuture<A>> handler = office == null ? null : office.directHandlerOf(method);
            if (office == null || handler == null || !office.group.leads() || !peers.hasMajority()) {
                attemptByMail();
                return;
            }
            CompletableFuture<A> reply = unanswered.watch(group, office.group, handler.apply(request));
            var _ = reply.whenComplete((value, failure) -> {
                if (failure == null) {
                    result.complete(new Reply<>(value, failures > 0));
                } else {
                    Async.when(loop, reply, _ -> {}, this::retry);
                }
            });
        }

        private void attemptByMail() {
            if (envelope == null) {
                envelope = new Envelope(
                        group, method.name(), true, method.request().encode(request), List.of());
            }
            List<String> silent =
                    replicas.stream().filter(node -> !peers.reachable(node)).toList();
            String detour = detour(silent);
            if (detour != null) {
                send(detour, envelope.onward(true, silent), detours);
                return;
            }
            // Every other retry goes round the replicas, in case this node's idea of the leader is stale.
            String node = failures % 2 == 0 || failures == 1
                    ? guess(group, replicas)
                    : replicas.get(failures / 2 % replicas.size());
            send(node, envelope, lastAnsweredBy);
        }

        /** A node outside the group to send through, if cut links may be what keeps this one from the leader. */
        private @Nullable String detour(List<String> silent) {
            if (silent.isEmpty()) {
                detours.remove(group);
                return null;
            }
            if (failures == 0) {
                return detours.get(group);
            }
            boolean stuck =
                    2 * silent.size() > replicas.size() || platform.clock().monotonicMs() - startMs > DETOUR_AFTER_MS;
            // The other attempts find a new leader, and have the silent replicas watched.
            if (!stuck || failures % 3 != 1) {
                return null;
            }
            List<String> others = peers.nearby().stream()
                    .filter(node -> !replicas.contains(node))
                    .toList();
            return others.isEmpty() ? null : others.get(failures / 3 % others.size());
        }

        private void send(String node, Envelope sent, Map<String, String> answeredBy) {
            Async.when(
                    loop,
                    rpc.call(node, method.lane() == Network.Lane.BULK ? BULK : URGENT, sent),
                    reply -> {
                        answeredBy.put(group, node);
                        result.complete(new Reply<>(method.reply().decode(reply), failures > 0));
                    },
                    this::retry);
        }

        private void retry(SuretyException failure) {
            failures++;
            lastAnsweredBy.remove(group);
            detours.remove(group);
            if (failure.code() == ErrorCode.UNAVAILABLE
                    && platform.clock().monotonicMs() < deadlineMs
                    && !peers.cutOff()) {
                loop.schedule(gapMs, this::attempt);
            } else if (failure.code() == ErrorCode.OVERLOADED && failures > 1) {
                // Callers take overload to mean that no attempt can still run.
                result.completeExceptionally(SuretyException.unavailable(failure.detail()));
            } else if (failure.code() == ErrorCode.STALE_IDS && failures > 1) {
                // The same goes for stale ids, but their sender has to hear of them.
                result.completeExceptionally(new SuretyException(
                        ErrorCode.STALE_IDS, failure.detail() + "; it was tried again, " + Verdicts.MAY_HAVE_COUNTED));
            } else {
                result.completeExceptionally(failure);
            }
        }
    }
}
