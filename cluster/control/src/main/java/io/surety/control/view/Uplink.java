package io.surety.control.view;

import io.surety.control.ControlCalls;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Documents;
import io.surety.mesh.Leaders;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to the controller up the {@link StateTree}, whose links are open already. So however large the
 * cluster, few nodes call the controller, and they share its report with those below. Used on the main loop.
 */
final class Uplink {
    private static final long REPORT_KEPT_MS = 1_000;

    /** Nodes whose lists of members differ could pass a request round in a circle. */
    private static final int MAX_HOPS = 8;

    /** While there is no controller, the requests of many nodes are repeated less often. */
    private static final int MEMBERS_PER_GAP_MS = 5;

    private static final Method<Errand, byte[]> UP = new Method<>(
            "control.up",
            Network.Lane.URGENT,
            new Codec<>(
                    (out, errand) -> out.putString(errand.method)
                            .putBytes(errand.request)
                            .putVarint(errand.mapVersion)
                            .putVarint(errand.patienceMs)
                            .putVarint(errand.hops),
                    in -> new Errand(
                            in.getString(), in.getBytes(), in.getVarint(), in.getVarint(), in.getCount(MAX_HOPS))),
            Codec.BYTES);

    /** @param mapVersion that of the first asker, who must not be given a report from before it */
    private record Errand(String method, byte[] request, long mapVersion, long patienceMs, int hops) {}

    private record SharedReport(long askedAtMs, long mapVersion, CompletableFuture<byte[]> answer) {}

    private final Links links;
    private final Loop loop;
    private final Documents documents;
    private final Supplier<List<String>> controllers;
    private final Supplier<List<String>> parents;
    private @Nullable SharedReport report;

    Uplink(Links links, Supplier<List<String>> controllers, Supplier<List<String>> parents) {
        this.links = links;
        this.loop = links.platform().mainLoop();
        this.documents = new Documents(links.platform());
        this.controllers = controllers;
        this.parents = parents;
        links.rpc()
                .serve(UP, errand -> errand.method.equals(ControlCalls.REPORT.name()) ? share(errand) : pass(errand));
    }

    <Q, A> CompletableFuture<A> ask(Method<Q, A> method, Q request, long mapVersion, long patienceMs) {
        return carry(method, request, bytes -> pass(new Errand(method.name(), bytes, mapVersion, patienceMs, 0)));
    }

    /** The same, through a given node. */
    <Q, A> CompletableFuture<A> askThrough(String node, Method<Q, A> method, Q request, long patienceMs) {
        return carry(
                method,
                request,
                bytes -> links.rpc().call(node, UP, new Errand(method.name(), bytes, 0, patienceMs, 1)));
    }

    /** Completes on the main loop. */
    private <Q, A> CompletableFuture<A> carry(
            Method<Q, A> method, Q request, Function<byte[], CompletableFuture<byte[]>> send) {
        CompletableFuture<A> reply = Async.then(loop, documents.encodeRequest(method, request), send)
                .thenCompose(bytes -> documents.decodeReply(method, bytes));
        return Async.map(loop, reply, Function.identity());
    }

    private CompletableFuture<byte[]> share(Errand errand) {
        if (report == null
                || nowMs() - report.askedAtMs > REPORT_KEPT_MS
                || report.mapVersion < errand.mapVersion
                || report.answer.isCompletedExceptionally()) {
            report = new SharedReport(nowMs(), errand.mapVersion, pass(errand));
        }
        return report.answer.copy();
    }

    private CompletableFuture<byte[]> pass(Errand errand) {
        List<String> above = parents.get();
        List<String> top = controllers.get();
        long deadlineMs = nowMs() + errand.patienceMs;
        return above.equals(top) || top.contains(links.self()) || errand.hops == MAX_HOPS
                ? askController(errand, deadlineMs)
                : askParents(errand, links.rpc().nearestFirst(above), deadlineMs);
    }

    /** A parent that waits in vain for the controller uses up the time, so its failure sets off no further calls. */
    private CompletableFuture<byte[]> askParents(Errand errand, List<String> left, long deadlineMs) {
        Errand onward = new Errand(
                errand.method, errand.request, errand.mapVersion, Math.max(0, deadlineMs - nowMs()), errand.hops + 1);
        return Async.recover(loop, links.rpc().call(left.getFirst(), UP, onward), failure -> {
            long spareMs = deadlineMs - nowMs();
            if (failure.code() != ErrorCode.UNAVAILABLE || spareMs <= (left.size() > 1 ? 0 : errand.patienceMs / 2)) {
                throw failure;
            }
            return left.size() > 1
                    ? askParents(errand, left.subList(1, left.size()), deadlineMs)
                    : askController(errand, deadlineMs);
        });
    }

    private CompletableFuture<byte[]> askController(Errand errand, long deadlineMs) {

        Method<byte[], byte[]> method =
                new Method<>(errand.method, Network.Lane.URGENT, Codec.AS_IT_IS, Codec.AS_IT_IS);
        long gapMs = links.peers().size() / MEMBERS_PER_GAP_MS;
        return links.leaders()
                .call(ControlCalls.GROUP, controllers.get(), deadlineMs - nowMs(), gapMs, method, errand.request)
                .thenApply(Leaders.Reply::value);
    }

    private long nowMs() {
        return links.platform().clock().monotonicMs();
    }
}
