package io.surety.control;

import io.surety.api.Applied;
import io.surety.api.ClockMove;
import io.surety.api.ClusterStatus;
import io.surety.api.Redundancy;
import io.surety.api.Webhooks;
import io.surety.control.catalog.CleanStart;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.requests.Request;
import io.surety.control.history.History;
import io.surety.dataflow.host.Difference;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.query.manifest.Manifest;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What nodes ask of the controller. */
public final class ControlCalls {
    public static final String GROUP = "control";

    /** A manifest to apply, or only to try. */
    public record Apply(Manifest manifest, boolean dryRun, boolean giveUp, Request request) {}

    /** A stream, task or webhook to delete. */
    public record Delete(String name, Request request) {}

    /** A table whose user has sent again whatever it lost. */
    public record Confirm(String table, Request request) {}

    /** What a manifest did, and the version that holds it. */
    public record Outcome(Applied applied, long version) {}

    /** A call of a manual clock. */
    public record SetClock(String stream, ClockMove move, Request request) {}

    /** Whether a node is to give up all that it holds. */
    public record Drain(String node, boolean drain, Request request) {}

    /** What the cluster is to survive from now on. */
    public record Survive(Redundancy redundancy, Request request) {}

    /**
     * Nodes to remove.
     *
     * @param removedBefore how many had been removed when that was found safe. Null if they are banned already.
     * @param losing the groups that have lost the logs of a majority
     * @param plannedAt the version of the state in which those were found
     */
    public record Remove(List<String> nodes, @Nullable Integer removedBefore, List<String> losing, long plannedAt) {}

    /** The last measurement of one value range. */
    public record RangeLoad(long countsId, int range, ClusterStatus.RangeLoad load) {}

    /** How far a node has got with its webhooks. */
    public record Sent(String node, List<Webhooks.Report> reports) {}

    /** The last slide of a partition that is being split. */
    public record Fenced(long streamId, int partition, long slide) {}

    /** What only the controller knows. {@code busy} is by node, as last surveyed. */
    public record Report(
            String controller,
            List<ClusterStatus.TaskStatus> tasks,
            SortedMap<Long, ClusterStatus.Refused> refused,
            SortedMap<String, ClusterStatus.Held> held,
            SortedMap<Long, List<ClusterStatus.SenderStatus>> senders,
            List<String> missingReplicas,
            int canLose,
            List<RangeLoad> rangeLoads,
            SortedMap<String, Double> busy) {}

    // Each of these replies with a version of the control state that includes the change.
    public static final Method<Boolean, Long> BARRIER = edit("barrier", Codec.BOOLEAN);
    public static final Method<Boolean, Long> PLACE_KEPT = edit("place-kept", Codec.BOOLEAN);
    public static final Method<Boolean, Long> PLACE_SESSIONS = edit("place-sessions", Codec.BOOLEAN);
    public static final Method<CleanStart.Batch, Long> HOLD_CLEAN_STARTS =
            edit("hold-clean-starts", Codec.json(CleanStart.Batch.class));
    public static final Method<CleanStart.Batch, Long> DROP_CLEAN_STARTS =
            edit("drop-clean-starts", Codec.json(CleanStart.Batch.class));
    public static final Method<String, Long> SESSIONS_FULL = edit("sessions-full", Codec.STRING);
    public static final Method<Boolean, Long> PROVE_LEAD = edit("prove-lead", Codec.BOOLEAN);
    public static final Method<Remove, Long> REMOVE_NODES = edit("remove-nodes", Codec.json(Remove.class));
    public static final Method<Drain, Long> DRAIN = edit("drain", Codec.json(Drain.class));
    public static final Method<Survive, Long> SURVIVE = edit("survive", Codec.json(Survive.class));
    public static final Method<Delete, Long> DELETE_TASK = edit("delete-task", Codec.json(Delete.class));
    public static final Method<Delete, Long> DELETE_STREAM = edit("delete-stream", Codec.json(Delete.class));
    public static final Method<Delete, Long> DELETE_WEBHOOK = edit("delete-webhook", Codec.json(Delete.class));
    public static final Method<Confirm, Long> CONFIRM_TABLE = edit("confirm-table", Codec.json(Confirm.class));
    public static final Method<Sent, Long> WEBHOOKS_SENT = edit("webhooks-sent", Codec.json(Sent.class));
    public static final Method<Fenced, Long> FENCED = edit("fenced", Codec.json(Fenced.class));
    public static final Method<SortedMap<Long, Difference>, Long> DIFFERED =
            edit("differed", Codec.LONG.mapTo(Difference.CODEC));
    public static final Method<SetClock, Long> SET_CLOCK = edit("set-clock", Codec.json(SetClock.class));

    public static final Method<Apply, Outcome> APPLY = new Method<>(
                    "apply", Network.Lane.URGENT, Codec.json(Apply.class), Codec.json(Outcome.class))
            .withDocuments();
    public static final Method<Boolean, Report> REPORT =
            new Method<>("report", Network.Lane.URGENT, Codec.BOOLEAN, Codec.json(Report.class)).withDocuments();

    /** The whole {@link History}, encoded. */
    public static final Method<Boolean, byte[]> HISTORY =
            new Method<>("history", Network.Lane.URGENT, Codec.BOOLEAN, Codec.BYTES);

    /** The slide up to which a task's results are decided. */
    public static final Method<Long, Long> DECIDED =
            new Method<>("decided", Network.Lane.URGENT, Codec.LONG, Codec.LONG);

    /** Asked of any control replica, by a control node: its state, once that is newer than the given version. */
    public static final Method<Long, ControlState.Update> WATCH =
            new Method<>("control.watch", Network.Lane.URGENT, Codec.LONG, ControlMachine.UPDATE_CODEC).withDocuments();

    /** Asked of any node, by one whose controllers do not answer and may all have moved: its copy of the state. */
    public static final Method<Long, ControlState.Update> PEEK =
            new Method<>("control.peek", Network.Lane.URGENT, Codec.LONG, ControlMachine.UPDATE_CODEC).withDocuments();

    /** Asked of any node: replies once it acts on the given version. */
    public static final Method<Long, Boolean> CATCH_UP =
            new Method<>("control.catch-up", Network.Lane.URGENT, Codec.LONG, Codec.BOOLEAN);

    /** Any replica answers it at once. */
    public static final Method<Boolean, Boolean> ECHO =
            new Method<>("control.echo", Network.Lane.URGENT, Codec.BOOLEAN, Codec.BOOLEAN);

    private ControlCalls() {}

    private static <Q> Method<Q, Long> edit(String name, Codec<Q> request) {
        return new Method<>(name, Network.Lane.URGENT, request, Codec.LONG);
    }
}
