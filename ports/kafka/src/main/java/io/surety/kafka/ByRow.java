package io.surety.kafka;

import io.surety.client.Results;
import io.surety.protocol.SuretyException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record for each row that changed, and a tombstone for each that went. See journal/decisions/kafka-rows.md. */
final class ByRow implements Layout {
    /** Connect moves an offset only with a record. One that stood still would fall out of the task's retention. */
    static final long MOST_QUIET_SECONDS = 10;

    private static final System.Logger LOG = System.getLogger(ByRow.class.getName());

    private final RowShape shape;
    private final long slideSeconds;
    /** The last result's, by key. */
    private SequencedMap<String, String> rows = new LinkedHashMap<>();
    /** Keys that the topic has and the last result lacks, though they may be back. */
    private final Set<String> withheld = new LinkedHashSet<>();

    /** The sum of the digests of {@link #rows}. */
    private long digest;

    private @Nullable Base base;
    private long quietUntil = Long.MIN_VALUE;
    private boolean failing;
    private @Nullable Item last;
    /** When incomplete results next move the base. */
    private long rebaseAt = Long.MIN_VALUE;

    /** @param stored the base in the offset, if the topic has its rows */
    ByRow(RowShape shape, long slideSeconds, @Nullable Base stored) {
        this.shape = shape;
        this.slideSeconds = slideSeconds;
        this.base = stored;
        TopicKeys known = stored == null ? TopicKeys.unpack(TopicKeys.NONE) : stored.knownKeys();
        withheld.addAll(known.keys());
        last = known.last();
    }

    @Override
    public List<Item> of(Results.Line line) {
        Map<String, String> result = JsonText.fieldsOf(line.json());
        shape.requireColumns(list(result, "columns"));
        String quality = Objects.requireNonNull(result.get("quality"));
        String opening = "{\"window_end\":" + line.windowEnd() + ",\"quality\":" + quality + ",\"row\":";
        boolean complete = "true".equals(JsonText.fieldsOf(quality).get("complete"));

        List<Item> items = changedRows(list(result, "rows"), line.whole(), opening);
        for (String key : goneKeys(result, complete)) {
            items.add(new Item(key, null));
        }
        if (items.isEmpty() && line.windowEnd() >= quietUntil) {
            items = repetition(opening);
        }
        noteWritten(items, line.windowEnd());
        if (complete || failing || line.windowEnd() >= rebaseAt) {
            rebase(line.windowEnd());
        }
        if (slideSeconds > MOST_QUIET_SECONDS) {
            keepAllKeys(line.windowEnd());
        }
        failing = false;
        return items;
    }

    /** The topic stays at the last result. */
    @Override
    public List<Item> ofFailure(long windowEnd, SuretyException failure) {
        if (!failing) {
            LOG.log(System.Logger.Level.WARNING, "No rows are written while the query fails: " + failure.detail());
            keepAllKeys(windowEnd);
        }
        failing = true;
        List<Item> items = windowEnd >= quietUntil && base != null && base.mayExpire() ? lastAgain() : List.of();
        noteWritten(items, windowEnd);
        return items;
    }

    @Override
    public @Nullable Base base() {
        return base;
    }

    @Override
    public boolean isIdle() {
        return rows.isEmpty() && withheld.isEmpty();
    }

    @Override
    public boolean ignoresFailures() {
        return failing;
    }

    private void noteWritten(List<Item> items, long windowEnd) {
        if (!items.isEmpty()) {
            quietUntil = windowEnd + MOST_QUIET_SECONDS;
            last = items.getLast();
        }
    }

    /** The topic has this result's rows, and the withheld ones. If those must be spread, the earlier base stays as a fallback. */
    private void rebase(long windowEnd) {
        rebaseAt = windowEnd + MOST_QUIET_SECONDS;
        // A result with rows gives a restart its last record. Without that, the keys are stored only when they change.
        String keys = new TopicKeys(List.copyOf(withheld), rows.isEmpty() ? last : null).pack();
        Base present = new Base(windowEnd, Long.toHexString(digest), keys, false);
        base = base == null || keys.length() <= SpreadKeys.PART_BYTES
                ? present
                : new Base(base.windowEnd(), base.digest(), base.keys(), false, TopicKeys.NONE, present);
    }

    /** For when the base may expire before there is another. */
    private void keepAllKeys(long windowEnd) {
        String keys = new TopicKeys(
                        Stream.concat(rows.keySet().stream(), withheld.stream()).toList(), last)
                .pack();
        Base old = base == null ? new Base(windowEnd, Long.toHexString(digest), TopicKeys.NONE, false) : base;
        base = keys.length() <= SpreadKeys.PART_BYTES
                ? new Base(old.windowEnd(), old.digest(), keys, true)
                : new Base(old.windowEnd(), old.digest(), old.keys(), false, keys, null);
    }

    private static long digestOf(@Nullable String row) {
        return row == null
                ? 0
                : UUID.nameUUIDFromBytes(row.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }

    private List<Item> changedRows(List<String> given, boolean whole, String opening) {
        Map<String, String> before = rows;
        if (whole) {
            // Such a line does not say why it lacks a row.
            withheld.addAll(before.keySet());
            rows = new LinkedHashMap<>();
            digest = 0;
        }
        List<Item> items = new ArrayList<>();
        for (String row : given) {
            List<String> cells = JsonText.elementsOf(row);
            String key = shape.keyOfRow(cells);
            if (!row.equals(before.get(key))) {
                items.add(new Item(key, opening + shape.row(cells) + "}"));
            }
            digest += digestOf(row) - digestOf(rows.put(key, row));
            withheld.remove(key);
        }
        return items;
    }

    private Set<String> goneKeys(Map<String, String> result, boolean complete) {
        Set<String> gone = keys(result, "removed");
        gone.forEach(key -> digest -= digestOf(rows.remove(key)));
        withheld.addAll(keys(result, "withheld"));
        if (complete) {
            gone.addAll(withheld);
            withheld.clear();
        }
        gone.removeAll(withheld);
        return gone;
    }

    /** A record that changes no row. */
    private List<Item> repetition(String opening) {
        Map.Entry<String, String> any = rows.firstEntry();
        if (any != null) {
            return List.of(new Item(any.getKey(), opening + shape.row(JsonText.elementsOf(any.getValue())) + "}"));
        }
        return withheld.contains(shape.keyOfNulls()) ? lastAgain() : List.of(new Item(shape.keyOfNulls(), null));
    }

    private List<Item> lastAgain() {
        return List.of(Objects.requireNonNullElse(last, new Item(shape.keyOfNulls(), null)));
    }

    private Set<String> keys(Map<String, String> result, String field) {
        Set<String> keys = new LinkedHashSet<>();
        list(result, field).forEach(key -> keys.add(shape.key(JsonText.elementsOf(key))));
        return keys;
    }

    private static List<String> list(Map<String, String> result, String field) {
        return JsonText.elementsOf(result.getOrDefault(field, "[]"));
    }
}
