package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.query.graph.Source;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backups that are being taken of a cluster, and the time that restores have given up before it.
 *
 * @param gaps each stream's oldest first. Once one is listed, only a confirmation can change it.
 * @param waived by stream id, the slide that was due at the last removal. What no disk has up to there is given up.
 * @param recovering the groups that have lost a replica to a removal, and whose logs may have yet to be copied.
 *     Each is listed once for every replica that it has lost.
 * @param doubts each subject's oldest first
 */
public record Backups(
        List<Pin> pins,
        List<Gap> gaps,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<Long, Long> waived,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> recovering,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Doubt> doubts) {
    public Backups {
        waived = Objects.requireNonNullElseGet(waived, TreeMap::new);
        recovering = Objects.requireNonNullElse(recovering, List.of());
        doubts = Objects.requireNonNullElse(doubts, List.of());
    }

    public Backups(List<Gap> gaps, List<Doubt> doubts) {
        this(List.of(), gaps, new TreeMap<>(), List.of(), doubts);
    }

    public static final Backups NONE = new Backups(List.of(), List.of());

    /** A pin that is not renewed for this long has been abandoned. */
    public static final long PIN_LASTS_MS = 60_000;

    private static final int MOST_PINS = 8;

    /** How long manual clocks wait for a new backup's first renewal, which says that it has its snapshots. */
    private static final long CLOCKS_WAIT_MS = 3_000;

    /**
     * Keeps the history that a backup has yet to copy.
     *
     * @param floors by feed family
     */
    public record Pin(long id, long sinceMs, boolean renewed, SortedMap<String, Long> floors) {
        /** Cluster time may have been set back. */
        private boolean isOlderThan(long ageMs, Draft draft) {
            return Math.abs(draft.clusterTimeMs() - sinceMs) > ageMs;
        }
    }

    /**
     * The time [from, to), in epoch seconds, of which a restore has given up a stream's readings.
     *
     * @param decided by task id, the last result that was decided before the backup. Those keep their labels.
     * @param openAfter the slide past which readings are taken again, though some that were sent ahead are lost; null for {@code to}
     * @param partition the only one that may go on without the slides up to {@code openAfter}; null for all
     * @param doubt null unless a removal lost a table's changes
     * @param confirmed whether a user has said that alerts need no longer carry it. Never before level 2.
     */
    public record Gap(
            long streamId,
            long from,
            long to,
            SortedMap<Long, Long> decided,
            @Nullable Long openAfter,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer partition,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LostChange doubt,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
            boolean confirmed) {
        public Gap(
                long streamId,
                long from,
                long to,
                SortedMap<Long, Long> decided,
                @Nullable Long openAfter,
                @Nullable Integer partition,
                @Nullable LostChange doubt) {
            this(streamId, from, to, decided, openAfter, partition, doubt, false);
        }

        public Gap(long streamId, long from, long to, SortedMap<Long, Long> decided) {
            this(streamId, from, to, decided, null, null, null);
        }

        public Gap(long streamId, long from, long to, SortedMap<Long, Long> decided, long openAfter) {
            this(streamId, from, to, decided, openAfter, null, null);
        }

        private Gap withDoubt(@Nullable LostChange newer) {
            return new Gap(streamId, from, to, decided, openAfter, partition, newer, confirmed);
        }

        /** Whether an alert's state may rest on it. A table's lost change lasts until it is confirmed anyway. */
        public boolean outlastsWindows() {
            return !confirmed && doubt == null;
        }

        Gap asConfirmed() {
            return new Gap(streamId, from, to, decided, openAfter, partition, doubt, true);
        }

        boolean touches(TaskEntry task, long windowEnd) {
            return task.streamId() == streamId
                    && windowEnd > Math.max(from, decided.getOrDefault(task.id(), from))
                    && windowEnd <= lastResultOf(task);
        }

        private long lastResultOf(TaskEntry task) {
            Long wholeFrom = doubt == null ? Long.valueOf(to) : doubt.confirmedFrom;
            return wholeFrom == null ? Long.MAX_VALUE : GlobalWindow.lastHolding(task.plan(), Math.max(to, wholeFrom));
        }

        private boolean doubts(StreamEntry table) {
            return doubt != null && doubt.equals(LostChange.of(table));
        }
    }

    /**
     * A table's lost change outlives the time in which it was made. Only its user knows when none is missing any more.
     *
     * @param confirmedFrom the epoch second from which the table is whole again; null until its user has said so
     */
    public record LostChange(long tableId, @Nullable Long confirmedFrom) {
        /** What a gap in a stream leaves. */
        public static @Nullable LostChange of(StreamEntry source) {
            return source.schema().ofTable() ? new LostChange(source.id(), null) : null;
        }
    }

    /** Holds every floor where it is. */
    public static void pin(Draft draft, long id) {
        List<Pin> pins = draft.map().backups().pins;
        if (pins.stream().anyMatch(pin -> pin.id == id)) {
            return;
        }
        if (pins.size() >= MOST_PINS) {
            throw new SuretyException(ErrorCode.OVERLOADED, MOST_PINS + " other backups are under way");
        }
        SortedMap<String, Long> floors = new TreeMap<>();
        draft.state().marks().forEach((family, mark) -> floors.put(family, mark.floor()));
        put(draft, new Pin(id, draft.clusterTimeMs(), false, floors));
    }

    public static void renew(Draft draft, long id) {
        Pin held = draft.map()
                .backups()
                .pin(id)
                .orElseThrow(() -> new SuretyException(
                        ErrorCode.GONE, "the cluster heard nothing of this backup for a minute, and gave it up"));
        put(draft, new Pin(id, draft.clusterTimeMs(), true, held.floors));
    }

    public static void release(Draft draft, long id) {
        replacePins(draft, pin -> pin.id == id, List.of());
    }

    public static void releaseAbandoned(Draft draft) {
        replacePins(draft, pin -> pin.isOlderThan(PIN_LASTS_MS, draft), List.of());
    }

    /** A derived stream that starts later lacks what the streams behind it lack, and may read suspect results. */
    public static void inheritGaps(Draft draft, StreamEntry derived) {
        ClusterMap map = draft.map();
        Backups before = map.backups();
        Stream<Gap> suspect = new Graph(map)
                .upstreamOf(Source.stream(derived.name())).stream()
                        .filter(source -> source.kind() == Source.Kind.TASK)
                        .flatMap(source -> new Graph(map).revisionsOf(source.name()))
                        .flatMap(task -> Stream.ofNullable(task.suspectThrough())
                                .map(through -> new Gap(derived.id(), task.start(), through, new TreeMap<>())));
        Stream<Gap> lost = new Graph(map)
                .streamsBehind(derived).stream()
                        .flatMap(source -> before.gaps.stream().filter(gap -> gap.streamId == source.id()))
                        .map(gap -> new Gap(derived.id(), gap.from, gap.to, new TreeMap<>()).withDoubt(gap.doubt));
        List<Gap> inherited = Stream.concat(suspect, lost)
                .distinct()
                .sorted(Comparator.comparingLong(Gap::from))
                .toList();
        if (!inherited.isEmpty()) {
            // Derived streams come and go with their tasks, so their gaps must not pile up.
            Stream<Gap> needed =
                    before.gaps.stream().filter(gap -> map.stream(gap.streamId).isPresent());
            draft.put(before.withGaps(Stream.concat(needed, inherited.stream())));
        }
    }

    /** Ends a table's doubts after the present second, in which its rows may only just have come. */
    public static void confirm(Draft draft, StreamEntry table) {
        Backups before = draft.map().backups();
        if (before.gaps.stream().noneMatch(gap -> gap.doubts(table))) {
            return;
        }
        LostChange ended = new LostChange(table.id(), StreamSchema.slideOf(draft.clockMs(table)));
        draft.put(before.withGaps(before.gaps.stream().map(gap -> gap.doubts(table) ? gap.withDoubt(ended) : gap)));
        draft.record("took table " + table.name() + " to be whole again", "requested");
    }

    public static void waiveThePast(Draft draft) {
        ClusterMap map = draft.map();
        SortedMap<Long, Long> due = new TreeMap<>();
        map.startedStreams().forEach(stream -> due.put(stream.id(), draft.dueThrough(stream)));
        draft.put(map.backups().withRecovery(due, map.backups().recovering));
    }

    public static void setRecovering(Draft draft, List<String> groups) {
        Backups before = draft.map().backups();
        draft.put(before.withRecovery(before.waived, groups));
    }

    public static void add(Draft draft, Gap gap) {
        Backups before = draft.map().backups();
        draft.put(before.withGaps(Stream.concat(before.gaps.stream(), Stream.of(gap))));
    }

    /** Whether it is a table that may still lack changes. */
    public boolean doubts(StreamEntry stream) {
        return gaps.stream().anyMatch(gap -> gap.doubts(stream))
                || doubts.stream().anyMatch(doubt -> doubt.subject() == stream.id() && Doubts.isOpen(doubt));
    }

    public long waivedThrough(long streamId) {
        return waived.getOrDefault(streamId, Long.MIN_VALUE);
    }

    /** The last slide that may have been counted with readings which a removal has given up since, or Long.MIN_VALUE. */
    public long countedWithLostThrough(long streamId) {
        long lastLost = gaps.stream()
                .filter(gap -> gap.streamId == streamId)
                .mapToLong(Gap::to)
                .reduce(Long.MIN_VALUE, Math::max);
        return Math.min(lastLost, waivedThrough(streamId));
    }

    /** Under a replay, partitions would otherwise never all be captured at one time of the clock. */
    public static void requireClocksMayMove(Draft draft) {
        if (draft.map().backups().pins.stream()
                .anyMatch(pin -> !pin.renewed && !pin.isOlderThan(CLOCKS_WAIT_MS, draft))) {
            throw SuretyException.unavailable("a backup is taking its snapshots");
        }
    }

    public Optional<Pin> pin(long id) {
        return pins.stream().filter(pin -> pin.id == id).findFirst();
    }

    /** The last slide of a stream that a restore has given up, or Long.MIN_VALUE. */
    public long givenUpThrough(long streamId) {
        return givenUpThrough(gap -> gap.streamId == streamId);
    }

    /** The same for one partition. What another has lost says nothing of where this one's copy ends. */
    long givenUpThrough(long streamId, int partition) {
        return givenUpThrough(gap -> gap.streamId == streamId && (gap.partition == null || gap.partition == partition));
    }

    private long givenUpThrough(Predicate<Gap> counts) {
        return gaps.stream()
                .filter(counts)
                .mapToLong(gap -> Objects.requireNonNullElse(gap.openAfter, gap.to))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** The gaps that a result's window overlaps or is in doubt from, oldest first. */
    public List<Gap> gapsIn(TaskEntry task, long windowEnd) {
        return gaps.stream().filter(gap -> gap.touches(task, windowEnd)).toList();
    }

    /** A slide up to which results overlap the same gaps as this one. */
    public long sameGapsThrough(TaskEntry task, long windowEnd) {
        return gaps.stream()
                .flatMapToLong(gap ->
                        LongStream.of(gap.from, gap.decided.getOrDefault(task.id(), gap.from), gap.lastResultOf(task)))
                .filter(edge -> edge >= windowEnd)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    long highestFloor(String family) {
        return pins.stream()
                .mapToLong(pin -> pin.floors.getOrDefault(family, Long.MAX_VALUE))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    private static void put(Draft draft, Pin newer) {
        replacePins(draft, pin -> pin.id == newer.id, List.of(newer));
    }

    private static void replacePins(Draft draft, Predicate<Pin> gone, List<Pin> added) {
        Backups before = draft.map().backups();
        draft.put(before.withPins(Stream.concat(before.pins.stream().filter(gone.negate()), added.stream())));
    }

    private Backups withPins(Stream<Pin> newer) {
        return new Backups(newer.toList(), gaps, waived, recovering, doubts);
    }

    Backups withGaps(Stream<Gap> newer) {
        return new Backups(pins, newer.toList(), waived, recovering, doubts);
    }

    private Backups withRecovery(SortedMap<Long, Long> newWaived, List<String> newRecovering) {
        return new Backups(pins, gaps, newWaived, newRecovering, doubts);
    }

    Backups withDoubts(List<Doubt> newer) {
        return new Backups(pins, gaps, waived, recovering, newer);
    }
}
