package io.surety.backup;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.ControlCalls;
import io.surety.control.ControlSnapshot;
import io.surety.control.catalog.Backups;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.Graph;
import io.surety.control.catalog.Part;
import io.surety.control.catalog.StreamEntry;
import io.surety.control.catalog.recovery.Restoration;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Async;
import io.surety.mesh.Founders;
import io.surety.mesh.Identity;
import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Forms empty nodes into a new cluster that begins with a backup. Each node is sent the files of the replicas that it is to
 * hold, and only then is the cluster formed, so it starts as one that had been stopped would. Used on one loop.
 */
public final class Restore {
    private static final int FILES_AT_ONCE = 4;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long FIRST_PATIENCE_MS = 5_000;

    /** How far nodes' clocks may be behind those of the cluster that was copied. */
    private static final long CLOCK_SLACK_MS = 5_000;

    private final Loop loop;
    private final Errand errand;
    private final long clusterId;
    private final BackupIndex.Source source;
    private final BackupIndex index;
    private final ControlSnapshot control;
    private final boolean singleMachine;
    private final @Nullable Integer survive;
    private final CopyProgress progress;
    private final Map<String, Errand.Line> linesById = new HashMap<>();
    private long sentBytes;

    /** Refuses a backup whose index or control state is missing or damaged. Other files are checked as they are sent. */
    public Restore(
            Loop loop,
            Clock clock,
            RandomGenerator random,
            BackupIndex.Source source,
            boolean singleMachine,
            @Nullable Integer survive,
            CopyProgress progress) {
        this.loop = loop;
        this.errand = new Errand(loop, clock);
        this.clusterId = random.nextLong() | 1;
        this.source = source;
        this.index = BackupIndex.readFrom(source);
        this.control = ControlSnapshot.CODEC.decode(index.items().stream()
                .filter(Restore::isControlSnapshot)
                .findFirst()
                .orElseThrow(() -> BackupIndex.damaged("it lists no control state"))
                .readFrom(source));
        this.singleMachine = singleMachine;
        this.survive = survive;
        this.progress = progress;
    }

    /** Completes with the new cluster's first map, once it is formed. Safe on any thread. */
    public CompletableFuture<ClusterMap> onto(List<StepCaller> nodes) {
        List<Errand.Line> lines =
                nodes.stream().map(node -> errand.new Line(List.of(node), 0)).toList();
        CompletableFuture<List<RestoreSteps.Offer>> offered = Async.then(
                loop,
                Async.call(loop, () -> askAll(lines, RestoreSteps.BEGIN, FIRST_PATIENCE_MS)),
                _ -> offersOf(lines));
        return Async.then(loop, offered, offers -> {
            Founders.requireFit(addressesIn(offers), singleMachine, redundancyOf(offers.size()));
            IntStream.range(0, lines.size())
                    .forEach(node -> linesById.put(offers.get(node).address().id(), lines.get(node)));
            Map<String, List<String>> holders = Part.allOf(plan(offers, offers).map()).stream()
                    .collect(Collectors.toMap(
                            Part::name, part -> part.placement().replicas()));
            requireRoom(offers, holders);
            CompletableFuture<Boolean> sent = errand.shareOut(
                    Collections.nCopies(FILES_AT_ONCE, holders),
                    index.items().stream()
                            .filter(item -> !isControlSnapshot(item))
                            .toList(),
                    (_, item) -> send(item.path(), item.group(), item.readFrom(source), holdersOf(item, holders)));
            // The gap ends now, however long the files took.
            return Async.then(loop, Async.then(loop, sent, _ -> offersOf(lines)), later -> form(plan(offers, later)));
        });
    }

    private CompletableFuture<ClusterMap> form(ControlState state) {
        ClusterMap map = state.map();
        Errand.Line founder = lineTo(map.nodes().getFirst().id());
        return Async.then(
                loop,
                send(
                        BackupIndex.pathOfGroup(ControlCalls.GROUP),
                        ControlCalls.GROUP,
                        control.with(state),
                        map.control().replicas()),
                _ -> founder.call(
                                RestoreSteps.FORM,
                                new RestoreSteps.Form(clusterId, singleMachine, map.redundancy(), map.nodes()))
                        .thenApply(_ -> map));
    }

    /** The placement follows from the first offers alone, and the time from the latest. */
    private ControlState plan(List<RestoreSteps.Offer> offers, List<RestoreSteps.Offer> latest) {
        long nowMs =
                latest.stream().mapToLong(RestoreSteps.Offer::wallMs).sorted().toArray()[(latest.size() - 1) / 2];
        ControlState saved = control.state();
        List<Backups.Gap> gaps = saved.map().startedStreams().stream()
                .flatMap(stream -> gapsOf(saved.map(), stream, nowMs))
                .toList();
        return Restoration.of(
                saved,
                Identity.founding(clusterId, singleMachine, addressesIn(offers), redundancyOf(offers.size())),
                offers.stream()
                        .collect(Collectors.toMap(offer -> offer.address().id(), RestoreSteps.Offer::size)),
                gaps,
                nowMs);
    }

    /** Unless told, it survives what a new cluster would, or what the old one did if that is more and the nodes allow. */
    private Redundancy redundancyOf(int nodes) {
        Redundancy usual = Redundancy.usualFor(nodes);
        Redundancy saved = control.state().map().redundancy();
        boolean kept = survive == null
                ? saved.survive() >= usual.survive() && saved.voters() <= nodes
                : survive == saved.survive();
        return (kept ? saved : usual.unless(survive, null)).orWaiting(saved.rebuildAfterSeconds());
    }

    /** A derived stream lacks just what its sources do, whatever its own clock, and however far behind them it was. */
    private Stream<Backups.Gap> gapsOf(ClusterMap map, StreamEntry stream, long nowMs) {
        return Stream.concat(Stream.of(stream), new Graph(map).streamsBehind(stream).stream())
                .filter(source -> !source.derived() && source.definition().wallClock())
                .map(source -> gapOf(map, stream, source, nowMs))
                .distinct()
                .sorted(Comparator.comparingLong(Backups.Gap::from));
    }

    private Backups.Gap gapOf(ClusterMap map, StreamEntry stream, StreamEntry source, long nowMs) {
        if (nowMs < index.atMs() - CLOCK_SLACK_MS) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the nodes' clocks say " + Instant.ofEpochMilli(nowMs) + ", but the backup was taken at "
                            + Instant.ofEpochMilli(index.atMs()));
        }
        Long from = index.wholeThrough().get(source.id());
        if (from == null) {
            throw BackupIndex.damaged("its index lacks stream " + source.name());
        }
        SortedMap<Long, Long> decided = new TreeMap<>();
        map.tasksOf(stream.id())
                .forEach(task -> decided.put(task.id(), control.decidedThrough(FeedId.results(task.id()))));
        long restored = Math.max(from + 1, StreamSchema.slideOf(nowMs));
        long reached = Math.max(restored, source.reachAt(nowMs));
        return new Backups.Gap(stream.id(), from, reached, decided, restored);
    }

    private void requireRoom(List<RestoreSteps.Offer> offers, Map<String, List<String>> holders) {
        Map<String, Long> needed = new HashMap<>();
        index.items()
                .forEach(item ->
                        holdersOf(item, holders).forEach(node -> needed.merge(node, (long) item.bytes(), Long::sum)));
        for (RestoreSteps.Offer offer : offers) {
            long bytes = needed.getOrDefault(offer.address().id(), 0L);
            if (bytes > offer.freeBytes()) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "node " + offer.address().id() + " would hold " + Math.ceilDiv(bytes, 1 << 20)
                                + " MiB, and its disk has " + (offer.freeBytes() >> 20) + " MiB free");
            }
        }
    }

    private CompletableFuture<?> send(String path, @Nullable String group, byte[] content, List<String> nodes) {
        CompletableFuture<Boolean> sent = errand.shareOut(nodes, nodes, (_, node) -> {
            CompletableFuture<Boolean> written = write(lineTo(node), path, content);
            return group == null
                    ? written
                    : Async.then(
                            loop,
                            written,
                            _ -> lineTo(node).call(RestoreSteps.SEED, new RestoreSteps.Seed(clusterId, group, nodes)));
        });
        return Async.map(loop, sent, _ -> {
            sentBytes += content.length;
            progress.copied(sentBytes, Math.min(1, (double) sentBytes / (double) index.bytes()));
            return true;
        });
    }

    private CompletableFuture<Boolean> write(Errand.Line line, String path, byte[] content) {
        ByteReader left = new ByteReader(content);
        return errand.repeat(() -> {
            int offset = content.length - left.remaining();
            byte[] bytes = left.getRaw(Math.min(CHUNK_BYTES, left.remaining()));
            return line.call(RestoreSteps.WRITE, new RestoreSteps.Chunk(clusterId, path, offset, bytes))
                    .thenApply(_ -> left.remaining() > 0);
        });
    }

    private CompletableFuture<List<RestoreSteps.Offer>> offersOf(List<Errand.Line> lines) {
        return askAll(lines, RestoreSteps.OFFER, Errand.PATIENCE_MS);
    }

    private <A> CompletableFuture<List<A>> askAll(List<Errand.Line> lines, Step<Long, A> step, long patienceMs) {
        return Async.all(
                loop,
                lines.stream()
                        .map(line -> line.call(step, clusterId, patienceMs))
                        .toList());
    }

    private Errand.Line lineTo(String node) {
        return Objects.requireNonNull(linesById.get(node));
    }

    private static List<String> holdersOf(BackupIndex.Item item, Map<String, List<String>> holders) {
        List<String> nodes = holders.get(item.part());
        if (nodes == null) {
            throw BackupIndex.damaged(item.path() + " belongs to no part of the cluster");
        }
        return nodes;
    }

    private static List<NodeAddress> addressesIn(List<RestoreSteps.Offer> offers) {
        return offers.stream().map(RestoreSteps.Offer::address).toList();
    }

    private static boolean isControlSnapshot(BackupIndex.Item item) {
        return ControlCalls.GROUP.equals(item.group());
    }
}
