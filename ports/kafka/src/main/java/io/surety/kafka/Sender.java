package io.surety.kafka;

import io.surety.client.LeasedWriter;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What a delivery needs of a {@link LeasedWriter}. */
interface Sender {
    CompletableFuture<Verdicts> send(ReadingBatch readings);

    void renewIf(BooleanSupplier stillMine);

    static Sender of(LeasedWriter leased) {
        return new Sender() {
            @Override
            public CompletableFuture<Verdicts> send(ReadingBatch readings) {
                return leased.writer().send(readings);
            }

            @Override
            public void renewIf(BooleanSupplier stillMine) {
                leased.renewIf(stillMine);
            }
        };
    }
}
