package io.surety.cluster.contract;

import io.surety.api.NodeAddress;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Overload;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.controller.ControlReplica;
import io.surety.mesh.ClusterClock;
import io.surety.mesh.Links;
import java.time.Instant;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Remembers what has held up one task's results, to word the causes on their labels. */
public final class Causes {
    /**
     * What held up the results up to a slide.
     *
     * @param detail starts with a semicolon, past which the record lets the causes of one incident differ
     */
    private record Wait(String waitingFor, String silentNodes, String detail, long sinceMs, long through) {
        static final Wait NONE = new Wait("", "", "", 0, Long.MIN_VALUE);

        String cause() {
            return "waited for " + waitingFor
                    + (silentNodes.isEmpty() ? "" : " while " + silentNodes + " did not answer") + detail;
        }
    }

    private final long taskId;
    private final Links links;
    private final ClusterClock clock;
    private final ControlReplica control;
    private final Interruptions interruptions;

    private Wait latest = Wait.NONE;

    /** Of the waits of one hold-up, since the last is often only the brief work that follows its end. */
    private Wait longest = Wait.NONE;

    private long longestMs;

    /** The last overload, and the slide up to which results may bear its marks. */
    private String overloadCause = "";

    private long overloadThrough = Long.MIN_VALUE;

    /** The slide up to which the overload may have kept this task on its fallback. */
    private long fallbackThrough = Long.MIN_VALUE;

    /** The slide up to which results have waited for held seconds, or for earlier results that did. */
    private long outageThrough = Long.MIN_VALUE;

    private String outageCause = "";

    /** Worked out once, since it tells this change of controller from others in the record. */
    private @Nullable Instant tookOver;

    public Causes(long taskId, Links links, ControlReplica control, Interruptions interruptions) {
        this.taskId = taskId;
        this.interruptions = interruptions;
        this.links = links;
        this.clock = links.clock();
        this.control = control;
    }

    void noteOverload(long windowEnd) {
        Overload overload = control.state().map().overload();
        if (overload.declared()) {
            overloadCause = overload.cause();
            overloadThrough = Math.max(overloadThrough, windowEnd);
            if (overload.degrades(taskId)) {
                fallbackThrough = overloadThrough;
            }
        }
    }

    void noteWait(StreamEntry stream, long windowEnd, String waitingFor) {
        noteWait(stream, windowEnd, waitingFor, "");
    }

    /** A result that waits holds up every later one that is due by then. */
    void noteWait(StreamEntry stream, long windowEnd, String waitingFor, String detail) {
        noteOverload(windowEnd);
        var _ = isOutage(stream, windowEnd);
        long nowMs = clock.nowMs();
        long through = Math.max(windowEnd, stream.timetable().dueThrough(nowMs));
        boolean mayBlame = interruptions.mayBlameOthers();
        String silent = NodeAddress.named(control.state().map().nodes().stream()
                .map(NodeAddress::id)
                .filter(node -> mayBlame && !links.peers().reachable(node)));
        boolean sameHoldUp = windowEnd <= latest.through;
        boolean sameWait = sameHoldUp && waitingFor.equals(latest.waitingFor) && silent.equals(latest.silentNodes);
        if (sameHoldUp && !sameWait && (windowEnd > longest.through || nowMs - latest.sinceMs > longestMs)) {
            longest = new Wait(latest.waitingFor, latest.silentNodes, latest.detail, latest.sinceMs, through);
            longestMs = nowMs - latest.sinceMs;
        }
        latest = new Wait(waitingFor, silent, detail, sameWait ? latest.sinceMs : nowMs, through);
    }

    private boolean isOutage(StreamEntry stream, long windowEnd) {
        boolean catchingUp = windowEnd <= outageThrough;
        long heldFrom = control.held().heldLatelyFrom(stream.id());
        if (windowEnd >= heldFrom) {
            outageCause = causeOfHold(stream, heldFrom);
        } else if (!catchingUp || control.state().map().overload().declared()) {
            return catchingUp;
        }
        outageThrough = Math.max(windowEnd, stream.timetable().dueThrough(clock.nowMs()));
        return true;
    }

    /** For a result that shows a hold by itself. A new controller may not have been told of it. */
    void noteHold(StreamEntry stream, long windowEnd) {
        if (!isOutage(stream, windowEnd)) {
            outageCause = causeOfHold(stream, windowEnd);
            outageThrough = windowEnd;
        }
    }

    /** A second is short if the fleet fell silent, but also if the cluster took no readings while it was open. */
    private String causeOfHold(StreamEntry stream, long first) {
        long[] takeoversMs = LongStream.concat(
                        control.machine().history().takeoversMs(), LongStream.of(clock.nowMs() - control.ledForMs()))
                .toArray();
        String absence = interruptions
                .absences()
                .during((first - 1) * 1000, first * 1000 + stream.timetable().closesAfterMs(first), takeoversMs);
        String name = !stream.derived()
                ? stream.name()
                : new Graph(control.state().map())
                        .streamsBehind(stream).stream()
                                .filter(source ->
                                        !source.derived() && control.held().heldLatelyFrom(source.id()) == first)
                                .findFirst()
                                .orElse(stream)
                                .name();
        String awaited = control.held()
                .senderAwaitedLately(stream.id())
                .map(sender -> "sender " + sender)
                .orElse("their backlog");
        return absence == null
                ? "outage: seconds of stream " + name + " were short of readings, and were held for " + awaited
                : "outage: the cluster was interrupted (" + absence + "), so seconds of stream " + name
                        + " were held for " + awaited;
    }

    /** The last slide that may share a cause with this one. */
    long sameThrough(StreamEntry stream, long slide) {
        long heldFrom = control.held().heldLatelyFrom(stream.id());
        return slide < heldFrom ? heldFrom - 1 : Long.MAX_VALUE;
    }

    /** For a result that was over when its task began, or one that had to wait for those. */
    static String ofBackfill(TaskEntry task, boolean past) {
        return past
                ? "backfill: its window had ended before task " + task.name() + " was applied"
                : "the task was catching up after its backfill";
    }

    /** Why a result that is decided now is delayed or degraded, if it is. */
    String of(StreamEntry stream, long windowEnd, long ceilingMs) {
        noteOverload(windowEnd);
        if (isOutage(stream, windowEnd)) {
            return outageCause;
        }
        long possibleAtMs =
                windowEnd * 1000 + Math.min(ceilingMs, stream.timetable().closesAfterMs(windowEnd));
        if (possibleAtMs < stream.wentLiveAtMs()) {
            return "its window had ended before stream " + stream.name() + " went live; that was at "
                    + Instant.ofEpochSecond(stream.wentLiveAtMs() / 1000);
        }
        long tookOverAtMs = clock.nowMs() - control.ledForMs();
        String interruption = interruptions.explaining(clock.nowMs() - possibleAtMs);
        String overload = "overload: " + overloadCause;
        if (interruption != null && clock.nowMs() > windowEnd * 1000 + ceilingMs) {
            // It explains the delay, but not a held quantile.
            return windowEnd <= fallbackThrough ? overload + ", and besides, " + interruption : interruption;
        }
        if (windowEnd <= overloadThrough) {
            return overload;
        }
        long sinceEndMs = tookOverAtMs - windowEnd * 1000;
        if (windowEnd <= latest.through && sinceEndMs <= ceilingMs) {
            return (windowEnd <= longest.through && longestMs > clock.nowMs() - latest.sinceMs ? longest : latest)
                    .cause();
        }
        if (tookOverAtMs > possibleAtMs) {
            tookOver = Objects.requireNonNullElse(tookOver, Instant.ofEpochSecond(tookOverAtMs / 1000));
            return "it was still undecided when " + links.self() + " took over as controller at " + tookOver;
        }
        return clock.nowMs() > windowEnd * 1000 + ceilingMs ? "the task was catching up" : "";
    }
}
