package io.surety.control;

import io.surety.api.Release;
import io.surety.control.catalog.ClusterMap;
import io.surety.control.catalog.ControlState;
import io.surety.control.catalog.requests.Queries;
import io.surety.control.history.History;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The control group's whole state, as a backup holds it.
 *
 * @param bytes as its machine wrote them
 * @param decided by the name of each feed of globals or results, its last slide
 */
public record ControlSnapshot(byte[] bytes, SortedMap<String, Long> decided) {
    private static final Codec<SortedMap<String, Long>> DECIDED = Codec.STRING.mapTo(Codec.LONG);

    public static final Codec<ControlSnapshot> CODEC = new Codec<>(
            (out, snapshot) -> DECIDED.write(out.putBytes(snapshot.bytes), snapshot.decided),
            in -> new ControlSnapshot(in.getBytes(), DECIDED.read(in)));

    // What a backup asks of the controller. The first three take its id, and reply with a version.
    public static final Method<Long, Long> PIN = edit("backup.pin");
    public static final Method<Long, Long> RENEW = edit("backup.renew");
    public static final Method<Long, Long> RELEASE = edit("backup.release");
    public static final Method<Boolean, ControlSnapshot> TAKE =
            new Method<>("backup.control", Network.Lane.URGENT, Codec.BOOLEAN, CODEC);

    public ControlState state() {
        ControlState.Update whole = readState(new ByteReader(bytes));
        ClusterMap map = Objects.requireNonNull(whole.map());
        if (map.level() > Release.LEVEL) {
            throw new SuretyException(
                    ErrorCode.CONFLICT,
                    "the cluster or its backup is at level " + map.level() + ", so this needs a later release");
        }
        return whole.with(map);
    }

    /** A snapshot with the same decisions and record, and another state that has the same tasks. */
    public byte[] with(ControlState state) {
        ByteReader in = new ByteReader(bytes);
        var _ = readState(in);
        ByteWriter out = new ByteWriter().putByte(bytes[0]);
        ControlMachine.UPDATE_CODEC.write(out, state.since(-1));
        return out.putRaw(bytes, bytes.length - in.remaining(), in.remaining()).toBytes();
    }

    /** A one-off query may end at any moment, and its feeds with it, so no backup has one. */
    private ControlSnapshot withoutQueries() {
        ByteReader in = new ByteReader(bytes);
        var _ = readState(in);
        ControlState state = Queries.without(state());
        Set<String> kept = state.map().feeds().stream().map(FeedId::toString).collect(Collectors.toSet());
        ByteWriter out = new ByteWriter().putByte(bytes[0]);
        Runnable copyOneForEachFeed = () -> decided.keySet().forEach(feed -> {
            long slide = in.getSigned();
            if (kept.contains(feed)) {
                out.putSigned(slide);
            }
        });
        ControlMachine.UPDATE_CODEC.write(out, state.since(-1));
        copyOneForEachFeed.run();
        History.CODEC.write(out, History.CODEC.read(in));
        copyOneForEachFeed.run();
        SortedMap<String, Long> others = new TreeMap<>(decided);
        others.keySet().retainAll(kept);
        return new ControlSnapshot(out.toBytes(), others);
    }

    public long decidedThrough(FeedId feed) {
        return Objects.requireNonNull(decided.get(feed.toString()), feed::toString);
    }

    /** It follows the format's version. */
    private static ControlState.Update readState(ByteReader snapshot) {
        return ControlMachine.stateIn(snapshot.getByte(), snapshot);
    }

    public static CompletableFuture<ControlSnapshot> of(ControlMachine machine) {
        SortedMap<String, Long> decided = new TreeMap<>();
        machine.feeds().forEach(feed -> decided.put(feed.id().toString(), machine.decidedThrough(feed.id())));
        boolean hasQueries = !machine.state().map().queries().isEmpty();
        return machine.snapshot()
                .thenApply(bytes -> new ControlSnapshot(bytes, decided))
                .thenApply(whole -> hasQueries ? whole.withoutQueries() : whole);
    }

    private static Method<Long, Long> edit(String name) {
        return new Method<>(name, Network.Lane.URGENT, Codec.LONG, Codec.LONG);
    }
}
