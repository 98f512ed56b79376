package io.surety.simulation.clients;

import io.surety.api.Gateway;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import io.surety.protocol.numbered.NumberedFormat;
import io.surety.protocol.numbered.NumberedWriter;
import io.surety.protocol.numbered.Proof;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Sends by the ids that it has learned. Unlike the Java client it trusts each until it is refused, at any age and any partition. */
public final class KnownIds {
    private final Map<List<Object>, Integer> ids = new HashMap<>();

    public int size() {
        return ids.size();
    }

    /** One attempt. If it fails with {@code stale_ids}, the next has the batch's keys. */
    public CompletableFuture<Verdicts> send(Gateway gateway, long streamId, int partition, ReadingBatch batch) {
        List<List<Object>> keys =
                IntStream.range(0, batch.size()).mapToObj(batch::keyOf).toList();
        int[] known = keys.stream()
                .mapToInt(key -> ids.getOrDefault(key, NumberedFormat.NO_ID))
                .toArray();
        long proof = IntStream.range(0, known.length)
                .filter(row -> known[row] != NumberedFormat.NO_ID)
                .mapToLong(row -> Proof.of(digestOf(keys.get(row)), known[row]))
                .sum();
        NumberedWriter.Written written = new NumberedWriter(batch.schema()).write(batch, known, proof);
        return gateway.ingestAndTeach(streamId, partition, written.bytes(), null)
                .whenComplete((_, thrown) -> {
                    if (thrown != null
                            && (thrown instanceof SuretyException ? thrown : thrown.getCause())
                                    instanceof SuretyException failure
                            && failure.code() == ErrorCode.STALE_IDS) {
                        keys.forEach(ids::remove);
                    }
                })
                .thenApply(taught -> {
                    for (int at = 0; at < taught.ids().length; at++) {
                        int id = taught.ids()[at];
                        ids.compute(
                                keys.get(written.sourceRow().applyAsInt(written.numbered() + at)),
                                (_, _) -> id == NumberedFormat.NO_ID ? null : id);
                    }
                    return written.inSourceOrder(taught.verdicts());
                });
    }

    private static long digestOf(List<Object> key) {
        long digest = Proof.SEED;
        for (Object part : key) {
            digest = Proof.fold(digest, part instanceof String text ? Proof.partOf(Proof.SEED, text) : (Long) part);
        }
        return digest;
    }
}
