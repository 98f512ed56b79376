package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.surety.query.manifest.Contract;
import io.surety.query.manifest.TaskDefinition;
import io.surety.query.manifest.Upstream;
import io.surety.query.plan.QueryPlan;
import io.surety.query.plan.Schedule;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task in the catalog, or one of its {@link Revisions}.
 *
 * @param first its first window_end; null until its stream's clock has started
 * @param earlierContracts those that still govern slides from before the definition last changed, oldest first
 * @param counts the ids of the counts that it reads. Empty for a task of an earlier release, which had one set for a measure.
 * @param readersPriority the highest among the tasks that are made from it; null if there are none
 * @param suspectThrough the last result that an earlier release may have got wrong with no label; null if there is none
 * @param checked true once the faults of 0.4.0 can do no more harm through it. Null before that, and so always at level 1.
 */
public record TaskEntry(
        long id,
        TaskDefinition definition,
        long streamId,
        @Nullable Long first,
        List<EarlierContract> earlierContracts,
        List<Long> counts,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer readersPriority,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long suspectThrough,
        Bounds bounds,
        Standing standing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tenure tenure,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean checked) {
    /** Begins the fault of a plan that 0.4.0 made wrongly. */
    public static final String WRONG_PLAN = "Surety 0.4.0 planned task ";

    public TaskEntry {
        counts = Objects.requireNonNullElse(counts, List.of());
        bounds = Objects.requireNonNullElse(bounds, Bounds.NONE);
        standing = Objects.requireNonNullElse(standing, Standing.SETTLED);
    }

    /** One that has yet to start. */
    public static TaskEntry of(long id, TaskDefinition definition, long streamId, Bounds bounds, Standing standing) {
        return new TaskEntry(
                id,
                definition.withFrom(null),
                streamId,
                null,
                List.of(),
                List.of(),
                null,
                null,
                bounds,
                standing,
                null,
                null);
    }

    /** A contract that holds up to a slide. */
    public record EarlierContract(long through, Contract contract) {}

    public TaskEntry withDefinition(TaskDefinition newDefinition, List<EarlierContract> earlier) {
        return new TaskEntry(
                id,
                newDefinition,
                streamId,
                first,
                earlier,
                counts,
                readersPriority,
                suspectThrough,
                bounds,
                standing,
                tenure,
                checked);
    }

    public TaskEntry startingAt(long windowEnd, List<Long> countsIds) {
        return new TaskEntry(
                id,
                definition,
                streamId,
                windowEnd,
                earlierContracts,
                countsIds,
                readersPriority,
                suspectThrough,
                bounds,
                standing,
                tenure,
                checked);
    }

    public TaskEntry withStanding(Standing other) {
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                readersPriority,
                suspectThrough,
                bounds,
                other,
                tenure,
                checked);
    }

    public TaskEntry withReadersPriority(@Nullable Integer priority) {
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                priority,
                suspectThrough,
                bounds,
                standing,
                tenure,
                checked);
    }

    public TaskEntry withSuspectThrough(long windowEnd) {
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                readersPriority,
                windowEnd,
                bounds,
                standing,
                tenure,
                checked);
    }

    public TaskEntry withTenure(Tenure other) {
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                readersPriority,
                suspectThrough,
                bounds,
                standing,
                other,
                checked);
    }

    /** Null lets it go on for ever. */
    public TaskEntry endingAt(@Nullable Long slide) {
        Bounds other = new Bounds(bounds.from(), bounds.pastThrough(), slide);
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                readersPriority,
                suspectThrough,
                other,
                standing,
                tenure,
                checked);
    }

    /** Whether it is a user's task that 0.4.0 may have planned or started. */
    public boolean awaitsCheck() {
        return checked == null && !Upstream.isInner(name()) && !oneOff();
    }

    public boolean wasPlannedWrongly() {
        String fault = plan().fault();
        return fault != null && fault.startsWith(WRONG_PLAN);
    }

    public TaskEntry asChecked() {
        return new TaskEntry(
                id,
                definition,
                streamId,
                first,
                earlierContracts,
                counts,
                readersPriority,
                suspectThrough,
                bounds,
                standing,
                tenure,
                true);
    }

    public Tenure place() {
        return tenure == null ? new Tenure(id, null, Long.MIN_VALUE, false) : tenure;
    }

    /** The id that all its task's revisions go by. */
    public long taskId() {
        return tenure == null ? id : tenure.taskId();
    }

    public int revision() {
        return definition.revision();
    }

    /** Whether it is a revision that has yet to be given its first result. Nobody sees those that it makes. */
    public boolean warmsUp() {
        return tenure != null && tenure.after() == null;
    }

    /** The slide past which its results are the task's. Long.MIN_VALUE if all are, and Long.MAX_VALUE while none is. */
    public long shownAfter() {
        return Objects.requireNonNullElse(place().after(), Long.MAX_VALUE);
    }

    /** Whether it is a revision that only keeps its results, and so needs no root, operator, counts or input. */
    public boolean retired() {
        return tenure != null && tenure.retired();
    }

    /** The last slide for which its counts and steps are to run. A revision's end may yet be moved, so it sets none. */
    public long workEnd() {
        return oneOff() ? bounds.end() : Long.MAX_VALUE;
    }

    public TaskEntry withPlan(QueryPlan plan) {
        return withDefinition(definition.withPlan(plan), earlierContracts);
    }

    public String name() {
        return definition.name();
    }

    public QueryPlan plan() {
        return definition.plan();
    }

    /** Whether it answers a one-off query, or is a step of one. See {@code Queries}. */
    public boolean oneOff() {
        return Upstream.namesAQuery(name());
    }

    public boolean backfills() {
        return standing == Standing.BACKFILL;
    }

    /** Its id if it has trees and indexes of its own, and else 0. One that began in the past would drag shared ones back there. */
    public long apartFor() {
        return bounds.pastThrough() == null ? 0 : id;
    }

    /** Whether a result is to be had by its ceiling, at the cost of quality if need be. */
    public boolean isPressedAt(StreamEntry stream, long slide) {
        return stream.hasCeilingAt(slide) && !backfills() && slide > bounds.lastPast() && slide <= bounds.end();
    }

    /** Orders tasks as their priorities do, with one on trial just below its peers. */
    public long precedence() {
        return 2L * priority() + (standing == Standing.SETTLED ? 1 : 0);
    }

    public int priority() {
        return backfills()
                ? Integer.MIN_VALUE
                : Math.max(
                        definition.contract().priority(),
                        Objects.requireNonNullElse(readersPriority, Integer.MIN_VALUE));
    }

    /** The slide that its feeds start after. */
    public long start() {
        return Objects.requireNonNull(first) - 1;
    }

    public Schedule schedule() {
        return plan().schedule();
    }

    /** The first window_end past a slide. */
    public long resultAfter(long slide) {
        return plan().resultAfter(slide);
    }

    /** The last window_end at or before a slide, which may be before the task's first. */
    public long resultThrough(long slide) {
        return plan().resultThrough(slide);
    }

    /** The contract of a slide, and the last slide that it holds for. */
    public EarlierContract contractAt(long slide) {
        return earlierContracts.stream()
                .filter(earlier -> slide <= earlier.through)
                .findFirst()
                .orElse(new EarlierContract(Long.MAX_VALUE, definition.contract()));
    }
}
