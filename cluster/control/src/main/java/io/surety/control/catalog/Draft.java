package io.surety.control.catalog;

import io.surety.api.ClusterStatus;
import io.surety.api.IssuedToken;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.Mark;
import io.surety.query.manifest.StreamDefinition;
import io.surety.query.manifest.Upstream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The next control state while it is being worked out. It has no effect until the control group commits it. */
public final class Draft {
    private static final int KEPT_DECISIONS = 50;

    /** A resumption skips this many ids at least, and at random as many again. */
    private static final long SKIPPED_IDS = 1 << 20;

    /** More than the controller can commit. */
    private static final long VERSIONS_A_MS = 16;

    private final ControlState base;
    private final long clusterTimeMs;
    private final Map<String, NodeAddress> nodes = new LinkedHashMap<>();
    private final List<Enrolment> enrolments;
    private final List<String> removed;
    private final Map<Long, StreamEntry> streams = new TreeMap<>();
    private final Map<Long, TaskEntry> tasks = new TreeMap<>();
    private final Map<Long, VertexEntry> vertices = new TreeMap<>();
    private final Map<String, WebhookEntry> webhooks = new LinkedHashMap<>();
    private final SortedMap<Long, TaskStop> stopped;
    private final SortedMap<Long, String> pushedBack;
    private final List<ClusterStatus.Decision> decisions;
    private final SortedMap<Long, ManualClock> clocks;
    private final SortedMap<String, Mark> marks;
    private final SortedMap<Long, Long> closed;
    private final List<String> draining;
    private final List<Resumption> resumptions;
    private List<String> unreachable = List.of();
    private SortedMap<String, Long> lastDecided = new TreeMap<>();
    private long backfillSlides;
    private Map<String, NodeSize> sizes = Map.of();
    private Attendance attendance;
    private Redundancy redundancy;
    private Overload overload;
    private Backups backups;
    private Placement control;
    private CatalogHistory history;
    private @Nullable KeptEntry kept;
    private List<SideGroup> sessions;
    private List<IssuedToken> tokens;
    private int level;
    private long lastId;
    private long version;

    public Draft(ControlState base, long clusterTimeMs) {
        this.base = base;
        this.clusterTimeMs = clusterTimeMs;
        ClusterMap map = base.map();
        map.nodes().forEach(node -> nodes.put(node.id(), node));
        map.streams().forEach(stream -> streams.put(stream.id(), stream));
        map.tasks().forEach(task -> tasks.put(task.id(), task));
        map.vertices().forEach(vertex -> vertices.put(vertex.id(), vertex));
        base.webhooks().forEach(webhook -> webhooks.put(webhook.name(), webhook));
        stopped = new TreeMap<>(map.stopped());
        pushedBack = new TreeMap<>(map.pushedBack());
        enrolments = new ArrayList<>(map.enrolments());
        removed = new ArrayList<>(map.removed());
        decisions = new ArrayList<>(map.decisions());
        clocks = new TreeMap<>(base.clocks());
        marks = new TreeMap<>(base.marks());
        closed = new TreeMap<>(base.closed());
        closed.keySet().retainAll(streams.keySet());
        draining = new ArrayList<>(map.draining());
        resumptions = new ArrayList<>(map.resumptions());
        attendance = base.attendance();
        redundancy = map.redundancy();
        overload = map.overload();
        backups = map.backups();
        control = map.control();
        history = map.history();
        kept = map.kept();
        sessions = map.sessions();
        tokens = map.tokens();
        level = map.level();
        lastId = map.lastId();
        version = base.version() + 1;
    }

    /** The version that this draft will have. */
    public long version() {
        return version;
    }

    public long clusterTimeMs() {
        return clusterTimeMs;
    }

    /** The map with the changes made so far. */
    public ClusterMap map() {
        return mapAt(base.map().version());
    }

    public ControlState state() {
        ClusterMap map = map().equals(base.map()) ? base.map() : mapAt(version());
        SortedMap<Long, Long> settled = new TreeMap<>();
        for (StreamEntry stream : map.startedStreams()) {
            long ahead = dueThrough(stream) + Boundaries.leadSlides(map, stream);
            settled.put(stream.id(), Math.max(ahead, settledBefore(stream)));
        }
        return new ControlState(
                version(),
                map,
                new TreeMap<>(clocks),
                new TreeMap<>(marks),
                attendance,
                settled,
                new TreeMap<>(closed),
                webhooks());
    }

    public long newId() {
        return ++lastId;
    }

    /**
     * Notes a {@link Resumption}. Clients may hold ids from a history that was given up, so it skips some. Nodes that ran
     * on may hold versions from it, and hear only of higher ones, so the version goes on from the clock.
     *
     * @param id random in its low bits
     */
    public void resume(long id, boolean byRemoval) {
        SortedMap<Long, Long> safe = new TreeMap<>();
        map().feeds().stream()
                .filter(feed -> feed.isDerived() && marks.containsKey(feed.family()))
                .forEach(feed -> safe.put(feed.owner(), markOf(feed).safe()));
        if (base.version() > 0) {
            lastId += SKIPPED_IDS + Math.floorMod(id, SKIPPED_IDS);
            version = Math.max(version, clusterTimeMs * VERSIONS_A_MS);
        }
        Token token = Resumption.lastOf(base.map()).next(id);
        // A new controller's first commit may be a removal.
        resumptions.removeIf(drafted -> drafted.token().number() == token.number());
        // A map that was carried over to an older log lists some that the log never reached.
        resumptions.replaceAll(listed -> listed.afterVersion() > base.version()
                ? new Resumption(listed.token(), base.version(), safe, byRemoval, lastDecided)
                : listed);
        resumptions.add(new Resumption(token, base.version(), safe, byRemoval, lastDecided));
        resumptions.retainAll(Resumption.stillNeeded(resumptions, enrolments));
        interruptLoads();
        SideGroup.note(this, SideGroup.Setback.DOUBT, _ -> true);
        if (!byRemoval) {
            // The whole cluster may have been stopped, and the first nodes to stop are not lost for that.
            attendance = attendance.withDown(Set.of(), clusterTimeMs);
            // Its partitions may have been put back to earlier copies, on purpose. What a removal waived stops none.
            closed.entrySet().removeIf(seen -> seen.getValue() > backups.waivedThrough(seen.getKey()));
        }
    }

    public void interruptLoads() {
        clocks.replaceAll((_, clock) -> clock.interrupted());
    }

    public void skipVersionsThrough(long heard) {
        version = Math.max(version, heard + 1);
    }

    public void put(Enrolment enrolment) {
        enrolments.removeIf(earlier -> earlier.node().equals(enrolment.node()));
        enrolments.add(enrolment);
    }

    public boolean has(NodeAddress node) {
        return node.equals(nodes.get(node.id()));
    }

    public void put(NodeAddress node) {
        nodes.put(node.id(), node);
    }

    public void put(StreamEntry stream) {
        StreamEntry before = streams.put(stream.id(), stream);
        // Nobody else is told of a query, so no node need stop serving until it has heard of one.
        if (!stream.oneOff() && (before == null || !before.definition().equals(stream.definition()))) {
            catalogChanged();
        }
    }

    public void put(TaskEntry task) {
        TaskEntry before = tasks.put(task.id(), task);
        if (!task.oneOff() && (before == null || !before.definition().equals(task.definition()))) {
            catalogChanged();
        }
    }

    public void put(VertexEntry vertex) {
        vertices.put(vertex.id(), vertex);
    }

    public void put(WebhookEntry webhook) {
        WebhookEntry before = webhooks.put(webhook.name(), webhook);
        if (before == null || !before.definition().equals(webhook.definition())) {
            catalogChanged();
        }
    }

    public void removeWebhook(String name) {
        webhooks.remove(name);
        catalogChanged();
    }

    public List<WebhookEntry> webhooks() {
        return List.copyOf(webhooks.values());
    }

    public Optional<WebhookEntry> webhook(String name) {
        return Optional.ofNullable(webhooks.get(name));
    }

    public void putTokens(List<IssuedToken> all) {
        tokens = all;
        catalogChanged();
    }

    public void put(KeptEntry entry) {
        kept = entry;
    }

    public void put(Backups changed) {
        backups = changed;
    }

    /** For a cluster that takes over another's streams and tasks. */
    public void skipIdsThrough(long id) {
        lastId = Math.max(lastId, id);
    }

    public void putSessions(List<SideGroup> groups) {
        sessions = groups;
    }

    public void placeControl(Placement placement) {
        control = placement;
    }

    public void removeNode(String id) {
        if (nodes.keySet().stream().limit(history.membersKnownToAll()).anyMatch(id::equals)) {
            history = history.withMembersKnownToAll(history.membersKnownToAll() - 1);
        }
        nodes.remove(id);
        enrolments.removeIf(enrolment -> enrolment.node().equals(id));
        removed.add(id);
        attendance = attendance.withoutCold(List.of(id));
        draining.remove(id);
    }

    /** Takes the nodes that have heard of every node among them. */
    public void noteAcquainted(Set<String> nodeIds) {
        if (nodeIds.containsAll(nodes.keySet())) {
            history = history.withMembersKnownToAll(nodes.size());
        }
    }

    public void keep(CatalogHistory.Receipt receipt) {
        history = history.with(receipt);
    }

    public void setDraining(String id, boolean drain) {
        draining.remove(id);
        if (drain) {
            draining.add(id);
        }
    }

    public void setStop(long taskId, @Nullable TaskStop stop) {
        stopped.compute(taskId, (_, _) -> stop);
    }

    /** Null lets the stream take readings. */
    public void setPushBack(long streamId, @Nullable String cause) {
        pushedBack.compute(streamId, (_, _) -> cause);
    }

    public void setRedundancy(Redundancy wanted) {
        redundancy = wanted;
    }

    /** Returns whether it was lower. */
    public boolean raiseLevel(int reached) {
        boolean rises = reached > level;
        level = Math.max(level, reached);
        return rises;
    }

    public Attendance attendance() {
        return attendance;
    }

    public void put(Attendance changed) {
        attendance = changed;
    }

    public void setOverload(Overload newOverload) {
        overload = newOverload;
    }

    /** Nodes that new parts should avoid just now. This is advice to the draft alone, and is not committed. */
    public void setUnreachable(List<String> nodeIds) {
        unreachable = nodeIds;
    }

    /** Of the nodes that have reported theirs. Like the unreachable nodes, they are not committed. */
    public void setSizes(Map<String, NodeSize> byNode) {
        sizes = byNode;
    }

    public NodeSize leastSize(List<NodeAddress> some) {
        return NodeSize.leastOf(some, sizes);
    }

    public List<String> unreachable() {
        return unreachable;
    }

    public void removeStream(long id) {
        pushedBack.remove(id);
        StreamEntry gone = streams.remove(id);
        if (gone != null && !gone.derived()) {
            history = history.without(gone);
        }
        if (gone == null || !gone.oneOff()) {
            catalogChanged();
        }
        clocks.remove(id);
        dropUnusedMarks();
    }

    public void removeTask(long id) {
        TaskEntry gone = tasks.remove(id);
        stopped.remove(id);
        if (gone == null || !gone.oneOff()) {
            catalogChanged();
        }
        dropUnusedMarks();
    }

    public void removeVertex(long id) {
        vertices.remove(id);
        dropUnusedMarks();
    }

    public long clockMs(StreamEntry stream) {
        return withClocks().clockMs(stream, clusterTimeMs);
    }

    /** The newest slide that is closed, unless some are held. */
    public long dueThrough(StreamEntry stream) {
        return withClocks().dueThrough(stream, clockMs(stream));
    }

    public ManualClock manualClock(long streamId) {
        return withClocks().manualClock(streamId);
    }

    private ControlState withClocks() {
        return new ControlState(
                version(), base.map(), clocks, marks, attendance, base.settled(), closed, base.webhooks());
    }

    /** The last slide whose boundaries an owner may already rely on. */
    public long settledBefore(StreamEntry stream) {
        return base.settled().getOrDefault(stream.id(), Long.MIN_VALUE);
    }

    public void setClock(long streamId, ManualClock clock) {
        clocks.put(streamId, clock);
        shareClock(Objects.requireNonNull(streams.get(streamId)));
    }

    /** Gives a stream's manual clock, if it has one, to the derived streams that follow it. */
    public void shareClock(StreamEntry leader) {
        ManualClock clock = clocks.get(leader.id());
        for (StreamEntry stream : streams.values()) {
            StreamDefinition.Derivation derivation = stream.definition().derivation();
            if (clock != null && derivation != null && derivation.clock().equals(leader.name())) {
                clocks.put(stream.id(), new ManualClock(clock.nowMs(), clock.sealed(), List.of()));
            }
        }
    }

    /** The state that it was drafted on, at the same version, without what it has deleted. */
    public ControlState pruned() {
        SortedMap<Long, Long> settled = new TreeMap<>(base.settled());
        settled.keySet().retainAll(streams.keySet());
        return new ControlState(
                base.version(),
                map(),
                new TreeMap<>(clocks),
                new TreeMap<>(marks),
                attendance,
                settled,
                base.closed(),
                base.webhooks());
    }

    public boolean hasMark(FeedId feed) {
        return marks.containsKey(feed.family());
    }

    public Mark markOf(FeedId feed) {
        return Objects.requireNonNull(marks.get(feed.family()), feed::family);
    }

    /** Creates a family's mark, or moves it forward as far as backups allow. */
    public void advanceMark(FeedId feed, long floor, long safe) {
        marks.merge(
                feed.family(),
                new Mark(floor, safe),
                (old, _) -> old.advance(Math.min(floor, backups.highestFloor(feed.family())), safe));
    }

    /** See {@link Resumption#decided}. */
    public void setLastDecided(SortedMap<String, Long> byFamily) {
        lastDecided = byFamily;
    }

    /** How far in the past the live tasks that it adds begin, if their input reaches there. */
    public long backfillSlides() {
        return backfillSlides;
    }

    public void setBackfillSlides(long slides) {
        backfillSlides = slides;
    }

    /** See {@link ControlState#closed}. */
    public void noteClosed(StreamEntry stream, long slide) {
        if (!stream.derived() && slide > stream.origin()) {
            closed.merge(stream.id(), slide, Math::max);
        }
    }

    /** Has a family's replicas compute the slides past one, where they lack them. */
    public void lowerSafeMark(FeedId feed, long safe) {
        marks.computeIfPresent(feed.family(), (_, old) -> new Mark(old.floor(), Math.min(old.safe(), safe)));
    }

    /** Whatever is done to a one-off query is left out, since that leaves nothing behind. */
    public void record(String action, String cause) {
        if (Upstream.namesAQuery(action)) {
            return;
        }
        decisions.add(new ClusterStatus.Decision(clusterTimeMs, action, cause));
        if (decisions.size() > KEPT_DECISIONS) {
            decisions.removeFirst();
        }
    }

    void catalogChanged() {
        history = history.changedAt(version());
    }

    public void dropUnusedMarks() {
        marks.keySet().retainAll(map().feeds().stream().map(FeedId::family).collect(Collectors.toSet()));
    }

    private ClusterMap mapAt(long version) {
        return new ClusterMap(
                version,
                lastId,
                base.map().singleMachine(),
                redundancy,
                List.copyOf(nodes.values()),
                List.copyOf(enrolments),
                List.copyOf(removed),
                List.copyOf(draining),
                overload,
                control,
                kept,
                sessions,
                List.copyOf(streams.values()),
                List.copyOf(tasks.values()),
                List.copyOf(vertices.values()),
                new TreeMap<>(stopped),
                new TreeMap<>(pushedBack),
                history,
                List.copyOf(resumptions),
                List.copyOf(decisions),
                backups,
                tokens,
                level);
    }
}
