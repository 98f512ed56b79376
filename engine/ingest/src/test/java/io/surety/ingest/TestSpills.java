package io.surety.ingest;

import io.surety.ingest.replica.SpillPlace;
import io.surety.protocol.SuretyException;
import io.surety.storage.SlideLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The spills of a replica with no peers. */
public record TestSpills(Supplier<SlideLog> opened) implements SpillPlace {
    public static SlideLog unwanted() {
        throw new AssertionError("a partition that holds nothing has no spills");
    }

    @Override
    public SlideLog log() {
        return opened.get();
    }

    @Override
    public CompletableFuture<byte[]> ask(@Nullable String first, byte[] request) {
        return CompletableFuture.failedFuture(SuretyException.unavailable("there is no other replica"));
    }
}
