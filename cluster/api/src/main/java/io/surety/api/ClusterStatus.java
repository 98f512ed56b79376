package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.protocol.HashRange;
import java.math.BigDecimal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One node's view of the cluster.
 *
 * @param serving whether this node has caught up, so that another may be restarted
 * @param healthy whether clients should use it: it does not lag its peers, though tasks may lack heap or have a backlog
 * @param reasons why it has not caught up
 * @param survive how many nodes the cluster is set to survive the loss of
 * @param computing how many of a partition's replicas are to run its operators
 * @param rebuildAfterSeconds how long a node may be away before its copies are rebuilt
 * @param canLose how many it could lose just now; 0 while that is not known
 * @param diskFreeBytes on this node
 */
public record ClusterStatus(
        NodeAddress node,
        boolean serving,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean healthy,
        List<String> reasons,
        @Nullable String cluster,
        boolean singleMachine,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int survive,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int computing,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int rebuildAfterSeconds,
        @JsonSetter(nulls = Nulls.AS_EMPTY) int canLose,
        @Nullable String controller,
        List<NodeStatus> nodes,
        List<StreamStatus> streams,
        List<TaskStatus> tasks,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Webhooks.Status> webhooks,
        List<String> missingReplicas,
        List<Decision> decisions,
        long diskFreeBytes) {

    /**
     * A node, whose state is up, unreachable, draining, drained or removed.
     *
     * @param cpu from 0 to 1, how busy it was at the last survey; null if it or the controller did not answer
     * @param drained whether it has been drained of everything. If it is unreachable too, that is its state, since it
     *     counts towards the majority until it is removed.
     */
    public record NodeStatus(
            String id,
            String url,
            String zone,
            String state,
            @Nullable Double cpu,
            boolean drained) {}

    /**
     * A stream's clock, refusals and placement.
     *
     * @param now in epoch seconds; null until a manual clock starts
     * @param held null if no second is, or while the controller does not answer
     * @param refused null while the controller does not answer
     * @param senders those that declare their progress; null while the controller does not answer
     * @param inDoubt whether it is a table that may have lost changes, and has not been confirmed since
     */
    public record StreamStatus(
            String name,
            String clock,
            @Nullable BigDecimal now,
            @Nullable Refused refused,
            @Nullable Held held,
            @Nullable List<SenderStatus> senders,
            @JsonSetter(nulls = Nulls.AS_EMPTY) boolean inDoubt,
            List<PartitionStatus> partitions,
            List<RangeStatus> valueRanges) {}

    /**
     * The slides that some partitions keep open for their backlog, and why the first is.
     *
     * @param until in epoch seconds, when the first closes at the latest
     * @param silent how many values of {@code keyColumn}, the first of the key, they wait for
     */
    public record Held(
            long first,
            long last,
            BigDecimal until,
            List<Integer> partitions,
            String cause,
            long silent,
            String keyColumn) {}

    /**
     * A sender that declares its progress.
     *
     * @param through all its readings before this epoch second have verdicts
     * @param silentSeconds counted only while the cluster has served
     * @param dropped whether its silence has ended its enrolment. It is listed while seconds are held for it.
     */
    public record SenderStatus(String id, long through, long silentSeconds, boolean dropped) {}

    /** What all nodes have refused since a stream was created, by reason: single readings, and whole requests. */
    public record Refused(SortedMap<String, Long> readings, SortedMap<String, Long> requests) {}

    /**
     * Where a partition lives.
     *
     * @param state preparing while it copies from its parent, then current, and retired once it is split
     * @param afterSlide it answers for its keys past this slide; null if from the start, or while preparing
     * @param lastSlide null until it is retired
     * @param storing those of its replicas that run no operators
     */
    public record PartitionStatus(
            int partition,
            String state,
            HashRange hashes,
            @Nullable Long afterSlide,
            @Nullable Long lastSlide,
            List<String> replicas,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> storing,
            @Nullable String leader) {}

    /**
     * Who owns the counts of a measure's unscaled values from low to high, in the slides from {@code fromSlide} on.
     *
     * @param load null where every node holds every range
     */
    public record RangeStatus(
            long measure,
            long low,
            long high,
            long fromSlide,
            List<String> replicas,
            @Nullable RangeLoad load) {}

    /**
     * What a value range costs.
     *
     * @param estimatedNsPerSlide what its newest slides' counts should take to merge and apply
     * @param cpuUs by owner, a running total of the CPU time spent on the range
     */
    public record RangeLoad(long estimatedNsPerSlide, SortedMap<String, Long> cpuUs) {}

    /**
     * A task, whose state is running, warming_up, waiting, delayed or failing. Lag counts closed seconds with no result yet.
     *
     * @param cause why it is failing; null in the other states
     * @param id tells it from earlier tasks of its name
     * @param inputs what it is made from, as a tree in reading order
     * @param revision the one that made its newest result
     * @param nextRevision null unless a later one has yet to give its first
     */
    public record TaskStatus(
            String name,
            String state,
            @Nullable String cause,
            @Nullable Long first,
            @Nullable Long newest,
            long lagSeconds,
            @Nullable String waitingFor,
            @Nullable Achieved recent,
            SortedMap<String, Long> results,
            long id,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Input> inputs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) int revision,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            NextRevision nextRevision) {
        /** As its root sees it, which is without its part of the record. */
        public TaskStatus(
                String name,
                String state,
                @Nullable String cause,
                @Nullable Long first,
                @Nullable Long newest,
                long lagSeconds,
                @Nullable String waitingFor,
                @Nullable Achieved recent) {
            this(
                    name,
                    state,
                    cause,
                    first,
                    newest,
                    lagSeconds,
                    waitingFor,
                    recent,
                    new TreeMap<>(),
                    0,
                    List.of(),
                    1,
                    null);
        }

        /** With how many results it has had of each {@link Outcome}. */
        public TaskStatus withResults(long taskId, SortedMap<String, Long> totals) {
            return new TaskStatus(
                    name,
                    state,
                    cause,
                    first,
                    newest,
                    lagSeconds,
                    waitingFor,
                    recent,
                    totals,
                    taskId,
                    inputs,
                    revision,
                    nextRevision);
        }

        /** As it is while it can get no further without something. A state that says worse is kept. */
        public TaskStatus heldUpBy(String what) {
            String worst = state.equals("running") ? "waiting" : state;
            return new TaskStatus(
                    name,
                    worst,
                    cause,
                    first,
                    newest,
                    lagSeconds,
                    what,
                    recent,
                    results,
                    id,
                    inputs,
                    revision,
                    nextRevision);
        }

        public TaskStatus withInputs(List<Input> tree) {
            return new TaskStatus(
                    name,
                    state,
                    cause,
                    first,
                    newest,
                    lagSeconds,
                    waitingFor,
                    recent,
                    results,
                    id,
                    tree,
                    revision,
                    nextRevision);
        }

        public TaskStatus withRevisions(int serving, @Nullable NextRevision next) {
            return new TaskStatus(
                    name,
                    state,
                    cause,
                    first,
                    newest,
                    lagSeconds,
                    waitingFor,
                    recent,
                    results,
                    id,
                    inputs,
                    serving,
                    next);
        }
    }

    /**
     * A revision that is warming_up, or failing to.
     *
     * @param from its first window_end; null until that is fixed
     * @param notBefore until then, the first window that it can answer in full; null while its clock has not started
     */
    public record NextRevision(
            int revision,
            String state,
            @Nullable String cause,
            @Nullable Long from,
            @Nullable Long notBefore,
            long lagSeconds,
            @Nullable String waitingFor) {}

    /**
     * A stream, table, vertex or task that a task is made from.
     *
     * @param depth it feeds the last input before it that is one less deep, or at 1 the task
     * @param lagSeconds of a task, or roughly of a vertex
     * @param task null for the other kinds
     */
    public record Input(
            int depth,
            String kind,
            String name,
            @Nullable Long lagSeconds,
            @Nullable TaskStatus task) {}

    /** Something that the controller did, at a time in epoch milliseconds, and why. */
    public record Decision(long atMs, String action, String cause) {}
}
