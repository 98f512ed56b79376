package io.surety.control.history;

import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Links;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has neighbours store this node's counts of refusals, so that they outlive its disk. Used on the main loop. */
final class RefusalCopier {
    private static final Method<NodeRun.Copy, Boolean> STORE =
            new Method<>("refusals.copy", Network.Lane.URGENT, NodeRun.Copy.CODEC, Codec.BOOLEAN);

    private static final int NEIGHBOURS = 2;

    /** The second is asked once the first has taken this long, so one that has just died delays an answer little. */
    private static final long FIRST_NEIGHBOUR_MS = 25;

    private final Links links;
    private final Supplier<NodeRun.Ended> counts;
    private final SharedSave saves;

    RefusalCopier(Links links, RefusalFile file, Supplier<NodeRun.Ended> counts) {
        this.links = links;
        this.counts = counts;
        this.saves = new SharedSave(links.platform().mainLoop(), this::send);
        links.rpc()
                .serve(
                        STORE,
                        copy -> file.keep(copy).thenApply(stored -> {
                            if (!stored) {
                                throw new SuretyException(
                                        ErrorCode.OVERLOADED, links.self() + " cannot store counts now");
                            }
                            return true;
                        }));
    }

    /** Completes once another disk has all that has been counted so far, or has had its chance. It never fails. */
    CompletableFuture<Boolean> copy() {
        return saves.ask();
    }

    private CompletableFuture<Boolean> send() {
        List<String> neighbours =
                links.peers().nearby().stream().limit(NEIGHBOURS).toList();
        CompletableFuture<Answer<Boolean>> stored = links.rpc()
                .askInTurn(neighbours, FIRST_NEIGHBOUR_MS, STORE, new NodeRun.Copy(links.self(), counts.get()));
        return Async.within(
                links.platform().mainLoop(), SharedSave.PATIENCE_MS, "a neighbour", stored.thenApply(Answer::value));
    }
}
