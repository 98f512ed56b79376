package io.surety.control;

import io.surety.consensus.ReplicatedMachine;
import io.surety.consensus.store.CopiedLog;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Resumption;
import io.surety.control.catalog.TaskEntry;
import io.surety.control.catalog.Token;
import io.surety.control.history.Entry;
import io.surety.control.history.History;
import io.surety.control.patch.StateChange;
import io.surety.dataflow.feed.Decisions;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedStore;
import io.surety.dataflow.load.Work;
import io.surety.dataflow.load.WorkerLoop;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import io.surety.storage.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The control group's replicated state: the {@link ControlState}, each task's decided globals and results, and the {@link History}. Every
 * command names the state that it follows, and is ignored otherwise, so whatever is decided is decided once.
 */
public final class ControlMachine implements ReplicatedMachine<Boolean> {
    private static final int FORMAT_VERSION = 7;

    /** Its maps lack some fields, for which they have defaults, and its snapshots end before the history. */
    private static final int OLDEST_FORMAT_VERSION = 2;

    private static final int FIRST_FORMAT_WITH_CLOSES = 5;
    private static final int FIRST_FORMAT_WITH_LEVEL = 7;

    private static final int UPDATE = 0;
    private static final int DECIDE = 1;
    private static final int RECORD = 2;
    private static final int CHANGE = 3;

    private static final Codec<StateChange> CHANGE_CODEC = Codec.json(StateChange.class);
    static final Codec<ControlState.Update> UPDATE_CODEC = Codec.json(ControlState.Update.class);
    private static final Codec<ControlState.Update> EARLIER_UPDATE_CODEC =
            Codec.jsonBeforeLevels(ControlState.Update.class);

    private final WorkerLoop loop;
    private final FeedStore store;
    private final Runnable onStateChange;
    private final Map<String, Decided> decided = new TreeMap<>();

    /** Feeds that were opened for a snapshot, of tasks that this replica has yet to hear of. */
    private final Map<String, Decided> arriving = new TreeMap<>();

    private ControlState state;
    private History history = History.EMPTY;
    private boolean deleted;

    /** One feed that the machine writes. */
    private final class Decided implements Feed.Owner {
        final Feed feed;
        long through;
        long closedThrough = Long.MIN_VALUE;

        Decided(FeedId id, long through) {
            this.through = through;
            this.feed = store.open(id, loop.forWork(new Work.Task(id.owner())), loop.upkeep(), loop.history(), this);
        }

        @Override
        public long writtenThrough() {
            return through;
        }

        @Override
        public Decisions.Origin origin() {
            Token last = Resumption.lastOf(state.map());
            return new Decisions.Origin(last.number(), last.random());
        }
    }

    /**
     * Slides that a task's root proposes for one of its feeds.
     *
     * @param closed whether every partition has closed them. An early or degraded result does not show that.
     */
    public record Decision(FeedId feed, Span span, boolean closed) {}

    public ControlMachine(ControlState founding, WorkerLoop loop, FeedStore store, Runnable onStateChange) {
        this.state = founding;
        this.loop = loop;
        this.store = store;
        this.onStateChange = onStateChange;
    }

    /** A command that takes one state to a later one, and holds only how their maps differ. */
    public static byte[] change(ControlState base, ControlState later) {
        ByteWriter out =
                new ByteWriter().putByte(FORMAT_VERSION).putByte(CHANGE).putSigned(base.version());
        CHANGE_CODEC.write(out, StateChange.between(base.map(), later));
        return out.toBytes();
    }

    /** A command that takes all of its decisions, or none. */
    public static byte[] decide(List<Decision> decisions) {
        ByteWriter out =
                new ByteWriter().putByte(FORMAT_VERSION).putByte(DECIDE).putVarint(decisions.size());
        decisions.forEach(decision -> decision.span.write(decision.feed.write(out.putBoolean(decision.closed))));
        return out.toBytes();
    }

    public static byte[] record(Entry entry) {
        ByteWriter out = new ByteWriter().putByte(FORMAT_VERSION).putByte(RECORD);
        Entry.CODEC.write(out, entry);
        return out.toBytes();
    }

    /** The state that a copied log ends in. */
    public static ControlState stateAfter(ControlState founding, CopiedLog log) {
        byte[] snapshot = log.state();
        ControlState state = snapshot == null ? founding : founding.apply(stateIn(snapshot[0], open(snapshot)));
        for (byte[] command : log.commands().values()) {
            ByteReader in = open(command);
            int kind = in.getByte();
            ControlState.Update update = kind == UPDATE || kind == CHANGE ? updateOf(state, kind, in) : null;
            state = update == null ? state : state.apply(update);
        }
        return state;
    }

    /** Null if the command was drafted on another state. Earlier releases logged whole updates. */
    private static ControlState.@Nullable Update updateOf(ControlState state, int kind, ByteReader in) {
        if (kind == CHANGE && in.getSigned() != state.version()) {
            return null;
        }
        ControlState.Update update =
                kind == CHANGE ? CHANGE_CODEC.read(in).after(state.map()) : EARLIER_UPDATE_CODEC.read(in);
        return update.follows(state) ? update : null;
    }

    /** The snapshot of a machine that has a state, but no result and no record. */
    public static ControlSnapshot undecided(ControlState state) {
        SortedMap<String, Long> through = new TreeMap<>();
        startsOfFeeds(state.map()).forEach((feed, start) -> through.put(feed.toString(), start));
        ByteWriter out = new ByteWriter().putByte(FORMAT_VERSION);
        UPDATE_CODEC.write(out, state.since(-1));
        through.values().forEach(out::putSigned);
        History.CODEC.write(out, History.EMPTY);
        through.values().forEach(_ -> out.putSigned(Long.MIN_VALUE));
        return new ControlSnapshot(out.toBytes(), through);
    }

    public History history() {
        return history;
    }

    public ControlState state() {
        return state;
    }

    /** The newest decided slide of a started task's globals or results. */
    public long decidedThrough(FeedId feed) {
        return of(feed).through;
    }

    /** By task id, the newest slide that a decision has shown every partition to have closed. */
    public SortedMap<Long, Long> closedThrough() {
        SortedMap<Long, Long> closed = new TreeMap<>();
        decided.values().forEach(entry -> closed.merge(entry.feed.id().owner(), entry.closedThrough, Math::max));
        return closed;
    }

    public Feed feed(FeedId feed) {
        return of(feed).feed;
    }

    public List<Feed> feeds() {
        return decided.values().stream().map(entry -> entry.feed).toList();
    }

    public void deleteFeeds() {
        deleted = true;
        Stream.concat(decided.values().stream(), arriving.values().stream()).forEach(entry -> entry.feed.delete());
    }

    @Override
    public Boolean apply(long index, byte[] command) {
        ByteReader in = open(command);
        int kind = in.getByte();
        if (kind == RECORD) {
            History before = history;
            history = before.plus(Entry.CODEC.read(in));
            return history.version() > before.version();
        }
        if (kind == DECIDE) {
            List<Decision> decisions = new ArrayList<>();
            for (int left = in.getCount(in.remaining()); left > 0; left--) {
                boolean closed = command[0] >= FIRST_FORMAT_WITH_CLOSES && in.getBoolean();
                decisions.add(new Decision(FeedId.read(in), Span.read(in), closed));
            }
            return take(decisions);
        }
        if (kind != UPDATE && kind != CHANGE) {
            throw new IllegalStateException(
                    "the control log has a command of kind " + kind + ", which this release cannot read");
        }
        ControlState.Update update = updateOf(state, kind, in);
        if (update == null) {
            return false;
        }
        adopt(update);
        onStateChange.run();
        return true;
    }

    @Override
    public CompletableFuture<byte[]> snapshot() {
        byte[] snapshot = comparedState();
        List<CompletableFuture<Boolean>> forced = decided.values().stream()
                .map(entry -> entry.feed.log().force().thenApply(_ -> true))
                .toList();
        return Async.map(loop, Async.all(loop, forced), _ -> snapshot);
    }

    @Override
    public byte[] comparedState() {
        ByteWriter out = new ByteWriter().putByte(FORMAT_VERSION);
        UPDATE_CODEC.write(out, state.since(-1));
        decided.values().forEach(entry -> out.putSigned(entry.through));
        History.CODEC.write(out, history);
        decided.values().forEach(entry -> out.putSigned(entry.closedThrough));
        return out.toBytes();
    }

    @Override
    public CompletableFuture<Boolean> prepareFor(byte[] snapshot, String sender) {
        ByteReader in = open(snapshot);
        ClusterMap map = state.apply(stateIn(snapshot[0], in)).map();
        if (deleted || map.version() < state.map().version()) {
            return CompletableFuture.completedFuture(false);
        }
        List<CompletableFuture<Boolean>> safe = new ArrayList<>();
        startsOfFeeds(map).forEach((id, start) -> {
            Decided entry = decided.containsKey(id.toString())
                    ? of(id)
                    : arriving.computeIfAbsent(id.toString(), _ -> new Decided(id, start));
            safe.add(entry.feed.maySkipTo(in.getSigned(), sender, map.control().replicas()));
        });
        return Async.map(loop, Async.all(loop, safe), all -> !all.contains(false));
    }

    @Override
    public void restore(byte[] snapshot) {
        ByteReader in = open(snapshot);
        adopt(stateIn(snapshot[0], in));
        for (Decided entry : decided.values()) {
            entry.through = in.getSigned();
        }
        history = in.remaining() == 0 ? History.EMPTY : History.CODEC.read(in);
        for (Decided entry : decided.values()) {
            entry.closedThrough = snapshot[0] >= FIRST_FORMAT_WITH_CLOSES ? in.getSigned() : Long.MIN_VALUE;
        }
        feeds().forEach(Feed::repair);
        feeds().forEach(Feed::grown);
        onStateChange.run();
    }

    private boolean take(List<Decision> decisions) {
        for (Decision decision : decisions) {
            Decided entry = decided.get(decision.feed.toString());
            if (entry == null
                    || entry.through != decision.span.after()
                    || decision.span.through() > endOf(decision.feed)) {
                return false;
            }
        }
        for (Decision decision : decisions) {
            Decided entry = of(decision.feed);
            entry.through = decision.span.through();
            entry.closedThrough = decision.closed ? entry.through : entry.closedThrough;
            entry.feed.log().overrule(decision.span);
            entry.feed.grown();
        }
        return true;
    }

    /** A decision may have been on its way when its task was given a last result. */
    private long endOf(FeedId feed) {
        return state.map().task(feed.owner()).orElseThrow().bounds().end();
    }

    private void adopt(ControlState.Update update) {
        state = state.apply(update);
        if (update.map() == null) {
            return;
        }
        Set<String> gone = new TreeSet<>(decided.keySet());
        startsOfFeeds(state.map()).forEach((id, start) -> {
            gone.remove(id.toString());
            decided.computeIfAbsent(
                    id.toString(),
                    name -> Objects.requireNonNullElseGet(arriving.remove(name), () -> new Decided(id, start)));
        });
        gone.forEach(name -> Objects.requireNonNull(decided.remove(name)).feed.delete());
        for (Decided entry : List.copyOf(arriving.values())) {
            if (state.map().taskWasDeleted(entry.feed.id().owner())) {
                arriving.remove(entry.feed.id().toString());
                entry.feed.delete();
            }
        }
    }

    /** The slide that each feed starts after, in the order of a snapshot. */
    private static Map<FeedId, Long> startsOfFeeds(ClusterMap map) {
        Map<FeedId, Long> starts = new TreeMap<>(Comparator.comparing(FeedId::toString));
        for (TaskEntry task : map.tasks()) {
            if (task.first() != null) {
                starts.put(FeedId.globals(task.id()), task.start());
                starts.put(FeedId.results(task.id()), task.start());
            }
        }
        return starts;
    }

    private Decided of(FeedId feed) {
        return Objects.requireNonNull(decided.get(feed.toString()), feed::toString);
    }

    static ControlState.Update stateIn(int version, ByteReader in) {
        return (version < FIRST_FORMAT_WITH_LEVEL ? EARLIER_UPDATE_CODEC : UPDATE_CODEC).read(in);
    }

    private static ByteReader open(byte[] stored) {
        ByteReader in = new ByteReader(stored);
        int version = in.getByte();
        if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IllegalStateException(
                    "the control log has format version " + version + ", which this release cannot read");
        }
        return in;
    }
}
