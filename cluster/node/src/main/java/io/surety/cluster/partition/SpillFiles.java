package io.surety.cluster.partition;

import io.surety.cluster.services.NodeServices;
import io.surety.dataflow.feed.Feed;
import io.surety.dataflow.feed.FeedId;
import io.surety.dataflow.feed.FeedPaths;
import io.surety.ingest.replica.SpillPlace;
import io.surety.mesh.Answer;
import io.surety.mesh.Async;
import io.surety.mesh.Codec;
import io.surety.mesh.Method;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.storage.SlideLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A partition's spills lie beside its blocks, and go when those do. */
public final class SpillFiles implements SpillPlace {
    /** The feed of blocks names the partition. */
    public record Request(FeedId blocks, byte[] bytes) {}

    public static final Method<Request, byte[]> READ = new Method<>(
            "partition.spills",
            Network.Lane.BULK,
            new Codec<>(
                    (out, request) -> request.blocks.write(out).putBytes(request.bytes),
                    in -> new Request(FeedId.read(in), in.getBytes())),
            Codec.BYTES);

    private static final long PEER_PATIENCE_MS = 500;
    private static final long PATIENCE_MS = 5_000;

    private final NodeServices services;
    private final Loop loop;
    private final Feed blocks;
    private @Nullable SlideLog log;

    SpillFiles(NodeServices services, Loop loop, Feed blocks) {
        this.services = services;
        this.loop = loop;
        this.blocks = blocks;
    }

    @Override
    public SlideLog log() {
        if (log == null) {
            log = SlideLog.open(services.links().platform().disk(), FeedPaths.spills(blocks.id()), loop);
        }
        return log;
    }

    @Override
    public CompletableFuture<byte[]> ask(@Nullable String first, byte[] request) {
        List<String> peers = Stream.concat(Stream.ofNullable(first), services.control().replicas(blocks.id()).stream())
                .filter(node -> !node.equals(services.links().self()))
                .distinct()
                .toList();
        CompletableFuture<Answer<byte[]>> answer =
                services.links().rpc().askInTurn(peers, PEER_PATIENCE_MS, READ, new Request(blocks.id(), request));
        return Async.within(loop, PATIENCE_MS, "the spills of " + blocks.id(), answer.thenApply(Answer::value));
    }

    @Override
    public boolean isPinned() {
        return !services.control().map().backups().pins().isEmpty();
    }

    void close() {
        if (log != null) {
            log.close();
        }
    }
}
