package io.surety.backup;

import io.surety.api.NodeAddress;
import io.surety.api.Redundancy;
import io.surety.control.catalog.NodeSize;
import io.surety.mesh.Codec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link Restore} asks of each empty node. The new cluster's id names the restore. */
final class RestoreSteps {
    /** What an empty node says of itself. */
    record Offer(NodeAddress address, NodeSize size, long freeBytes, long wallMs) {}

    /** Part of a file. Its parts come in order. */
    record Chunk(long clusterId, String path, int offset, byte[] bytes) {
        Chunk {
            BackupIndex.requireSafe(path);
        }
    }

    /** A group whose snapshot has been sent, and the nodes that it is to begin on. */
    record Seed(long clusterId, String group, List<String> voters) {
        Seed {
            BackupIndex.requireSafe(BackupIndex.pathOfGroup(group));
        }
    }

    record Form(long clusterId, boolean singleMachine, Redundancy redundancy, List<NodeAddress> nodes) {}

    private static final Codec<List<NodeAddress>> ADDRESSES = new Codec<NodeAddress>(
                    (out, node) -> out.putString(node.id())
                            .putString(node.url())
                            .putString(node.ingest())
                            .putString(node.peer())
                            .putString(node.zone()),
                    in -> new NodeAddress(
                            in.getString(), in.getString(), in.getString(), in.getString(), in.getString()))
            .list();

    static final Step<Long, Boolean> BEGIN = new Step<>("begin", Codec.LONG, Codec.BOOLEAN);

    /** Also drops what any other restore has left. Once every node has begun, that one cannot have formed a cluster. */
    static final Step<Long, Offer> OFFER = new Step<>("offer", Codec.LONG, Codec.json(Offer.class));

    static final Step<Chunk, Boolean> WRITE = new Step<>(
            "write",
            new Codec<>(
                    (out, chunk) -> out.putLong(chunk.clusterId)
                            .putString(chunk.path)
                            .putVarint(chunk.offset)
                            .putBytes(chunk.bytes),
                    in -> new Chunk(in.getLong(), in.getString(), in.getCount(Integer.MAX_VALUE), in.getBytes())),
            Codec.BOOLEAN);

    static final Step<Seed, Boolean> SEED = new Step<>(
            "seed",
            new Codec<>(
                    (out, seed) -> Codec.STRING
                            .list()
                            .write(out.putLong(seed.clusterId).putString(seed.group), seed.voters),
                    in -> new Seed(
                            in.getLong(), in.getString(), Codec.STRING.list().read(in))),
            Codec.BOOLEAN);

    static final Step<Form, Boolean> FORM = new Step<>(
            "form",
            new Codec<>(
                    (out, form) -> ADDRESSES.write(
                            out.putLong(form.clusterId)
                                    .putBoolean(form.singleMachine)
                                    .putByte(form.redundancy.survive())
                                    .putByte(form.redundancy.computing())
                                    .putVarint(Objects.requireNonNullElse(form.redundancy.rebuildAfterSeconds(), 0)),
                            form.nodes),
                    in -> new Form(
                            in.getLong(),
                            in.getBoolean(),
                            new Redundancy(in.getByte(), in.getByte(), unlessZero(in.getCount(Integer.MAX_VALUE))),
                            ADDRESSES.read(in))),
            Codec.BOOLEAN);

    private RestoreSteps() {}

    private static @Nullable Integer unlessZero(int seconds) {
        return seconds == 0 ? null : seconds;
    }
}
