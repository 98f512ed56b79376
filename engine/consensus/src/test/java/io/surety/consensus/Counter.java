package io.surety.consensus;

import java.util.concurrent.CompletableFuture;

/** Counts commands, up to 127. */
class Counter implements ReplicatedMachine<Long> {
    byte count;

    @Override
    public Long apply(long index, byte[] command) {
        return (long) ++count;
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        return CompletableFuture.completedFuture(new byte[] {count});
    }

    @Override
    public void restore(byte[] snapshot) {
        count = snapshot[0];
    }
}
