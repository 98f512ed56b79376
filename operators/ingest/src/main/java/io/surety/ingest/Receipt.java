package io.surety.ingest;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdict;
import io.surety.protocol.Verdicts;
import io.surety.protocol.keys.KeyIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's answer to a batch.
 *
 * @param elsewhere the rows, ascending, whose slides are its parent's or its children's. They have no verdict yet,
 *     though {@code verdicts} shows them as saved.
 * @param keyIds for the sender of a numbered batch
 * @param withKeys if a batch with key ids has rows elsewhere, all its rows as an encoded {@link ReadingBatch}
 */
public record Receipt(
        Verdicts verdicts,
        List<Integer> elsewhere,
        @Nullable KeyIds keyIds,
        byte @Nullable [] withKeys) {
    Receipt with(KeyIds told) {
        return new Receipt(verdicts, elsewhere, told, null);
    }

    Receipt with(ReadingBatch keyed) {
        return new Receipt(verdicts, elsewhere, null, keyed.encode());
    }

    /** Collects what became of a batch's rows, in any order. Those that it is not told of were saved. */
    public static final class Builder {
        private final int rows;
        private final Verdicts.Builder verdicts = new Verdicts.Builder();
        private final List<Integer> elsewhere = new ArrayList<>();

        public Builder(int rows) {
            this.rows = rows;
        }

        void give(int row, Verdict verdict, String detail) {
            verdicts.add(row, verdict, detail);
        }

        void give(int first, int last, Verdict verdict, String detail) {
            verdicts.add(first, last, verdict, detail);
        }

        void handBack(int row) {
            elsewhere.add(row);
        }

        /** Adds the receipt of a sub-batch, whose row i was row {@code sourceRows[i]} of this one. */
        public void scatter(Receipt part, int[] sourceRows) {
            verdicts.scatter(part.verdicts, sourceRows);
            part.elsewhere.forEach(row -> handBack(sourceRows[row]));
        }

        public Receipt build() {
            Collections.sort(elsewhere);
            return new Receipt(verdicts.build(rows), elsewhere, null, null);
        }
    }
}
