package io.surety.mesh;

import io.surety.api.Redundancy;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Requests and replies between nodes, this one included. Any loop may call; handlers start on the main loop. */
public final class Rpc {
    static final long TIMEOUT_MS = 10_000;
    /** Longer than a call waits for the next slide, so that a healthy cluster makes few enquiries. */
    private static final long ENQUIRE_AFTER_MS = 1_200;

    private static final long ENQUIRY_PERIOD_MS = 400;
    private static final ErrorCode[] CODES = ErrorCode.values();

    private final Loop loop;
    private final Clock clock;
    private final Messenger messenger;
    private final Peers peers;
    private final Responder responder;
    private final Detours detours;
    private final Timeouts timeouts;
    private final Documents documents;
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    private volatile Set<String> cold = Set.of();
    private long nextCallId;

    /**
     * Who else is asked the same.
     *
     * @param hedged whether they were asked at the same time, so that nobody waits for this one to fail
     */
    private record Rivals(boolean hedged, BooleanSupplier haveAnswered) {
        static final Rivals NONE = new Rivals(false, () -> false);
    }

    private record Call<A>(String node, Method<?, A> method, long sentMs, Rivals rivals, CompletableFuture<A> result) {
        void complete(ByteReader reply) {
            try {
                if (rivals.haveAnswered.getAsBoolean()) {
                    result.completeExceptionally(SuretyException.unavailable("another replica answered first"));
                } else if (reply.getBoolean()) {
                    result.complete(method.reply().readAll(reply));
                } else {
                    result.completeExceptionally(
                            new SuretyException(CODES[reply.getCount(CODES.length - 1)], reply.getString()));
                }
            } catch (MalformedBytesException e) {
                result.completeExceptionally(Responder.malformed("the reply from " + node, e));
            }
        }
    }

    public Rpc(Platform platform, Messenger messenger, Peers peers) {
        this.loop = platform.mainLoop();
        this.clock = platform.clock();
        this.messenger = messenger;
        this.peers = peers;
        this.timeouts = new Timeouts(clock);
        this.documents = new Documents(platform);
        this.responder = new Responder(platform, messenger);
        this.detours = new Detours(loop, this, peers);
        // Ids start at random, so that no reply to another run or node is taken for this one's.
        this.nextCallId = platform.random().nextLong();
        messenger.handle(Messenger.Kind.REPLY, this::onReply);
        loop.schedule(ENQUIRY_PERIOD_MS, this::enquire);
        peers.onUnreachable(this::abandonCallsTo);
        peers.watchWhileAwaited(this::awaited);
    }

    public <Q, A> void serve(Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
        responder.serve(method, handler);
    }

    /** Fails once the node stops answering pings, or the request or its reply proves lost. The request may have run even so. */
    public <Q, A> CompletableFuture<A> call(String node, Method<Q, A> method, Q request) {
        return Async.call(loop, () -> begin(node, method, request, Rivals.NONE));
    }

    /** Called on the main loop. */
    private <Q, A> CompletableFuture<A> begin(String node, Method<Q, A> method, Q request, Rivals rivals) {
        CompletableFuture<A> result = new CompletableFuture<>();
        Async.run(
                () -> timeouts.watch(
                        node,
                        node.equals(peers.self())
                                ? responder.callHere(method, request)
                                : peers.approach(node, () -> send(node, method, request, rivals))),
                result);
        return result;
    }

    /**
     * Asks replicas that would all give the same answer, and takes the first. The next one is asked when the last has
     * failed, or has been silent for {@code patienceMs}; with 0 all are asked at once.
     */
    public <Q, A> CompletableFuture<Answer<A>> askAny(
            List<String> replicas, long patienceMs, Method<Q, A> method, Q request) {
        return askInTurn(nearestFirst(replicas), patienceMs, method, request);
    }

    /** Names the nodes that are cold, and so are asked last by the others. */
    public void askLast(Set<String> nodes) {
        cold = nodes;
    }

    /** Like {@link #askAny}, in the order given. */
    public <Q, A> CompletableFuture<Answer<A>> askInTurn(
            List<String> replicas, long patienceMs, Method<Q, A> method, Q request) {
        return askInTurn(replicas, 1, patienceMs, method, request);
    }

    /** The same, but that the first so many are asked at once. */
    public <Q, A> CompletableFuture<Answer<A>> askInTurn(
            List<String> replicas, int first, long patienceMs, Method<Q, A> method, Q request) {
        boolean detour = mayBeCutFromMost(replicas);
        long waitMs = detour || patienceMs == 0 ? 0 : patienceMs + peers.extraPatienceMs();
        CompletableFuture<Answer<A>> result = new CompletableFuture<>();
        Rivals rivals = new Rivals((waitMs == 0 || first > 1) && replicas.size() > 1, result::isDone);
        Race<A> race = new Race<>(
                loop,
                coldLast(replicas),
                waitMs,
                node -> detour ? beginAnyWay(node, method, request, rivals) : begin(node, method, request, rivals),
                result);
        loop.execute(() -> {
            replicas.forEach(peers::mayCall);
            race.start(first);
        });
        return result;
    }

    /** This node keeps its place. While it is cold, its own work matters only if a warm one has fallen silent. */
    private List<String> coldLast(List<String> replicas) {
        Set<String> nodes = cold;
        return nodes.isEmpty()
                ? replicas
                : replicas.stream()
                        .sorted(Comparator.comparing(node -> nodes.contains(node) && !node.equals(peers.self())))
                        .toList();
    }

    /** Goes on with the replica that gave an {@link Answer}, which may have come through another node. */
    public <Q, A> CompletableFuture<A> followUp(String node, Method<Q, A> method, Q request) {
        return Async.call(loop, () -> beginAnyWay(node, method, request, Rivals.NONE));
    }

    private <Q, A> CompletableFuture<A> beginAnyWay(String node, Method<Q, A> method, Q request, Rivals rivals) {
        CompletableFuture<A> direct = begin(node, method, request, rivals);
        return peers.reachable(node) ? direct : Async.recover(loop, direct, _ -> detours.call(node, method, request));
    }

    /** The replica that is left may then be as cut off from the others as this node is, and never get the answer. */
    private boolean mayBeCutFromMost(List<String> replicas) {
        return replicas.size() >= Redundancy.ONE.voters()
                && 2 * replicas.stream().filter(peers::reachable).count() < replicas.size()
                && peers.hasMajority();
    }

    /**
     * Like {@link #askAny}, for work that any node can do. This node stands in only if most of the others are lost. Were it
     * to do so when they are merely behind, all askers would go past them at once. Nor does it while it is cut off, when
     * all of them seem lost.
     */
    public <Q, A> CompletableFuture<A> askAnyOrSelf(
            List<String> nodes, long patienceMs, Method<Q, A> method, Q request) {
        return orSelf(askAny(nodes, patienceMs, method, request), nodes, method, request);
    }

    /** The same, for nodes that have been asked in some other way. */
    public <Q, A> CompletableFuture<A> orSelf(
            CompletableFuture<Answer<A>> asked, List<String> nodes, Method<Q, A> method, Q request) {
        return Async.recover(loop, asked.thenApply(Answer::value), refusal -> {
            if (!peers.hasMajority()
                    || 2 * nodes.stream().filter(peers::reachable).count() >= nodes.size()) {
                throw refusal;
            }
            return call(peers.self(), method, request);
        });
    }

    /** This node first. Otherwise nodes start at different replicas, which spreads the load and the risk. */
    public List<String> nearestFirst(List<String> replicas) {
        List<String> order = new ArrayList<>(replicas);
        int own = order.indexOf(peers.self());
        Collections.rotate(order, own >= 0 ? -own : peers.self().hashCode());
        return order;
    }

    /** Calls this node with an encoded request. Used on the main loop. */
    CompletableFuture<byte[]> callHere(String method, byte[] request) {
        return responder.callHere(method, request);
    }

    private <Q, A> CompletableFuture<A> send(String node, Method<Q, A> method, Q request, Rivals rivals) {
        long id = nextCallId++;
        CompletableFuture<A> result = new CompletableFuture<>();
        messenger.send(
                node,
                method.lane(),
                Messenger.Kind.REQUEST,
                out -> method.request().write(out.putLong(id).putString(method.name()), request));
        calls.put(id, new Call<>(node, method, clock.monotonicMs(), rivals, result));

        return result;
    }

    private Stream<String> awaited() {
        long overdueMs = clock.monotonicMs() - ENQUIRE_AFTER_MS;
        return calls.values().stream()
                .filter(call -> !call.result.isDone() && (!call.rivals.hedged || call.sentMs <= overdueMs))
                .map(Call::node);
    }

    /** A connection that breaks and is made again loses messages, though its node never seems silent. */
    private void enquire() {
        timeouts.sweep();
        calls.values().removeIf(call -> call.result.isDone());
        long sentByMs = clock.monotonicMs() - ENQUIRE_AFTER_MS;
        record Route(String node, Network.Lane lane) {}
        Map<Route, List<Long>> overdue = new LinkedHashMap<>();
        calls.forEach((id, call) -> {
            if (call.sentMs <= sentByMs) {
                overdue.computeIfAbsent(new Route(call.node, call.method.lane()), _ -> new ArrayList<>())
                        .add(id);
            }
        });
        // The enquiry follows its requests on their lane, and its answer follows their replies.
        overdue.forEach((route, ids) -> messenger.send(route.node, route.lane, Messenger.Kind.ENQUIRY, out -> {
            out.putBoolean(route.lane == Network.Lane.BULK);
            ids.forEach(out::putLong);
        }));
        loop.schedule(ENQUIRY_PERIOD_MS, this::enquire);
    }

    private void onReply(String from, ByteReader message) {
        Call<?> call = calls.remove(message.getLong());
        if (call != null && Documents.isLong(call.method, message.remaining())) {
            ByteReader kept = new ByteReader(message.getRaw(message.remaining()));
            documents.execute(() -> call.complete(kept));
        } else if (call != null) {
            call.complete(message);
        }
    }

    private void abandonCallsTo(String node) {
        for (Call<?> call : List.copyOf(calls.values())) {
            if (call.node.equals(node)) {
                call.result.completeExceptionally(SuretyException.unavailable("node " + node + " stopped answering"));
            }
        }
    }
}
