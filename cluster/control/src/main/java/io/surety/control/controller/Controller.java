package io.surety.control.controller;

import io.surety.api.Applied;
import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.ControlCalls;
import io.surety.control.catalog.Attendance;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.Doubts;
import io.surety.control.catalog.Draft;
import io.surety.control.catalog.NodeSize;
import io.surety.control.catalog.Placement;
import io.surety.control.catalog.SideGroup;
import io.surety.control.catalog.edits.CatalogEdits;
import io.surety.control.catalog.edits.RetainCuts;
import io.surety.control.catalog.requests.NodeEdits;
import io.surety.control.catalog.requests.Queries;
import io.surety.control.catalog.requests.Request;
import io.surety.control.catalog.requests.TokenEdits;
import io.surety.control.catalog.requests.UserEdits;
import io.surety.control.lineage.Doorkeeper;
import io.surety.control.lineage.JoinCalls;
import io.surety.control.planning.KeyRoom;
import io.surety.control.planning.Loads;
import io.surety.control.planning.Shortfall;
import io.surety.control.planning.Steward;
import io.surety.control.view.Upgrades;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.load.BackgroundPace;
import io.surety.mesh.Async;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The control group's leader. It commits users' changes one at a time, and every few seconds surveys the nodes to move
 * the marks and to place replicas. Readings never pass through it. Used on the control replica's loop.
 */
public final class Controller {
    private static final long SURVEY_PERIOD_MS = 2_000;
    /** Time for the last survey's marks to reach the nodes, however long that survey took. */
    private static final long LEAST_SURVEY_GAP_MS = 1_000;

    /** Longer than a restart, after which a replica has its checkpoints, and a promoted one would have none. */
    private static final long PROMOTE_AFTER_MS = Redundancy.LEAST_WAIT_SECONDS * 1000L;

    /** Its globals, its results, and a few ranges or partitions. */
    private static final int FEEDS_A_TASK = 8;

    private final Links links;
    private final ControlReplica replica;
    private final ControlReplica.TaskRoots roots;
    private final BackgroundPace pace;
    private final Loop loop;
    private final Splitter splitter;
    private final LostSlides lostSlides;
    private final Edits edits;
    private final Adoptions adoptions;
    private final Recorder recorder;
    private final Deletions deletions;

    private final Steward steward = new Steward();
    private final TaskStops stops = new TaskStops();
    private final Admissions admissions = new Admissions();
    private final Doorkeeper doorkeeper = new Doorkeeper(this::runsWithout, admissions::whereNow);
    private final SharedCommits joins;
    private final SharedCommits barriers;
    private final SharedCommits taskDeletions;
    private final SenderDesk senders;
    private final QueryDesk queries;
    private final Promotions promotions = new Promotions();
    private @Nullable Survey survey;
    private long surveys;
    private long marksVersion;

    /** The least version that the last change of a definition can have. */
    private long redefinedAt = -1;

    private boolean stopped;

    public Controller(Links links, ControlReplica replica, BackgroundPace pace, ControlReplica.TaskRoots roots) {
        this.pace = pace;
        this.links = links;
        this.replica = replica;
        this.roots = roots;
        this.loop = replica.loop();
        this.edits = new Edits(replica, links.platform(), pace, this::isRedefining);
        this.adoptions = new Adoptions(links, replica);
        this.recorder = new Recorder(links, replica);
        this.deletions = new Deletions(links, replica, recorder, this::takeSurvey, this::barrier);
        this.joins = new SharedCommits(loop, change -> edits.add(() -> draftAt(replica.bestTimeMs()), change));
        this.barriers = new SharedCommits(loop, change -> edits.add(this::draft, change));
        this.taskDeletions = new SharedCommits(loop, change -> edits.add(this::draft, change));
        this.queries = new QueryDesk(replica, links.platform().clock());
        this.senders = new SenderDesk(links, replica, barriers);
        this.splitter = new Splitter(links, loop);
        this.lostSlides = new LostSlides(links, loop);
    }

    public void start() {
        marksVersion = replica.state().version();
        stateChanged();
        recorder.start();
        surveyIn(SURVEY_PERIOD_MS / 4);
    }

    public void stateChanged() {
        steer();
        roots.stateChanged();
        adoptions.stateChanged();
        senders.stateChanged();
    }

    public void stop() {
        stopped = true;
        roots.stop();
        edits.stop();
        adoptions.stop();
        senders.stop();
        recorder.stop();
    }

    /** A result that was decided now would follow a change in the log, however late, and yet keep to the old terms. */
    public boolean isRedefining() {
        return replica.state().version() < redefinedAt;
    }

    public Deletions deletions() {
        return deletions;
    }

    QueryDesk queries() {
        return queries;
    }

    SenderDesk senders() {
        return senders;
    }

    /** Commits a change, and completes with its version. */
    public CompletableFuture<Long> edit(Consumer<Draft> change) {
        return edits.add(this::draft, Edits.Change.of(change));
    }

    /** Needs no cluster time: where two clocks disagree, only a third node's joining can settle it. */
    public CompletableFuture<Long> editMembers(Consumer<Draft> change) {
        return edits.add(() -> draftAt(replica.bestTimeMs()), Edits.Change.of(change));
    }

    public CompletableFuture<Long> remove(ControlCalls.Remove order) {
        return editMembers(draft ->
                NodeEdits.remove(draft, order.nodes(), order.removedBefore(), order.losing(), order.plannedAt()));
    }

    public CompletableFuture<ControlCalls.Outcome> apply(ControlCalls.Apply order) {
        if (order.dryRun()) {
            return CompletableFuture.completedFuture(new ControlCalls.Outcome(
                    edits.drafting(() -> {
                        Draft draft = draft();
                        return UserEdits.tryOut(draft, order.manifest(), cutsOf(draft, order), order.giveUp());
                    }),
                    replica.state().version()));
        }
        List<Applied> applied = new ArrayList<>();
        Edits.Change change = draft -> {
            if (CatalogEdits.redefines(draft.map(), order.manifest())) {
                redefinedAt = replica.state().version() + 1;
            }
            List<String> cuts = cutsOf(draft, order);
            return () -> applied.add(UserEdits.apply(draft, order.manifest(), cuts, order.giveUp(), order.request()));
        };
        return commitOrRefuse(
                        order.request(),
                        change.growingBy(FEEDS_A_TASK * order.manifest().tasks().size()))
                .thenApply(version -> new ControlCalls.Outcome(applied.getFirst(), version));
    }

    private List<String> cutsOf(Draft draft, ControlCalls.Apply order) {
        return RetainCuts.of(draft, order.manifest(), replica.machine()::decidedThrough);
    }

    /** Commits a change that leaves a receipt. */
    public CompletableFuture<Long> once(Request request, Consumer<Draft> change) {
        return commitOrRefuse(request, Edits.Change.of(change));
    }

    /** Deletions that wait together share a commit, since each new map costs every replica a turn. */
    CompletableFuture<Long> deleteTask(ControlCalls.Delete order) {
        Edits.Change delete = draft -> {
            Map<FeedId, Long> decided = new HashMap<>();
            replica.machine()
                    .feeds()
                    .forEach(feed -> decided.put(feed.id(), replica.machine().decidedThrough(feed.id())));
            return () -> UserEdits.deleteTask(
                    draft, order.name(), feed -> Objects.requireNonNull(decided.get(feed)), order.request());
        };
        return deletions.ofTask(
                order.name(), () -> keepingRefusal(order.request(), taskDeletions.addInParts(delete, 0)));
    }

    public CompletableFuture<Long> drain(ControlCalls.Drain order) {
        return once(order.request(), draft -> {
            int drainingBefore = draft.map().draining().size();
            UserEdits.drain(draft, order.node(), order.drain(), order.request());
            if (survey != null && draft.map().draining().size() > drainingBefore) {
                KeyRoom.requireForDrains(draft.map(), new Loads(survey.loadsSince(0), Map.of(), Set.of()));
            }
        });
    }

    public CompletableFuture<Long> survive(ControlCalls.Survive order) {
        return once(order.request(), draft -> {
            int before = draft.map().redundancy().survive();
            UserEdits.survive(draft, order.redundancy(), order.request());
            if (draft.map().redundancy().survive() > before) {
                if (survey == null) {
                    throw SuretyException.unavailable("the controller has yet to learn how full the disks are");
                }
                GrowthRoom.require(draft.map(), survey);
            }
        });
    }

    private CompletableFuture<Long> commitOrRefuse(Request request, Edits.Change change) {
        return keepingRefusal(request, edits.add(this::draft, change));
    }

    private CompletableFuture<Long> keepingRefusal(Request request, CompletableFuture<Long> committed) {
        return Async.recover(loop, committed, refusal -> {
            // A stale ticket stays stale, and needs no receipt to say so.
            if (refusal.code().retryable() || refusal.code() == ErrorCode.STALE_TICKET) {
                throw refusal;
            }
            return Async.map(loop, edit(draft -> request.keepRefusal(draft, refusal)), _ -> {
                throw refusal;
            });
        });
    }

    public CompletableFuture<JoinCalls.Reply> join(JoinCalls.Request request) {
        NodeAddress node = request.node();
        ClusterMap map = replica.state().map();
        JoinCalls.Reply checked = doorkeeper.check(request, map);
        if (checked.verdict() != JoinCalls.Verdict.GO_ON) {
            // A deposed controller must not turn a directory away.
            return Async.map(
                    loop,
                    joins.add(_ -> {}, map.nodes().size()),
                    _ -> doorkeeper.check(request, replica.state().map()));
        }
        if (request.offer() == null) {
            return CompletableFuture.completedFuture(checked);
        }
        List<String> members = map.nodes().stream().map(NodeAddress::id).toList();
        if (!admissions.admit(
                node.id(),
                members,
                links.peers()::reachable,
                links.platform().clock().monotonicMs())) {
            return Async.unavailable("other nodes have only just joined, and this one is in a later wave");
        }
        if (members.contains(node.id())) {
            admissions.noteAsked(node);
        }
        List<JoinCalls.Reply> reply = new ArrayList<>();
        return joins.add(
                        draft -> reply.add(doorkeeper.admit(
                                request, draft, replica.machine().closedThrough())),
                        members.size())
                .thenApply(_ -> reply.getFirst());
    }

    /** Completes with a version that was committed after this call. */
    public CompletableFuture<Long> barrier() {
        return barriers.add(_ -> {}, replica.state().map().nodes().size());
    }

    public CompletableFuture<?> prepareReport() {
        return roots.prepareStatus();
    }

    public ControlCalls.Report report() {
        ClusterMap map = Queries.without(replica.state()).map();
        TaskWaits waits = new TaskWaits(
                replica.state(),
                survey == null ? Map.of() : survey.lacks(),
                links.clock().nowMs());
        return new ControlCalls.Report(
                links.self(),
                recorder.withTotals(roots.status().stream().map(waits::explain).toList()),
                recorder.refused(),
                replica.held().status(replica.state().map()),
                senders.status(),
                missingReplicas(map),
                survey == null ? 0 : survey.canLose(map, links.peers()::reachable),
                roots.rangeLoads(),
                new TreeMap<>(survey == null ? Map.of() : survey.busy()));
    }

    /** An operator takes an empty list as leave to retire another node. */
    private List<String> missingReplicas(ClusterMap map) {
        if (survey != null) {
            return survey.missingReplicas(map);
        }
        List<String> missing = new ArrayList<>(Survey.shortOfNodes(map));
        if (!map.feeds().isEmpty()) {
            missing.add("not known yet: the controller has only just taken over");
        }
        return missing;
    }

    private Draft draft() {
        long nowMs = links.clock().nowMs();
        if (nowMs == ClusterClock.UNKNOWN) {
            throw SuretyException.unavailable("too few nodes agree on the time");
        }
        Draft draft = draftAt(nowMs);
        Map<String, NodeSize> sizes = new HashMap<>(survey == null ? Map.of() : survey.sizes());
        sizes.put(links.self(), NodeSize.of(links.platform()));
        draft.setSizes(sizes);
        draft.setUnreachable(replica.state().map().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> !links.peers().reachable(node))
                .toList());
        return draft;
    }

    private Draft draftAt(long nowMs) {
        Draft draft = new Draft(replica.state(), nowMs);
        // That of a new or restored cluster, or one whose commit a removal gave up.
        Upgrades.reach(draft, links.peers().level().value());
        if (isResumptionDue()) {
            if (replica.followsAStopOfAll()) {
                Doubts.noteStop(draft, replica.returnIsDeclared());
            }
            draft.resume(links.peers().generation().value(), false);
            if (replica.returnIsDeclared()) {
                SideGroup.note(draft, SideGroup.Setback.DECLARED_RETURN, _ -> true);
                TokenEdits.revokeAll(draft, "the directories have gone back");
            }
        }
        return draft;
    }

    /** If this process has yet to join, the whole control group may have been stopped, and restored from a backup. */
    boolean isResumptionDue() {
        ClusterMap map = replica.state().map();
        long generation = links.peers().generation().value();
        return map.node(links.self()).map(NodeAddress::generation).orElse(0L) != generation
                && map.resumptions().stream().noneMatch(made -> made.token().random() == generation);
    }

    private boolean runsWithout(String node, ClusterMap map) {
        return survey != null && survey.runsWithout(node, map);
    }

    private void steer() {
        Placement control = replica.state().map().control();
        replica.group()
                .steer(
                        control.replicas(),
                        control.learners(),
                        control.replicas().contains(links.self())
                                ? links.self()
                                : control.replicas().getFirst());
    }

    /** It has every node force all its feeds, and the commits of a result would wait behind those. */
    private void surveyIn(long delayMs) {
        loop.schedule(pace.outsideQuiet(delayMs), this::survey);
    }

    private void survey() {
        if (stopped) {
            return;
        }
        long dueMs = links.platform().clock().monotonicMs() + SURVEY_PERIOD_MS;
        // A silent node can hold it up until the next close, and a cold controller's planning would then keep the roots
        // waiting.
        loop.when(Async.then(loop, takeSurvey(), taken -> Async.after(loop, pace.outsideQuiet(0), taken)), taken -> {
            survey = taken;
            Runnable again = () -> surveyIn(Math.max(
                    LEAST_SURVEY_GAP_MS, dueMs - links.platform().clock().monotonicMs()));
            Async.when(
                    loop,
                    Async.call(loop, () -> edits.add(this::draft, draft -> actOn(taken, draft))),
                    _ -> again.run(),
                    _ -> again.run());
        });
    }

    private CompletableFuture<Survey> takeSurvey() {
        ClusterMap map = replica.state().map();
        long number = ++surveys;
        boolean ceilingNear =
                Strain.nearsCeiling(map, replica.machine(), links.clock().nowMs());
        return Async.map(loop, Survey.take(links, map, ceilingNear), taken -> {
            recorder.surveyed(number, taken.runs());
            return taken;
        });
    }

    private Runnable actOn(Survey taken, Draft draft) {
        long nowMs = links.platform().clock().monotonicMs();
        draft.noteAcquainted(taken.loadsSince(0).keySet());
        taken.forgetRestarted(draft.map());
        taken.doubtThoseBehind(draft.map());
        queries.review(draft, taken);
        promotions.review(draft, replica.machine());
        Retention.advance(draft, taken, replica.machine(), recorder);
        Doubts.review(draft, replica.held()::lastUnfilled);
        DiskPressure.review(draft, taken);
        replica.held().forgetOld();
        stops.review(draft, taken.stopped(), replica.machine());
        Shortfall shortfall = Strain.of(draft, replica.machine(), replica.held());
        splitter.advance(draft, taken, shortfall);
        Set<String> down = new TreeSet<>(draft.unreachable());
        down.addAll(taken.hung());
        Attendance attendance =
                draft.attendance().withDown(down, draft.clusterTimeMs()).withoutCold(taken.warm());
        draft.put(attendance);
        // A replica's word that it is whole counts only if it knew the marks that it must be whole up to.
        Loads loads = new Loads(
                taken.loadsSince(marksVersion),
                taken.busy(),
                taken.lowerShares(),
                attendance.downBefore(
                        draft.clusterTimeMs() - draft.map().redundancy().waitSeconds() * 1000L),
                attendance.downBefore(draft.clusterTimeMs() - PROMOTE_AFTER_MS));
        // Last, since it may add tasks, which have no feeds until the draft is committed.
        lostSlides.review(draft, taken, replica.machine());
        marksVersion = draft.version();
        return () -> steward.plan(draft, loads, shortfall, nowMs);
    }
}
