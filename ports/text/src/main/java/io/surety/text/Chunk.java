package io.surety.text;

import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Verdicts;
import java.util.List;

/**
 * Consecutive data rows of a text, numbered from 0. Blank lines are not rows.
 *
 * @param readings the rows that could be read
 * @param rowOfReading the row that each of those came from; may be longer than the batch
 * @param invalid the other rows, one in each run
 * @param lineOfRow each row's line in the text, from 1; may be longer than the chunk
 * @param textOfRow if {@link TextOptions#keepText} asks for it, each row's text for each of the stream's columns, and
 *     then what those cannot hold, such as a line that could not be split
 */
public record Chunk(
        ReadingBatch readings,
        int[] rowOfReading,
        List<Verdicts.Run> invalid,
        long[] lineOfRow,
        List<List<String>> textOfRow) {
    /** In the detail of a row that is refused only until an option says which way is meant. */
    public static final String TWO_WAYS = "could be read two ways";

    /** The last column of a file of refused rows. Beside text in it, neither a null nor a decimal mark is assumed. */
    public static final String SET_ASIDE = "refused_text";

    /** The time of a table's row that has none, until its sender dates it. See {@link TextSeries#takeUndated}. */
    public static final long UNDATED = Long.MIN_VALUE;

    public int rows() {
        return readings.size() + invalid.size();
    }
}
