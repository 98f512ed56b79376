package io.surety.cluster.gateway;

import io.surety.ingest.Receipt;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A sender's route is only a hint. After every disk has gone back, it may even give a partition's number to other keys than
 * the cluster now does.
 */
final class Misrouted {
    private Misrouted() {}

    /** Takes back a partition's verdicts on the rows that are not its own, so that they go where they belong. */
    static Receipt handBack(Receipt receipt, HashRange keys, ReadingBatch batch) {
        IntPredicate own = row -> keys.contains(batch.hashOf(row));
        Verdicts.Builder verdicts = new Verdicts.Builder();
        for (Verdicts.Run run : receipt.verdicts().runs()) {
            IntStream.rangeClosed(run.first(), run.last())
                    .filter(own)
                    .forEach(row -> verdicts.add(row, run.verdict(), run.detail()));
        }
        Set<Integer> elsewhere = new TreeSet<>(receipt.elsewhere());
        IntStream.range(0, batch.size()).filter(own.negate()).forEach(elsewhere::add);
        return new Receipt(verdicts.build(batch.size()), List.copyOf(elsewhere), receipt.sentBack());
    }
}
