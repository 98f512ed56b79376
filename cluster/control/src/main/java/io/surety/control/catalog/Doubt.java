package io.surety.control.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.query.plan.QueryPlan;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A reason, other than a gap, why results may lack something. Roots write it into the headers that they decide while it is
 * listed, so changing or ending it revises no label. Only {@link Cause#DIFFERED} reaches back.
 *
 * @param subject the id of the stream, or of the task, whose rows are in doubt
 * @param from with {@code to}, the time [from, to) that a label names, in epoch seconds
 * @param through the last slide whose rows are in doubt; null until that is known
 * @param awaited whether the stream's {@code outage} may yet fill these seconds
 * @param version of the control state that raised it
 * @param confirmed whether a user has said that alerts need no longer carry it. Never before level 2.
 */
public record Doubt(
        long subject,
        Cause cause,
        long from,
        long to,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long through,
        boolean awaited,
        long version,

        @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean confirmed) {
    public Doubt(long subject, Cause cause, long from, long to, @Nullable Long through, boolean awaited, long version) {
        this(subject, cause, from, to, through, awaited, version, false);
    }

    /** The names are stored, and labels show them. */
    public enum Cause {
        /** A table has gone back, and any later join may lack a change. */
        RESTORED_TABLE,
        /** Lost control nodes may have published another result for the slide. */
        DECIDED_AGAIN,
        /** All control nodes were stopped. Nothing shows that their disks have not gone back meanwhile. */
        STOP,
        /** Surety 0.3.0 made the rows, in a way in which it could go wrong. */
        MISCOUNTED,
        /** Replicas computed different rows. That is found only after results were decided, so it is also looked up as they are read. */
        DIFFERED;

        public String wireName() {
            return name().toLowerCase(Locale.ROOT);
        }

        /** Whether its subject is a stream or table that a user can confirm. */
        public boolean isOfASource() {
            return this == RESTORED_TABLE || this == STOP;
        }
    }

    /** The last window_end that it touches, of a task with this plan. */
    public long lastResult(QueryPlan plan) {
        if (through == null) {
            return Long.MAX_VALUE;
        }
        return cause == Cause.DECIDED_AGAIN ? through : GlobalWindow.lastHolding(plan, through);
    }

    /** Whether it is a difference in a task's own rows, or in those of its stream. */
    public boolean isDifferenceIn(TaskEntry task) {
        return cause == Cause.DIFFERED && (subject == task.id() || subject == task.streamId());
    }

    /** Whether such a difference touches a result. */
    public boolean isDifferenceAt(TaskEntry task, long windowEnd) {
        return isDifferenceIn(task)
                && windowEnd > from
                && windowEnd <= (subject == task.id() ? lastSlide() : lastResult(task.plan()));
    }

    /** Long.MAX_VALUE until that is known. */
    public long lastSlide() {
        return through == null ? Long.MAX_VALUE : through;
    }

    public boolean covers(long slide) {
        return slide > from && (through == null || slide <= through);
    }

    /**
     * Whether its stream still holds all its seconds for their backlog. A second's margin covers the partitions' clocks.
     *
     * @param lastUnfilled by stream id, a slide that closes though no backlog has filled it
     */
    public boolean isAwaitedAt(ClusterMap map, long nowMs, LongUnaryOperator lastUnfilled) {
        return awaited
                && !covers(lastUnfilled.applyAsLong(subject))
                && map.stream(subject)
                        .map(stream -> stream.definition().outage())
                        .filter(outage -> nowMs < from * 1000 + outage.latenessMs())
                        .isPresent();
    }

    /** Whether an alert's state may rest on it. A table's lasts until it is confirmed anyway, and a result that is decided again loses no input. */
    public boolean outlastsWindows() {
        return !confirmed && cause != Cause.RESTORED_TABLE && cause != Cause.DECIDED_AGAIN;
    }

    Doubt asConfirmed() {
        return new Doubt(subject, cause, from, to, through, awaited, version, true);
    }

    Doubt endingAt(@Nullable Long newThrough) {
        return new Doubt(subject, cause, from, to, newThrough, awaited, version);
    }

    /** One that covers both. */
    Doubt joinedWith(Doubt later) {
        return new Doubt(
                subject,
                cause,
                Math.min(from, later.from),
                Math.max(to, later.to),
                through == null || later.through == null ? null : Long.valueOf(Math.max(through, later.through)),
                awaited && later.awaited,
                later.version,
                confirmed && later.confirmed);
    }
}
