package io.surety.simulation.history;

import io.surety.api.ClusterStatus;
import io.surety.api.Gateway;
import io.surety.protocol.StreamSchema;
import io.surety.query.manifest.Contract;
import io.surety.simulation.setup.Setup;
import io.surety.simulation.setup.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** Everything that a scenario's clients sent and got. Times are true wall times. */
public final class History {
    /** How far cluster time may be from the truth. Nodes read each other's clocks across a slow network. */
    public static final long CLOCK_ERROR_MS = 500;

    /** How long the specification lets a node go on without a majority. */
    public static final long CUT_OFF_MS = 2_000;

    /** The time that a node has to end its subscriptions once it runs again, or has heard of more members. */
    public static final long REACTION_MS = 500;

    /** A node gave verdicts. */
    public record Reply(int node, long atMs) {}

    /** Throughout this time, a running node had been in touch with no majority for the last {@link #CUT_OFF_MS}. */
    public record CutOff(int node, long fromMs, long toMs) {}

    /** Two nodes were out, and nothing else was wrong. */
    public record Survivable(long fromMs, long toMs) {}

    public final Setup setup;
    public final List<Attempt> attempts = new ArrayList<>();
    public final List<Reply> replies = new ArrayList<>();
    public final List<Session> sessions = new ArrayList<>();
    public final List<ReadBack> readBacks = new ArrayList<>();
    /** For each {@code oldest} that a read of the past was told, the latest that the stream's clock can have shown. */
    public final Map<Long, Long> readsGoneBefore = new HashMap<>();

    public final List<Session> queries = new ArrayList<>();
    /** As {@link #readsGoneBefore}, for the oldest window_end of a one-off query. */
    public final Map<Long, Long> queriesGoneBefore = new HashMap<>();

    public final List<CutOff> cutOffs = new ArrayList<>();
    public final List<Survivable> survivable = new ArrayList<>();
    public final List<Deletion> deletions = new ArrayList<>();

    /** When each fault began. */
    public final NavigableSet<Long> faultsAtMs = new TreeSet<>();

    /** The nodes that each process has named in its status. */
    public final Map<Gateway, List<String>> listedMembers = new HashMap<>();

    /** Each task's first window_end, where a reply or the specification gives it. */
    public final Map<String, Long> firstResults = new HashMap<>();

    public final Map<String, Changing<Contract>> contracts = new HashMap<>();
    public Changing<Long> maxRate;

    /** Only its lateness waits for the slide. The rest changes while the call is under way. */
    public Changing<StreamSchema> schema;

    /** All that any status has listed. */
    public final Set<ClusterStatus.Decision> decisions = new LinkedHashSet<>();

    public final Layout layout = new Layout();
    /** When the stream was first asked to follow the wall clock, and when that was confirmed. */
    public long liveAskedMs = Long.MAX_VALUE;

    public long liveConfirmedMs = Long.MAX_VALUE;

    /** As they stood once the record had had time to count all that subscribers saw. */
    public List<ClusterStatus.TaskStatus> lastTaskStatuses = List.of();

    public History(Setup setup) {
        this.setup = setup;
        this.maxRate = Changing.never(setup.stream().maxRate());
        this.schema = Changing.never(setup.schema());
    }

    /** Whether the controller had moved a task to its fallback by a time, in an overload that it had not ended well before. */
    public boolean wasOnFallback(Task task, long atMs) {
        return decisions.stream()
                .filter(moved -> moved.action().equals("moved " + task.name() + " to its fallback")
                        && moved.atMs() <= atMs + CLOCK_ERROR_MS)
                .anyMatch(moved -> decisions.stream()
                        .noneMatch(ended -> ended.action().equals("ended the overload")
                                && ended.atMs() > moved.atMs()
                                && ended.atMs() < atMs - CUT_OFF_MS));
    }

    public long longestLatenessMs() {
        return Math.max(schema.before().latenessMs(), schema.after().latenessMs());
    }

    public Changing<Contract> contractOf(Task task) {
        return contracts.getOrDefault(task.name(), Changing.never(task.contract()));
    }
}
