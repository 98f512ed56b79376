package io.surety.operators.rows;

import io.surety.operators.Slice;
import io.surety.operators.stage.Row;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.query.plan.KeyedPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one partition's rows change at one slide.
 *
 * @param base whether the rows replace all earlier ones
 * @param rowCount the rows that the partition has afterwards
 * @param failures why this partition's feeds fail, from this slide until the next item: none, one for all of them, or one
 *     for each, which is empty for a feed that is sound
 * @param feeds one for each of the plan's feeds
 * @param withheld the last known number of rows of each silent home that had any, from this slide until the next item
 */
public record RowChanges(
        boolean base, int rowCount, List<String> failures, List<Delta> feeds, SortedMap<Long, Integer> withheld) {
    private static final int SHORTEST_READ_BYTES = 128;

    private static final int VERSION = 1;

    /** Only for feeds that fail differently, and for failed columns, so that every other item has the bytes that it had in earlier releases. */
    private static final int FAILURES_BY_FEED_VERSION = 2;
    /** Only for items that withhold rows. It is the last version, with the homes at the end. */
    private static final int WITHHELD_VERSION = 3;

    /** The new or changed rows of a feed, and the keys of those that are gone, both in key order. */
    public record Delta(List<Row> upserted, List<Row> removedKeys) {}

    public RowChanges {
        if (failures.stream().distinct().count() == 1) {
            failures = failures.getFirst().isEmpty() ? List.of() : List.of(failures.getFirst());
        }
    }

    public RowChanges(boolean base, int rowCount, List<String> failures, List<Delta> feeds) {
        this(base, rowCount, failures, feeds, Collections.emptySortedMap());
    }

    /** Why some feed fails, if one does. */
    public @Nullable String failure() {
        return failures.stream()
                .filter(failure -> !failure.isEmpty())
                .findFirst()
                .orElse(null);
    }

    public @Nullable String failureOf(int feed) {
        String failure = failures.size() > 1 ? failures.get(feed) : failure();
        return "".equals(failure) ? null : failure;
    }

    public byte[] encode(KeyedPlan plan) {
        return Objects.requireNonNull(new ItemWriter(plan, this).write(new Slice(Long.MAX_VALUE)));
    }

    void writeHeader(ByteWriter out, boolean someColumnFailed) {
        boolean byFeed = failures.size() > 1 || someColumnFailed || !withheld.isEmpty();
        out.putByte(!withheld.isEmpty() ? WITHHELD_VERSION : byFeed ? FAILURES_BY_FEED_VERSION : VERSION);
        out.putBoolean(base).putVarint(rowCount).putString(Objects.requireNonNullElse(failure(), ""));
        for (int feed = 0; byFeed && feed < feeds.size(); feed++) {
            out.putString(Objects.requireNonNullElse(failureOf(feed), ""));
        }
    }

    void writeWithheld(ByteWriter out) {
        if (!withheld.isEmpty()) {
            out.putVarint(withheld.size());
            withheld.forEach((home, rows) -> out.putSigned(home).putVarint(rows));
        }
    }

    public static RowChanges decode(KeyedPlan plan, byte[] encoded) {
        return decode(plan, encoded, new Growth());
    }

    static RowChanges decode(KeyedPlan plan, byte[] encoded, Growth growth) {
        ByteReader in = new ByteReader(encoded);
        RowChanges header = readStart(plan, in);
        List<Delta> feeds = new ArrayList<>();
        for (KeyedPlan.Feed feed : plan.feeds()) {
            List<Row> upserted = RowColumns.read(in, feed.columns(), growth);
            feeds.add(new Delta(upserted, RowColumns.read(in, feed.columns().subList(0, feed.keyCount()), growth)));
        }
        SortedMap<Long, Integer> withheld = new TreeMap<>();
        for (int left = encoded[0] == WITHHELD_VERSION ? in.getCount(in.remaining()) : 0; left > 0; left--) {
            withheld.put(in.getSigned(), in.getCount(Integer.MAX_VALUE));
        }
        return new RowChanges(header.base, header.rowCount, header.failures, feeds, withheld);
    }

    /** Reads a whole item's bytes up to its rows. */
    static RowChanges readStart(KeyedPlan plan, ByteReader in) {
        RowChanges header = readHeader(in);
        List<String> failures = in.array()[0] == VERSION
                ? header.failures
                : Stream.generate(in::getString).limit(plan.feeds().size()).toList();
        return new RowChanges(header.base, header.rowCount, failures, List.of());
    }

    /** An item without its rows, given a way to read so many of its first bytes. */
    public static RowChanges headOf(IntFunction<byte[]> firstBytes) {
        byte[] start = firstBytes.apply(SHORTEST_READ_BYTES);
        ByteReader in = new ByteReader(start);
        in.skip(2);
        var _ = in.getVarint();
        int length = in.getCount(Integer.MAX_VALUE) + start.length - in.remaining();
        return readHeader(new ByteReader(length <= start.length ? start : firstBytes.apply(length)));
    }

    /** An item that leaves a partition with no rows. */
    public static byte[] none(KeyedPlan plan) {
        return new RowChanges(
                        true,
                        0,
                        List.of(),
                        plan.feeds().stream()
                                .map(_ -> new Delta(List.of(), List.of()))
                                .toList())
                .encode(plan);
    }

    private static RowChanges readHeader(ByteReader in) {
        int version = in.getByte();
        if (version < VERSION || version > WITHHELD_VERSION) {
            throw new MalformedBytesException("row changes have the unknown version " + version);
        }
        boolean base = in.getBoolean();
        int rowCount = in.getCount(Integer.MAX_VALUE);
        return new RowChanges(base, rowCount, List.of(in.getString()), List.of());
    }
}
