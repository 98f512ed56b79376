package io.surety.text;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.text.TextOptions.DoubtfulHour;
import io.surety.text.TextOptions.RepeatedHour;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A pipe's rows are sent before the later ones are seen. This stops it at a row that would have changed how a file's
 * earlier rows are read, and names those.
 */
final class PipeDoubts {
    /** The first and last line that rest on one assumption. */
    private static final class Span {
        long first;
        long last;

        void add(long line) {
            first = first == 0 ? line : first;
            last = line;
        }

        SuretyException contradictedAt(long line, String what, String doubt, String advice) {
            String earlier = first == 0
                    ? ""
                    : " The lines before it were sent, and in "
                            + (first == last ? "line " + first : "lines " + first + " to " + last) + " " + doubt + ".";
            return new SuretyException(
                    ErrorCode.BAD_REQUEST, "line " + line + " contradicts " + what + "." + earlier + " " + advice);
        }
    }

    private final StreamSchema schema;
    private final DecimalMarks marks;
    /** 1 or -1 if each key's rows have a stated order, and yet an option puts all repeated times in one hour. Otherwise 0. */
    private final int direction;

    private final Map<List<Object>, Long> repeatedTimesMs = new HashMap<>();
    private final Span marked = new Span();
    private final Span placed = new Span();
    private long assumptions;

    PipeDoubts(StreamSchema schema, TextOptions options, DecimalMarks marks) {
        this.schema = schema;
        this.marks = marks.ofPipe();
        boolean inOneHour =
                options.doubtfulHour() == DoubtfulHour.FIRST || options.doubtfulHour() == DoubtfulHour.SECOND;
        direction = !inOneHour || options.repeatedHour() == null
                ? 0
                : options.repeatedHour() == RepeatedHour.NEWEST_FIRST ? -1 : 1;
    }

    /** Follows each row, valid or not. */
    void checkMarks(long line) {
        if (marks.isContradicted()) {
            throw marked.contradictedAt(
                    line,
                    "the decimal mark that the pipe was read with",
                    "a number such as 1.500 may have been a thousand times too small",
                    "Use the option decimal-point or decimal-comma.");
        } else if (marks.assumptions() > assumptions) {
            assumptions = marks.assumptions();
            marked.add(line);
        }
    }

    /** Follows each reading whose time occurs twice, once it has been placed. */
    void checkOrder(long line, ReadingBatch batch, int reading) {
        if (direction == 0) {
            return;
        }
        long timeMs = batch.longs(schema.timeColumn())[reading];
        Long beforeMs = repeatedTimesMs.put(batch.keyOf(reading), timeMs);
        // With no sequence, a key's second row of one time may be the other hour's.
        if (beforeMs != null
                && (timeMs == beforeMs ? schema.sequenceColumn() < 0 : direction * (timeMs - beforeMs) < 0)) {
            throw placed.contradictedAt(
                    line,
                    "the option repeated-hour, if doubtful-hour puts all its key's repeated times in one hour",
                    "a time may have been an hour off",
                    "Load a file, whose order can place them, or give the times offsets.");
        }
        RepeatedTimes.requireRoomFor(repeatedTimesMs.size(), repeatedTimesMs.size());
        placed.add(line);
    }
}
