package io.surety.ingest.machine;

import io.surety.ingest.Extract;
import io.surety.protocol.HashRange;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.StreamSchema;

/**
 * Cuts a table into {@link Extract}s, for a split's child or a join. Each key's rows come in order. A large slide is shared
 * out by buckets, which {@link Extract#skipped} counts, so any replica can go on where another stopped.
 */
public final class TableExtracts {
    /** A few milliseconds of work. */
    private static final int MAX_ROWS = 1 << 13;

    private static final int MAX_SLIDES = 1_024;

    private final TableHistory table;
    private final HashRange keys;
    private final int mostBytes;
    private final ReadingBatch rows;
    private final int[] textColumns;
    private long scanned;
    private long bytes;

    public TableExtracts(TableHistory table, StreamSchema schema, HashRange keys, int mostBytes) {
        this.table = table;
        this.keys = keys;
        this.mostBytes = mostBytes;
        rows = new ReadingBatch(schema, 0);
        textColumns = schema.textColumns();
    }

    /** What the extract after this one skips. One that stops within a slide does so just after a bucket that gave rows. */
    public static int bucketsGiven(StreamSchema schema, Extract extract) {
        if (extract.batches().isEmpty()) {
            return 0;
        }
        ReadingBatch last = ReadingBatch.decode(schema, extract.batches().getLast());
        long lastSlide = Math.max(extract.after() + 1, StreamSchema.slideOf(last.latestMs()));
        return lastSlide > extract.through() ? TableHistory.bucketOf(last, last.size() - 1) + 1 : 0;
    }

    /** With the base, the slide after {@code after} also brings the table as it was before. */
    public Extract next(long after, int skipped, long limit, boolean withBase) {
        long through = after;
        for (int slides = 0; through < limit && slides < MAX_SLIDES && !isFull(); slides++) {
            boolean whole = withBase && slides == 0;
            long slide = whole ? after + 1 : Math.min(limit, table.nextSlide(through));
            if (!addSlide(slide, slides == 0 ? skipped : 0, whole)) {
                through = slide - 1;
                break;
            }
            through = slide;
        }
        return new Extract(after, skipped, through, through < limit, rows.encodeInParts());
    }

    /** Says whether it got to the slide's end. */
    private boolean addSlide(long slide, int skipped, boolean whole) {
        for (var bucket : table.rowsIn(slide, whole).tailMap(skipped).values()) {
            int rowsBefore = rows.size();
            bucket.get().forEach(this::add);
            if (rows.size() > rowsBefore && isFull()) {
                return false;
            }
        }
        return true;
    }

    private void add(ReadingBatch some) {
        scanned += some.size();
        for (int row = 0; row < some.size(); row++) {
            if (keys.contains(some.hashOf(row))) {
                rows.addRow(some, row);
                bytes += (long) Long.BYTES * some.schema().columns().size();
                for (int column : textColumns) {
                    bytes += some.strings(column)[row].length();
                }
            }
        }
    }

    private boolean isFull() {
        return scanned >= MAX_ROWS || bytes >= mostBytes;
    }
}
