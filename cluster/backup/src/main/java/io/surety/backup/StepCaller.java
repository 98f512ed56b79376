package io.surety.backup;

import java.util.concurrent.CompletableFuture;

/** The command's way to one node's {@link StepServer}. */
public interface StepCaller {
    /** Fails with {@link io.surety.protocol.SuretyException}, or may never complete. */
    CompletableFuture<byte[]> call(String step, byte[] request);
}
