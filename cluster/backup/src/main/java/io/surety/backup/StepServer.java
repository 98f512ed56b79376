package io.surety.backup;

import io.surety.mesh.Async;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** A node's answers to {@link Step}s. Any thread may call. */
public final class StepServer {
    private final Loop loop;
    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new ConcurrentHashMap<>();

    public StepServer(Platform platform) {
        this.loop = loopOf(platform);
    }

    /** Megabytes are copied and checked on the one loop that no reading or result waits for. */
    static Loop loopOf(Platform platform) {
        return platform.controllerLoop();
    }

    public <Q, A> void serve(Step<Q, A> step, Loop on, Function<Q, CompletableFuture<A>> handler) {
        handlers.put(step.name(), message -> {
            Q request = Step.open(step.request(), message);
            return Async.map(
                    loop, Async.call(on, () -> handler.apply(request)), reply -> Step.seal(step.reply(), reply));
        });
    }

    public CompletableFuture<byte[]> call(String step, byte[] request) {
        Function<byte[], CompletableFuture<byte[]>> handler = handlers.get(step);
        return handler == null
                ? CompletableFuture.failedFuture(
                        new SuretyException(ErrorCode.NOT_FOUND, "a backup has no step " + step))
                : Async.call(loop, () -> handler.apply(request));
    }
}
