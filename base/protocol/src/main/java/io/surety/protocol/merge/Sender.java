package io.surety.protocol.merge;

import io.surety.protocol.SuretyException;
import io.surety.protocol.Verdicts;
import org.jspecify.annotations.Nullable;

/** Hears what becomes of its rows in each {@link MergedBatch} that holds some. Rows go by its own numbers. */
public interface Sender {
    /** Records the verdict of a row that was not saved. */
    void note(int row, Verdicts.Run run);

    /** Records that a row has no verdict. It is {@link #answered} all the same. */
    void fail(int row, SuretyException cause);

    /** One batch has ended, which held rows[from, to). The array does not change afterwards. */
    void answered(int[] rows, int from, int to);

    /** Why it has failed as a whole, if it has. */
    default @Nullable SuretyException failure() {
        return null;
    }
}
