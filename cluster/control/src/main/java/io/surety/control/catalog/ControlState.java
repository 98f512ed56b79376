package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.api.ClockState;
import io.surety.api.Release;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Identity;
import io.surety.query.manifest.Manifest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the control group has decided, but for results. Clocks, marks and webhooks' cursors change often, so they travel apart
 * from the map.
 *
 * @param clocks the manual clocks, by stream id
 * @param marks by feed family
 * @param settled by stream id, the slide up to which its value-range boundaries are final
 * @param closed by stream id, a slide that all its partitions were seen to have closed, on more disks than may be lost
 */
public record ControlState(
        long version,
        ClusterMap map,
        SortedMap<Long, ManualClock> clocks,
        SortedMap<String, Mark> marks,
        Attendance attendance,
        SortedMap<Long, Long> settled,
        SortedMap<Long, Long> closed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<WebhookEntry> webhooks) {
    public ControlState {
        webhooks = Objects.requireNonNullElse(webhooks, List.of());
        attendance = Objects.requireNonNullElse(attendance, Attendance.FULL);
        closed = Objects.requireNonNullElseGet(closed, TreeMap::new);
    }

    /** A later state, without its map if the receiver has that already. */
    public record Update(
            long version,
            @Nullable ClusterMap map,
            SortedMap<Long, ManualClock> clocks,
            SortedMap<String, Mark> marks,
            Attendance attendance,
            SortedMap<Long, Long> settled,
            SortedMap<Long, Long> closed,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<WebhookEntry> webhooks) {
        /** The whole state, given its map. */
        public ControlState with(ClusterMap whole) {
            return new ControlState(version, whole, clocks, marks, attendance, settled, closed, webhooks);
        }

        /** Whether it was drafted on a state. Only a resumption skips versions. */
        public boolean follows(ControlState base) {
            return version == base.version + 1
                    || (map != null
                            && !map.resumptions().isEmpty()
                            && map.resumptions().getLast().afterVersion() == base.version);
        }
    }

    /** A stream and its blocks' mark, from one state. */
    public record StartedStream(StreamEntry entry, Mark blocks) {}

    /** A task and its feeds' marks, from one state. */
    public record StartedTask(TaskEntry entry, Mark globals, Mark results) {
        /** The first window_end whose result has not been dropped. */
        public long oldestResult() {
            return entry.resultAfter(results.floor());
        }
    }

    public static ControlState founding(Identity identity) {
        ClusterMap map = new ClusterMap(
                0,
                0,
                identity.singleMachine(),
                identity.formedWith(),
                identity.founders(),
                List.of(),
                List.of(),
                List.of(),
                Overload.NONE,
                Placement.on(
                        identity.foundingControllers(), identity.formedWith().computing()),
                null,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new TreeMap<>(),
                new TreeMap<>(),
                CatalogHistory.empty(identity.founders().size()),
                List.of(),
                List.of(),
                Backups.NONE,
                List.of(),
                Release.FIRST_LEVEL);
        return new ControlState(
                0, map, new TreeMap<>(), new TreeMap<>(), Attendance.FULL, new TreeMap<>(), new TreeMap<>(), List.of());
    }

    /** The founding state with the members and control nodes that were last heard of, for a node that has stored no other. */
    public static ControlState remembered(Identity identity) {
        ControlState first = founding(identity);
        Draft draft = new Draft(first, 0);
        identity.nodes().forEach(draft::put);
        identity.removed().forEach(draft::removeNode);
        draft.placeControl(first.map.control().moveTo(identity.controllers()));
        return first.with(draft.map());
    }

    /** This state, for someone who has the given version. */
    public Update since(long knownVersion) {
        return new Update(
                version,
                map.version() > knownVersion ? map : null,
                clocks,
                marks,
                attendance,
                settled,
                closed,
                webhooks);
    }

    public ControlState apply(Update update) {
        return update.with(update.map == null ? map : update.map);
    }

    /** What users have declared. */
    public Manifest manifest() {
        Manifest placed = map.manifest();
        return new Manifest(
                placed.streams(),
                placed.tasks(),
                webhooks.stream().map(WebhookEntry::definition).toList());
    }

    public ControlState withMarks(SortedMap<String, Mark> others) {
        return new ControlState(version, map, clocks, others, attendance, settled, closed, webhooks);
    }

    /** With another cluster's nodes, on whose disks nothing has been seen yet. */
    public ControlState with(ClusterMap other) {
        return new ControlState(version, other, clocks, marks, Attendance.FULL, settled, new TreeMap<>(), webhooks);
    }

    /** For a started stream. It only grows, and is always past the clock as of this state's commit. */
    public long settledThrough(long streamId) {
        return Objects.requireNonNull(settled.get(streamId));
    }

    /** Empty for a stream that is deleted, or whose clock has not started. */
    public Optional<StartedStream> startedStream(long id) {
        return map.stream(id)
                .filter(stream -> stream.start() != null)
                .map(stream -> new StartedStream(stream, markOf(FeedId.blocks(id, 0))));
    }

    /** Empty for a task that is deleted, whose stream's clock has not started, or whose plan is about to change. */
    public Optional<StartedTask> startedTask(long id) {
        return map.task(id)
                .filter(task -> task.first() != null && !task.definition().awaitsUpgrade())
                .map(task -> new StartedTask(task, markOf(FeedId.globals(id)), markOf(FeedId.results(id))));
    }

    /** Only an entry of this very state is sure to have a mark. */
    public Mark markOf(FeedId feed) {
        return Objects.requireNonNull(marks.get(feed.family()), feed::family);
    }

    /** A family's mark as it applies to one feed, which may cover only some slides. Null if the feed does not exist. */
    public @Nullable Mark markOfPart(FeedId feed) {
        Mark family = marks.get(feed.family());
        if (family == null) {
            return null;
        }
        return switch (feed.kind()) {
            case COUNTS, GLOBALS, RESULTS -> family;
            case BLOCKS -> atPartition(feed, family, _ -> family.floor());
            case ROWS ->
                atPartition(
                        feed,
                        family,
                        partition -> partition.rowsStart(map.task(feed.owner()).orElseThrow()));
            case VERTEX ->
                atPartition(
                        feed,
                        family,
                        partition -> map.vertex(feed.owner()).orElseThrow().startAt(partition));
        };
    }

    private @Nullable Mark atPartition(FeedId feed, Mark family, ToLongFunction<PartitionEntry> startAt) {
        PartitionEntry partition = map.partitionOf(feed).orElse(null);
        if (partition == null) {
            return null;
        }
        long start = startAt.applyAsLong(partition);
        return family.advance(start, start).upTo(partition.through());
    }

    /**
     * A slide that a partition is known to have closed: it was seen to, or counts or rows that were made from it are safe.
     * It says nothing of a derived stream, which makes a lost slide again.
     *
     * @param decidedClosed by task id, a slide that its results show to be closed. The marks trail those.
     */
    public long knownClosed(StreamEntry stream, PartitionEntry partition, Map<Long, Long> decidedClosed) {
        if (stream.derived()) {
            return Long.MIN_VALUE;
        }
        long closed = everClosed(stream, partition, decidedClosed);
        // A removal has given those up, and their results say so.
        long givenUp = Math.min(
                map.backups().waivedThrough(stream.id()),
                map.backups().givenUpThrough(stream.id(), partition.number()));
        // A split's parent gives up nothing past its fence, however far its children have come.
        long own = Math.min(closed, partition.through());
        return closed > partition.after() && own > givenUp ? own : Long.MIN_VALUE;
    }

    /** The same, even if that slide has been given up since, or is another partition's. */
    public long everClosed(StreamEntry stream, PartitionEntry partition, Map<Long, Long> decidedClosed) {
        long closed = closed().getOrDefault(stream.id(), Long.MIN_VALUE);
        for (CountsEntry counts : stream.counts()) {
            long safe = markOf(FeedId.counts(counts.id(), 0)).safe();
            closed = safe > counts.start() ? Math.max(closed, safe) : closed;
        }
        for (TaskEntry task : map.tasksOf(stream.id())) {
            closed = Math.max(closed, decidedClosed.getOrDefault(task.id(), Long.MIN_VALUE));
            Mark rows = marks.get(FeedId.rows(task.id(), 0).family());
            // Rows that go without silent homes are made before their slide closes.
            if (rows != null && rows.safe() > partition.rowsStart(task) && !stream.mayCloseEarly()) {
                closed = Math.max(closed, rows.safe());
            }
        }
        for (VertexEntry vertex : map.verticesBeside(stream.id())) {
            long safe = markOf(FeedId.vertex(vertex.id(), 0)).safe();
            closed =
                    vertex.vertex().readsBlocks() && safe > vertex.startAt(partition) ? Math.max(closed, safe) : closed;
        }
        return closed;
    }

    /** A stream's clock, given cluster time; {@link ClusterClock#UNKNOWN} if it cannot be told or has not started. */
    public long clockMs(StreamEntry stream, long clusterTimeMs) {
        return stream.definition().wallClock()
                ? clusterTimeMs
                : manualClock(stream.id()).nowMs();
    }

    /** A stream that has gone live keeps its own, for the seal. */
    public ManualClock manualClock(long streamId) {
        return clocks.getOrDefault(streamId, ManualClock.UNSTARTED);
    }

    /** The newest slide that is closed at a time of the stream's clock, unless some are held. */
    public long dueThrough(StreamEntry stream, long clockMs) {
        return Math.max(
                stream.timetable().dueThrough(clockMs), manualClock(stream.id()).sealed());
    }

    public ClockState clockStateOf(StreamEntry stream) {
        ManualClock clock = clocks.get(stream.id());
        return clock == null
                ? ClockState.UNSTARTED
                : new ClockState(Seconds.of(clock.nowMs()), dueThrough(stream, clock.nowMs()), clock.loads());
    }
}
