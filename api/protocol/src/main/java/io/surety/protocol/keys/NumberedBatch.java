package io.surety.protocol.keys;

import io.surety.protocol.ErrorCode;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.ArrayList;
import java.util.List;

/**
 * A batch in which known keys are replaced by their ids. Its rows are those of the runs, and then the strangers, which keep
 * their keys.
 *
 * <p>A partition gives an id to another key only once its floor has reached the key's newest reading. Whoever numbers a
 * batch uses only keys that have a saved reading past some slide, so the ids hold wherever the floor has not passed that.
 *
 * <pre>batch = version, rows, table, that slide, the number of runs, runs, strangers</pre>
 *
 * @param table names the key table that the ids are from
 * @param activeAfter that slide
 * @param strangers an encoded {@link ReadingBatch}
 */
public record NumberedBatch(long table, long activeAfter, List<Run> runs, byte[] strangers) {
    /** No table has this name. */
    public static final long NO_TABLE = 0;

    /** Whether the bytes are of this kind, and not a {@link ReadingBatch}. Only then does the sender want ids back. */
    public static boolean isOne(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == ReadingBatch.NUMBERED_VERSION;
    }

    /** Also takes a {@link ReadingBatch}, as all strangers. Neither runs nor strangers are decoded. */
    public static NumberedBatch decode(byte[] encoded) {
        if (!isOne(encoded)) {
            return new NumberedBatch(NO_TABLE, Long.MAX_VALUE, List.of(), encoded);
        }
        ByteReader in = new ByteReader(encoded, 1, encoded.length - 1);
        int rows = in.getCount(ReadingBatch.MAX_ROWS);
        long table = in.getLong();
        long activeAfter = in.getSigned();
        List<Run> runs = new ArrayList<>();
        for (int left = in.getCount(rows); left > 0; left--) {
            runs.add(Run.read(in));
        }
        NumberedBatch batch = new NumberedBatch(table, activeAfter, runs, in.getRaw(in.remaining()));
        if (batch.rows() != rows) {
            throw new MalformedBytesException("it declares " + rows + " rows, but has " + batch.rows());
        }
        return batch;
    }

    /** Whether its ids still mean the same keys, in a table that has this floor. */
    public boolean holdsAt(long floor) {
        return runs.isEmpty() || floor <= activeAfter;
    }

    public int numberedRows() {
        int rows = 0;
        for (Run run : runs) {
            rows += run.rows();
        }
        return rows;
    }

    public int rows() {
        return numberedRows() + ReadingBatch.rowCount(strangers);
    }

    /** The rows, for a reader that has no key table. Throws {@link ErrorCode#STALE_KEY_IDS} if any has only its id. */
    public ReadingBatch requireKeys(StreamSchema schema) {
        if (!runs.isEmpty()) {
            throw new SuretyException(ErrorCode.STALE_KEY_IDS, "the batch's partition has been split; send its keys");
        }
        return ReadingBatch.decode(schema, strangers);
    }

    public byte[] encode() {
        int bytes = 32 + strangers.length;
        for (Run run : runs) {
            bytes += run.heapBytes();
        }
        ByteWriter out = new ByteWriter(bytes).putByte(ReadingBatch.NUMBERED_VERSION);
        out.putVarint(rows()).putLong(table).putSigned(activeAfter).putVarint(runs.size());
        runs.forEach(run -> run.write(out));
        return out.putRaw(strangers, 0, strangers.length).toBytes();
    }
}
