package io.surety.control;

import io.surety.control.catalog.ControlState;
import io.surety.dataflow.feed.FeedId;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Network;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.ByteWriter;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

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
        return whole.with(Objects.requireNonNull(whole.map()));
    }

    /** A snapshot with the same decisions and record, and another state that has the same tasks. */
    public byte[] with(ControlState state) {
        ByteReader in = new ByteReader(bytes);
        var _ = readState(in);
        ByteWriter out = new ByteWriter().putByte(bytes[0]);
        ControlMachine.UPDATE_CODEC.write(out, state.since(-1));
        return out.putRaw(bytes, bytes.length - in.remaining(), in.remaining()).toBytes();
    }

    public long decidedThrough(FeedId feed) {
        return Objects.requireNonNull(decided.get(feed.toString()), feed::toString);
    }

    /** It follows the format's version. */
    private static ControlState.Update readState(ByteReader snapshot) {
        var _ = snapshot.getByte();
        return ControlMachine.UPDATE_CODEC.read(snapshot);
    }

    public static CompletableFuture<ControlSnapshot> of(ControlMachine machine) {
        SortedMap<String, Long> decided = new TreeMap<>();
        machine.feeds().forEach(feed -> decided.put(feed.id().toString(), machine.decidedThrough(feed.id())));
        return machine.snapshot().thenApply(bytes -> new ControlSnapshot(bytes, decided));
    }

    private static Method<Long, Long> edit(String name) {
        return new Method<>(name, Network.Lane.URGENT, Codec.LONG, Codec.LONG);
    }
}
