package io.surety.ingest.machine;

import io.surety.protocol.Rank;
import io.surety.protocol.ReadingBatch;
import io.surety.protocol.Routing;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.Verdict;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.protocol.bytes.PackedLongs;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's changes past the floor that came from topics, and which of them are void. Replicated.
 *
 * <p>A change is void if its key has another, from the same partition of a topic, with a higher offset and no later time, and
 * one of the two is a tombstone or has one between them. Only a change that is being saved makes others void, and only those
 * with no earlier time than its own, so no closed slide changes.
 *
 * <p>Keys and values are told apart by 64-bit digests, as values are in blocks.
 */
final class TopicOrder {
    /** With its rank, its key's list and its places in the maps. */
    private static final int BYTES_PER_CHANGE = 104;

    private static final class Change {
        final long key;
        final long timeMs;
        final long sequence;
        final long values;

        /** False for a tombstone that a split's child has. It only stands between this partition's changes. */
        final boolean saved;

        /** Null for a change from elsewhere that has taken a void one's place. */
        @Nullable
        Rank rank;

        Change(long key, long timeMs, long sequence, long values, boolean saved, @Nullable Rank rank) {
            this.key = key;
            this.timeMs = timeMs;
            this.sequence = sequence;
            this.values = values;
            this.saved = saved;
            this.rank = rank;
        }

        long slide() {
            return StreamSchema.slideOf(timeMs);
        }

        boolean isVoid() {
            return rank != null && rank.isVoid();
        }

        boolean isTombstone() {
            return rank != null && rank.kind() == Rank.Kind.TOMBSTONE;
        }

        long offset() {
            return rank == null ? Long.MIN_VALUE : rank.position();
        }

        boolean comparesWith(Change other) {
            return rank != null && other.rank != null && rank.source() == other.rank.source();
        }

        boolean precedes(Change other) {
            return comparesWith(other) && offset() < other.offset();
        }

        boolean isOfRecordOf(Change other) {
            return comparesWith(other) && offset() == other.offset();
        }
    }

    /** One key's changes, by time and then as they came. */
    private static final class Changes {
        final List<Change> all = new ArrayList<>(1);

        /** None has a higher one. It only spares a search. */
        long highestOffset = Long.MIN_VALUE;

        List<Change> between(long fromMs, long throughMs) {
            return all.subList(countThrough(fromMs - 1), countThrough(throughMs));
        }

        int countThrough(long timeMs) {
            int low = 0;
            for (int high = all.size(); low < high; ) {
                int middle = (low + high) >>> 1;
                if (all.get(middle).timeMs <= timeMs) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            return low;
        }
    }

    private final StreamSchema schema;
    private final List<Integer> valueColumns;
    private final Long2ObjectOpenHashMap<Changes> byKey = new Long2ObjectOpenHashMap<>();
    private final TreeMap<Long, List<Change>> bySlide = new TreeMap<>();
    private long count;

    TopicOrder(StreamSchema schema) {
        this.schema = schema;
        valueColumns = schema.valueColumns();
    }

    long heapBytes() {
        return count * BYTES_PER_CHANGE;
    }

    /** Whether the rows of a batch need be shown to it at all. */
    boolean concerns(ReadingBatch rows) {
        return count > 0 || rows.hasRanks();
    }

    /**
     * Null unless it has a change with the row's identity. Then blocks cannot judge the row, since they may have several.
     * SAVED says that it may take their place.
     *
     * @param lacksImports whether a split's parent may have a tombstone that is not here yet. A record's second copy is then
     *     saved too, in case the first turns out void.
     */
    @Nullable
    Verdict verdictOn(ReadingBatch rows, int row, boolean lacksImports) {
        if (count == 0) {
            return null;
        }
        Change change = changeOf(rows, row, true);
        List<Change> rivals = withIdentityOf(change);
        if (rivals.isEmpty()) {
            return null;
        }
        if (rivals.stream().anyMatch(change::isOfRecordOf)) {
            rivals = rivals.stream().filter(change::isOfRecordOf).toList();
        } else if (!isOutranked(change)) {
            long tombstone = lastTombstoneThrough(change);
            rivals = rivals.stream()
                    .filter(rival -> !givesWayTo(change, rival, tombstone))
                    .filter(rival -> !(lacksImports && rival.precedes(change) && rival.values == change.values))
                    .toList();
        }
        if (rivals.isEmpty()) {
            return Verdict.SAVED;
        }
        return rivals.stream().anyMatch(rival -> rival.values == change.values) ? Verdict.DUPLICATE : Verdict.CONFLICT;
    }

    /** A void row's own values are new only in a later record. From anywhere else they are a resend. */
    private static boolean givesWayTo(Change change, Change rival, long tombstone) {
        boolean earlier = rival.precedes(change);
        return rival.isVoid() ? earlier || rival.values != change.values : earlier && rival.offset() <= tombstone;
    }

    /** Whether a row would be void at once. It has then been overtaken, or its offset has been given out twice. */
    boolean isOutranked(ReadingBatch rows, int row) {
        return rankOf(rows, row) != null && isOutranked(changeOf(rows, row, true));
    }

    private boolean isOutranked(Change change) {
        Changes changes = byKey.get(change.key);
        if (change.rank == null || changes == null || changes.highestOffset <= change.offset()) {
            return false;
        }
        List<Change> later = changes.all.stream().filter(change::precedes).toList();
        return tombstonesOf(change, later)
                .map(Change::offset)
                .min(Long::compare)
                .filter(first ->
                        later.stream().anyMatch(other -> other.offset() >= first && other.timeMs <= change.timeMs))
                .isPresent();
    }

    /** Takes a saved row. It leaves the changes up to a slide as they are, since a split's parent has decided those. */
    void add(ReadingBatch rows, int row, long decidedThrough) {
        Change change = changeOf(rows, row, true);
        if (change.rank == null && withIdentityOf(change).isEmpty()) {
            return;
        }
        long tombstone = lastTombstoneThrough(change);
        for (Change other : fromTimeOf(change)) {
            if (other.precedes(change) && other.offset() <= tombstone && other.slide() > decidedThrough) {
                other.rank = Objects.requireNonNull(other.rank).voided();
            }
        }
        file(change);
    }

    /** Whether a row is a tombstone that it has yet to hear of. */
    boolean lacksTombstone(ReadingBatch rows, int row) {
        Change change = changeOf(rows, row, false);
        return change.isTombstone() && atTimeOf(change).noneMatch(change::isOfRecordOf);
    }

    /** Takes a tombstone whose slide is a child's. */
    void noteTombstone(ReadingBatch rows, int row) {
        file(changeOf(rows, row, false));
    }

    /** Marks the ranks of the void ones among some saved rows. */
    ReadingBatch markVoid(ReadingBatch rows) {
        for (int row = 0; rows.hasRanks() && count > 0 && row < rows.size(); row++) {
            Rank rank = rankOf(rows, row);
            if (rank != null) {
                Change change = changeOf(rows, row, true);
                if (withIdentityOf(change).stream().anyMatch(own -> own.isOfRecordOf(change) && own.isVoid())) {
                    rows.setRank(row, rank.voided());
                }
            }
        }
        return rows;
    }

    boolean hasVoidIn(long slide) {
        return bySlide.getOrDefault(slide, List.of()).stream().anyMatch(Change::isVoid);
    }

    void forgetThrough(long floor) {
        while (!bySlide.isEmpty() && bySlide.firstKey() <= floor) {
            for (Change change : bySlide.pollFirstEntry().getValue()) {
                count--;
                Changes changes = byKey.get(change.key);
                if (changes != null) {
                    changes.all
                            .subList(0, changes.countThrough(floor * 1000 - 1))
                            .clear();
                    if (changes.all.isEmpty()) {
                        byKey.remove(change.key);
                    }
                }
            }
        }
    }

    void write(ByteWriter out) {
        List<Change> all = bySlide.values().stream().flatMap(List::stream).toList();
        out.putVarint(all.size());
        Stream.<ToLongFunction<Change>>of(
                        each -> each.key,
                        each -> each.timeMs,
                        each -> each.sequence,
                        each -> each.values,
                        each -> each.saved ? 1 : 0)
                .forEachOrdered(field ->
                        PackedLongs.write(out, all.stream().mapToLong(field).toArray(), 0, all.size()));
        Rank.writeAll(out, all.stream().<@Nullable Rank>map(each -> each.rank).toArray(Rank[]::new), all.size());
    }

    void clear() {
        byKey.clear();
        bySlide.clear();
        count = 0;
    }

    void restore(ByteReader in) {
        int size = PackedLongs.readCount(in);
        long[][] fields = new long[5][size];
        for (long[] field : fields) {
            PackedLongs.read(in, field, 0, size);
        }
        @Nullable Rank[] ranks = new Rank[size];
        Rank.readAll(in, ranks, size);
        for (int at = 0; at < size; at++) {
            file(new Change(fields[0][at], fields[1][at], fields[2][at], fields[3][at], fields[4][at] != 0, ranks[at]));
        }
    }

    private void file(Change change) {
        Changes changes = byKey.computeIfAbsent(change.key, _ -> new Changes());
        changes.all.add(changes.countThrough(change.timeMs), change);
        changes.highestOffset = Math.max(changes.highestOffset, change.offset());
        bySlide.computeIfAbsent(change.slide(), _ -> new ArrayList<>()).add(change);
        count++;
    }

    /**
     * The offset of the last tombstone that is no later in the topic, or Long.MIN_VALUE. One with an earlier time is left out,
     * since it has itself made void all that this change could.
     */
    private long lastTombstoneThrough(Change change) {
        return tombstonesOf(change, fromTimeOf(change))
                .mapToLong(Change::offset)
                .filter(offset -> offset <= change.offset())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Among a change and some others, of its source. */
    private static Stream<Change> tombstonesOf(Change change, List<Change> others) {
        return Stream.concat(Stream.of(change), others.stream())
                .filter(each -> each.isTombstone() && each.comparesWith(change));
    }

    private List<Change> fromTimeOf(Change change) {
        Changes changes = byKey.get(change.key);
        return changes == null ? List.of() : changes.between(change.timeMs, Long.MAX_VALUE);
    }

    private Stream<Change> atTimeOf(Change change) {
        Changes changes = byKey.get(change.key);
        return changes == null ? Stream.of() : changes.between(change.timeMs, change.timeMs).stream();
    }

    private List<Change> withIdentityOf(Change change) {
        return atTimeOf(change)
                .filter(other -> other.saved && other.sequence == change.sequence)
                .toList();
    }

    private Change changeOf(ReadingBatch rows, int row, boolean saved) {
        return new Change(
                digestOf(rows, row, schema.keyColumns()),
                rows.longs(schema.timeColumn())[row],
                rows.sequenceOf(row),
                digestOf(rows, row, valueColumns),
                saved,
                rankOf(rows, row));
    }

    /** Null unless the row came from a topic. */
    static @Nullable Rank rankOf(ReadingBatch rows, int row) {
        Rank rank = rows.rankOf(row);
        return rank != null && rank.ofTopic() ? rank : null;
    }

    private static long digestOf(ReadingBatch rows, int row, List<Integer> columns) {
        long digest = 0;
        for (int column : columns) {
            String[] texts = rows.strings(column);
            digest = HashCommon.murmurHash3(
                    digest + 1 + (texts.length > 0 ? Routing.digestOf(texts[row]) : rows.longs(column)[row]));
        }
        return digest;
    }
}
