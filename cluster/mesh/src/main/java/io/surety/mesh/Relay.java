package io.surety.mesh;

import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Puts one question to many nodes, with few calls at each. A node cuts its list into runs, and hands each run to its
 * first node. If that one fails, one from the run's end stands in and cuts it the same way, so that one list always
 * takes nearly the same links, whoever asks. Any loop may call.
 */
public final class Relay {
    /** Each level gives up this much sooner than the one above, so that what it has gathered arrives in time. */
    private static final long RETURN_MS = 75;

    private static final int MOST_REPLIES_READ_ON_MAIN = 32;

    private static final Codec<List<String>> IDS = Codec.STRING.list();
    private static final Method<Errand, List<Answer<byte[]>>> RELAY = new Method<>(
            "relay",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, errand) -> IDS.write(
                            out.putString(errand.method)
                                    .putBytes(errand.request)
                                    .putVarint(errand.patienceMs),
                            errand.nodes),
                    in -> new Errand(in.getString(), in.getBytes(), in.getVarint(), IDS.read(in))),
            new Codec<Answer<byte[]>>(
                            (out, answer) -> out.putString(answer.node()).putBytes(answer.value()),
                            in -> new Answer<>(in.getString(), in.getBytes()))
                    .list());

    private final Platform platform;
    private final Loop loop;
    private final Rpc rpc;
    private final Peers peers;

    private record Errand(String method, byte[] request, long patienceMs, List<String> nodes) {}

    Relay(Platform platform, Rpc rpc, Peers peers) {
        this.platform = platform;
        this.loop = platform.mainLoop();
        this.rpc = rpc;
        this.peers = peers;
        rpc.serve(RELAY, errand -> run(errand, errand.nodes.indexOf(peers.self()) == 0));
    }

    /** The replies that came in time, by node. It never fails. A node may be asked more than once. */
    public <Q, A> CompletableFuture<SortedMap<String, A>> askAll(
            List<String> nodes, long patienceMs, Method<Q, A> method, Q request) {
        Errand errand = new Errand(method.name(), method.request().encode(request), patienceMs, nodes);
        // A thousand replies take as long to read as one large document.
        Loop reader = nodes.size() > MOST_REPLIES_READ_ON_MAIN ? platform.documentLoop() : loop;
        return Async.map(reader, Async.call(loop, () -> run(errand, false)), answers -> {
            SortedMap<String, A> replies = new TreeMap<>();
            answers.forEach(answer -> replies.put(answer.node(), method.reply().decode(answer.value())));
            return replies;
        });
    }

    private CompletableFuture<List<Answer<byte[]>>> run(Errand errand, boolean heads) {
        long deadlineMs = platform.clock().monotonicMs() + errand.patienceMs;
        List<CompletableFuture<List<Answer<byte[]>>>> parts = new ArrayList<>();
        List<String> others = errand.nodes.subList(heads ? 1 : 0, errand.nodes.size());
        if (heads) {
            parts.add(Async.map(
                    loop,
                    Async.call(loop, () -> rpc.callHere(errand.method, errand.request)),
                    reply -> List.of(new Answer<>(peers.self(), reply))));
        }
        int runs = Math.min(peers.fanOut(), others.size());
        for (int run = 0; run < runs; run++) {
            List<String> nodes = others.subList(run * others.size() / runs, (run + 1) * others.size() / runs);
            parts.add(handOver(errand, nodes, nodes.getFirst(), deadlineMs));
        }
        parts.replaceAll(part -> Async.orElse(Async.within(loop, errand.patienceMs, "replies", part), List.of()));
        return Async.map(
                loop,
                Async.all(loop, parts),
                all -> all.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<List<Answer<byte[]>>> handOver(
            Errand errand, List<String> run, String to, long deadlineMs) {
        long patienceMs = deadlineMs - platform.clock().monotonicMs() - RETURN_MS;
        if (patienceMs <= 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        CompletableFuture<List<Answer<byte[]>>> result = new CompletableFuture<>();
        Async.when(
                loop,
                rpc.call(to, RELAY, new Errand(errand.method, errand.request, patienceMs, run)),
                result::complete,
                _ -> {
                    List<String> rest =
                            run.stream().filter(node -> !node.equals(to)).toList();
                    rest.reversed().stream()
                            .filter(peers::reachable)
                            .findFirst()
                            .ifPresentOrElse(
                                    standIn -> loop.when(handOver(errand, rest, standIn, deadlineMs), result::complete),
                                    () -> result.complete(List.of()));
                });
        return result;
    }
}
