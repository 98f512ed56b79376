package io.surety.bench.mqtt;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import io.surety.workload.PlugStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Splits a batch into runs of rows that have one sender, and joins their verdicts. */
final class Runs {
    private Runs() {}

    static <S> CompletableFuture<Verdicts> send(
            ReadingBatch batch,
            LongFunction<S> senderOfHome,
            BiFunction<S, ReadingBatch, CompletableFuture<Verdicts>> send) {
        int rows = batch.size();
        long[] homes = batch.longs(PlugStream.HOME);
        Verdicts.Builder verdicts = new Verdicts.Builder();
        List<CompletableFuture<Void>> answers = new ArrayList<>();
        for (int from = 0, to = 1; from < rows; from = to++) {
            S sender = senderOfHome.apply(homes[from]);
            while (to < rows && (homes[to] == homes[to - 1] || sender.equals(senderOfHome.apply(homes[to])))) {
                to++;
            }
            int[] own = IntStream.range(from, to).toArray();
            answers.add(send.apply(sender, batch.select(own)).thenAccept(part -> {
                synchronized (verdicts) {
                    verdicts.scatter(part, own);
                }
            }));
        }
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> verdicts.build(rows));
    }
}
