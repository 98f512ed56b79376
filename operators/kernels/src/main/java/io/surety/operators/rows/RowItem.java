package io.surety.operators.rows;

import io.surety.protocol.HashRange;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's {@link RowChanges} as readers take them: in columns, with each removed key as an absent row. The items of
 * several slides add up to one.
 */
public final class RowItem {
    private final KeyedPlan plan;
    private final List<SortedRows> feeds = new ArrayList<>();
    private RowChanges head;
    private boolean base;

    /** Throws {@link MalformedBytesException} unless the bytes are an item of the plan. */
    public RowItem(KeyedPlan plan, byte[] encoded) {
        this.plan = plan;
        ByteReader in = new ByteReader(encoded);
        head = RowChanges.readHeader(in);
        base = head.base();
        for (KeyedPlan.Feed feed : plan.feeds()) {
            SortedRows.Shape shape = shapeOf(feed);
            SortedRows upserted = RowChanges.readRows(in, shape, SortedRows.SHOWN);
            feeds.add(upserted.overlaid(RowChanges.readRows(in, shape, SortedRows.ABSENT)));
        }
    }

    static SortedRows.Shape shapeOf(KeyedPlan.Feed feed) {
        return new SortedRows.Shape(feed.columns(), feed.keyCount());
    }

    /** Adds the partition's next item. */
    public void add(RowItem next) {
        head = next.head;
        base |= next.base;
        for (int feed = 0; feed < feeds.size(); feed++) {
            feeds.set(feed, next.base ? next.feeds.get(feed) : feeds.get(feed).overlaid(next.feeds.get(feed)));
        }
    }

    /** As a base, given that the first of its items was one, or followed no rows. */
    public byte[] encodeAsBase() {
        List<SortedRows> whole =
                feeds.stream().map(rows -> rows.where(rows::isShown)).toList();
        return RowChanges.encodeBase(plan, head.rowCount(), head.failure(), whole);
    }

    boolean isBase() {
        return base;
    }

    @Nullable
    String failure() {
        return head.failure();
    }

    /** Hands a feed's rows over. */
    SortedRows rowsOf(int feed, HashRange share) {
        return RowKeys.within(plan.feeds().get(feed), share, feeds.get(feed));
    }
}
