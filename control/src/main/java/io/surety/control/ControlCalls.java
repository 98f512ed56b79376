package io.surety.control;

import io.surety.api.Applied;
import io.surety.api.ClusterStatus;
import io.surety.api.NodeAddress;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Request;
import io.surety.control.history.History;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.query.manifest.Manifest;
import java.util.List;
import java.util.SortedMap;

/** What nodes ask of the controller. */
public final class ControlCalls {
    public static final String GROUP = "control";

    /** A manifest to apply, or only to try. */
    public record Apply(Manifest manifest, boolean dryRun, Request request) {}

    /** Unlike a task's deletion, this one can be refused, and must then not succeed later. */
    public record DeleteStream(long streamId, Request request) {}

    /** What a manifest did, and the version that holds it. */
    public record Outcome(Applied applied, long version) {}

    /** A manual clock's new time. */
    public record SetClock(long streamId, long nowMs) {}

    /** Whether a node is to give up all that it holds. */
    public record Drain(String node, boolean drain) {}
    /** The last measurement of one value range. */
    public record RangeLoad(long countsId, int range, ClusterStatus.RangeLoad load) {}

    /** The last slide of a partition that is being split. */
    public record Fenced(long streamId, int partition, long slide) {}

    /** What only the controller knows. {@code busy} is by node, as last surveyed. */
    public record Report(
            String controller,
            List<ClusterStatus.TaskStatus> tasks,
            SortedMap<Long, ClusterStatus.Refused> refused,
            SortedMap<String, ClusterStatus.Held> held,
            List<String> missingReplicas,
            List<RangeLoad> rangeLoads,
            SortedMap<String, Double> busy) {}

    // Each of these replies with a version of the control state that includes the change.
    public static final Method<NodeAddress, Long> JOIN = new Method<>("join", Network.Lane.URGENT) {};
    public static final Method<Boolean, Long> BARRIER = new Method<>("barrier", Network.Lane.URGENT) {};
    public static final Method<Boolean, Long> PLACE_KEPT = new Method<>("place-kept", Network.Lane.URGENT) {};
    public static final Method<String, Long> REMOVE_NODE = new Method<>("remove-node", Network.Lane.URGENT) {};
    public static final Method<Drain, Long> DRAIN = new Method<>("drain", Network.Lane.URGENT) {};
    public static final Method<Long, Long> DELETE_TASK = new Method<>("delete-task", Network.Lane.URGENT) {};
    public static final Method<DeleteStream, Long> DELETE_STREAM =
            new Method<>("delete-stream", Network.Lane.URGENT) {};
    public static final Method<Fenced, Long> FENCED = new Method<>("fenced", Network.Lane.URGENT) {};
    public static final Method<SetClock, Long> SET_CLOCK = new Method<>("set-clock", Network.Lane.URGENT) {};

    public static final Method<Apply, Outcome> APPLY = new Method<>("apply", Network.Lane.URGENT) {};
    public static final Method<Boolean, Report> REPORT = new Method<>("report", Network.Lane.URGENT) {};

    /** The whole {@link History}, encoded. */
    public static final Method<Boolean, byte[]> HISTORY = new Method<>("history", Network.Lane.URGENT) {};

    /** The slide up to which a task's results are decided. Any replica answers too, as far as it knows. */
    public static final Method<Long, Long> DECIDED = new Method<>("decided", Network.Lane.URGENT) {};

    /** Asked of any control replica, by a control node: its state, once that is newer than the given version. */
    static final Method<Long, ControlState.Update> WATCH = new Method<>("control.watch", Network.Lane.URGENT) {};

    /** Asked of any node, by one whose controllers do not answer and may all have moved: its copy of the state. */
    static final Method<Long, ControlState.Update> PEEK = new Method<>("control.peek", Network.Lane.URGENT) {};

    /** Asked of any node: replies once it acts on the given version. */
    static final Method<Long, Boolean> CATCH_UP = new Method<>("control.catch-up", Network.Lane.URGENT) {};

    /** Told to every node, since the control group may itself be waiting for the lost one. */
    static final Method<String, Boolean> DECLARE_LOST = new Method<>("control.declare-lost", Network.Lane.URGENT) {};

    private ControlCalls() {}
}
