package io.surety.cluster.past;

import io.surety.api.GoneException;
import io.surety.api.PastLines;
import io.surety.api.PastQuery;
import io.surety.cluster.services.NodeServices;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.StreamEntry;
import io.surety.dataflow.feed.FeedId;
import io.surety.ingest.past.KeyPrefix;
import io.surety.ingest.past.Wanted;
import io.surety.mesh.Async;
import io.surety.mesh.Peers;
import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.HashRange;
import io.surety.protocol.StreamSchema;
import io.surety.protocol.SuretyException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Admits this node's reads of the past, and ends them if it is cut off. Used on the main loop. */
public final class PastReads {
    public static final int MOST_AT_ONCE = 16;

    private final NodeServices services;
    private final Loop loop;
    private final Set<PastRead> open = new LinkedHashSet<>();
    private int starting;
    private int turn;

    public PastReads(NodeServices services) {
        this.services = services;
        this.loop = services.links().platform().mainLoop();
        Peers peers = services.links().peers();
        peers.onCutOffChange(() -> {
            if (peers.cutOff()) {
                List.copyOf(open).forEach(read -> read.fail(peers.cutOffError()));
            }
        });
    }

    /** All that can refuse a read does so here, while its reply can still carry a status. */
    public CompletableFuture<PastLines> start(String name, PastQuery query) {
        if (open.size() + starting >= MOST_AT_ONCE) {
            throw new SuretyException(
                    ErrorCode.OVERLOADED,
                    "this node is busy with " + MOST_AT_ONCE + " reads of the past; try again, or use another");
        }
        starting++;
        CompletableFuture<PastLines> started =
                Async.then(loop, services.control().refresh(), state -> start(streamIn(state, name), query));
        loop.when(started, _ -> starting--, _ -> starting--);
        return started;
    }

    private static StreamEntry streamIn(ControlState state, String name) {
        return state.map().stream(name)
                .filter(stream -> !stream.derived())
                .orElseThrow(() -> new SuretyException(ErrorCode.NOT_FOUND, "there is no stream or table " + name));
    }

    private CompletableFuture<PastLines> start(StreamEntry stream, PastQuery query) {
        if (query instanceof PastQuery.Rows && !stream.schema().ofTable()) {
            throw new SuretyException(
                    ErrorCode.BAD_REQUEST,
                    stream.name() + " is a stream, and not a table: ask for its readings from some time on");
        }
        HashRange keys = new KeyPrefix(stream.schema(), query.key()).hashes();
        Long untilMs = switch (query) {
            case PastQuery.Readings readings -> readings.untilMs();
            case PastQuery.Rows rows -> rows.asOfMs() == null ? null : rows.asOfMs() + 1;
        };
        if (stream.start() == null && untilMs != null) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the manual clock of " + stream.name() + " has not started, so no second is closed");
        } else if (stream.start() == null) {
            return CompletableFuture.completedFuture(
                    open(services.control().state(), stream, wanted(stream, query, 0), List.of()));
        }
        long last = untilMs == null ? Long.MAX_VALUE : StreamSchema.slideOf(untilMs - 1);
        return Async.map(loop, ClosedSeconds.find(services, stream, keys, last), closed -> {
            if (untilMs != null && closed.through() < last) {
                throw new SuretyException(
                        ErrorCode.CONFLICT,
                        "only the seconds of " + stream.name() + " before " + closed.through()
                                + " have closed, and later ones may still change");
            }
            Wanted wanted = wanted(closed.stream(), query, untilMs == null ? closed.through() * 1000 : untilMs);
            return open(closed.state(), closed.stream(), wanted, legsOf(closed, wanted, keys));
        });
    }

    private static Wanted wanted(StreamEntry stream, PastQuery query, long untilMs) {
        int columns = stream.schema().columns().size();
        return query instanceof PastQuery.Readings readings
                ? new Wanted(readings.fromMs(), untilMs, false, columns, query.key())
                : new Wanted(untilMs, untilMs, true, columns, query.key());
    }

    /** Each slide of each key is read at the one partition that owns it. Time before the stream began is empty, and never gone. */
    private static List<Leg> legsOf(ClosedSeconds.Found closed, Wanted wanted, HashRange keys) {
        StreamEntry stream = closed.stream();
        long after = Math.max(wanted.after(), stream.origin());
        if (after >= wanted.through() || (!wanted.standing() && wanted.fromMs() >= wanted.untilMs())) {
            return List.of();
        }
        long floor =
                closed.state().startedStream(stream.id()).orElseThrow().blocks().floor();
        if (after < floor) {
            throw gone(stream, floor);
        }
        return stream.partitions().stream()
                .filter(partition -> partition.keys().overlaps(keys))
                .filter(partition -> partition.after() < wanted.through() && partition.through() > after)
                .map(partition -> new Leg(
                        FeedId.blocks(stream.id(), partition.number()),
                        wanted.within(Math.max(after, partition.after()), partition.through())))
                .toList();
    }

    static GoneException gone(StreamEntry stream, long floor) {
        return new GoneException(
                "the " + (stream.schema().ofTable() ? "rows of " : "readings of ") + stream.name() + " before " + floor,
                floor);
    }

    private PastLines open(ControlState state, StreamEntry stream, Wanted wanted, List<Leg> legs) {
        services.links().peers().requireMajority();
        Platform platform = services.links().platform();
        turn = (turn + 1) % platform.cpu().cores();
        Loop own = services.meter().ordered(platform.subscriberLoop(1 + turn)).history();
        PastRead read = new PastRead(
                services,
                own,
                new PageFetcher(services, own, state, stream, legs),
                new ReadingLines(stream.schema()),
                ended -> loop.execute(() -> open.remove(ended)));
        open.add(read);
        return new PastLines(
                stream.id(),
                stream.start() == null ? PastLines.UNSTARTED : wanted.untilMs(),
                LostTime.of(state.map().backups(), stream.id(), wanted),
                LostTime.doubts(state.map().backups(), stream, wanted),
                read);
    }
}
