package io.surety.cluster.gateway;

import io.surety.ingest.Receipt;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A sender's route is only a hint. After every disk has gone back, it may even give a partition's number to other keys than
 * the cluster now does.
 */
final class Misrouted {
    private Misrouted() {}

    /** Takes back a partition's verdicts on the rows that are not its own, which it calls invalid, so that they go where they belong. */
    static Receipt handBack(Receipt receipt, HashRange keys, ReadingBatch batch) {
        Verdicts.Builder verdicts = new Verdicts.Builder();
        Set<Integer> elsewhere = new TreeSet<>(receipt.elsewhere());
        for (Verdicts.Run run : receipt.verdicts().runs()) {
            for (int row = run.first(); row <= run.last(); row++) {
                if (run.verdict() == Verdict.INVALID && !keys.contains(batch.hashOf(row))) {
                    elsewhere.add(row);
                } else {
                    verdicts.add(row, run.verdict(), run.detail());
                }
            }
        }
        return new Receipt(verdicts.build(batch.size()), List.copyOf(elsewhere), receipt.sentBack());
    }
}
