package io.surety.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.surety.query.manifest.WebhookDefinition;
import io.surety.query.plan.LocalCalendar;
import io.surety.query.plan.Schedule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The replicated side of webhooks: which node sends each, and how far it has got. See journal/decisions/webhooks.md. */
public interface Webhooks {
    /** The window_ends of results that expired unsent, both inclusive. */
    record Missed(long first, long last) {}

    /**
     * How far a webhook has got.
     *
     * @param windowEnd of the last result that needs no more sending, or unless {@code passed}, of the first to send
     * @param missed the last gap that the receiver was told of
     * @param cause why it is failing, if it is. It holds nothing of the receiver's address, headers or replies.
     */
    record Cursor(
            long windowEnd,
            boolean passed,
            @Nullable Missed missed,
            @Nullable String cause) {
        public static Cursor before(long windowEnd) {
            return new Cursor(windowEnd, false, null, null);
        }

        /** No result before this is owed. */
        public long owedFrom() {
            return passed ? windowEnd + 1 : windowEnd;
        }

        public Cursor failing(@Nullable String newCause) {
            return new Cursor(windowEnd, passed, missed, newCause);
        }
    }

    /**
     * A webhook that a node is to send.
     *
     * @param generation the control state's version that began it. Unlike an id, that rises even if all disks go back.
     * @param calendar its task's, if that has one. It is not stored.
     */
    record Duty(
            long id,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long generation,
            WebhookDefinition definition,
            long taskId,
            long slideSeconds,
            Cursor cursor,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            LocalCalendar calendar) {
        public Duty(
                long id, long generation, WebhookDefinition definition, long taskId, long slideSeconds, Cursor cursor) {
            this(id, generation, definition, taskId, slideSeconds, cursor, null);
        }

        public Duty at(Cursor moved) {
            return new Duty(id, generation, definition, taskId, slideSeconds, moved, calendar);
        }

        public Duty under(@Nullable LocalCalendar other) {
            return new Duty(id, generation, definition, taskId, slideSeconds, cursor, other);
        }

        /** The results that a cursor owes before a given one, if any. */
        public @Nullable Missed missedBefore(Cursor reached, long windowEnd) {
            Schedule ends = calendar == null ? Schedule.every(slideSeconds, windowEnd) : Schedule.of(calendar);
            long first = ends.endFrom(reached.owedFrom());
            return first >= windowEnd ? null : new Missed(first, ends.endBefore(windowEnd));
        }
    }

    /** What a node is to do with a result. */
    enum Turn {
        SEND,
        /** Another node has dealt with it. */
        SKIP,
        WAIT
    }

    /** What a node has done with a duty, and whether the next node should try. */
    record Report(long id, Cursor cursor, boolean handsOn) {}

    /**
     * A webhook in the status, whose state is running, behind or failing.
     *
     * @param through the last result that needs no more sending, as last committed
     * @param missed the last gap, even if the receiver has yet to be told
     */
    record Status(
            String name,
            String task,
            String receiver,
            String state,
            @Nullable String cause,
            String node,
            @Nullable Long through,
            long lagSeconds,
            @Nullable Missed missed) {}

    /** This node's, of tasks that have started. It asks no other, and fails while this one may not serve. */
    CompletableFuture<List<Duty>> duties();

    /** The same for those that it would send next. It follows their results too, to step in at once. */
    CompletableFuture<List<Duty>> standbyDuties();

    /** Whether this node is to post a result now. A standby is to if the sender does not answer. */
    CompletableFuture<Turn> turnFor(long id, long windowEnd);

    /** Notes how far this node has got, for the standby to ask. */
    void note(long id, Cursor cursor);

    /** Commits them as one change. Those of duties that this node no longer has are ignored. */
    CompletableFuture<Void> report(List<Report> reports);

    CompletableFuture<Void> delete(String name, Ticket ticket);
}
