package io.surety.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.surety.api.Gateway;
import io.surety.api.Waited;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.ScopedId;
import io.surety.protocol.StreamRoute;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import io.surety.protocol.wire.Frame;
import io.surety.protocol.wire.Message;
import io.surety.server.access.Caller;
import io.surety.server.access.Gatekeeper;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves one sender. Under overload it goes on reading and refuses what does not fit: if it stopped, pings would wait
 * behind batches, and senders would take a busy node for a dead one.
 */
public final class BinaryConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Enough for a ping, a hello, or the id of any frame. */
    private static final int HEAD_BYTES = 256;

    private static final int REQUEST_OVERHEAD_BYTES = 1024;
    private static final long UNASKED_PONG_NS = Duration.ofMillis(40).toNanos();

    private static final long LAST_REPLIES_MS = 500;

    private final Gateway gateway;
    private final Gatekeeper keeper;
    private final MemoryBudget budget;
    private int lengthBytesRead;
    private int length;
    private int bytesRead;
    private byte[] frame = new byte[0];
    private MemoryBudget.@Nullable Lease lease;
    private long repliedNs = System.nanoTime();
    private boolean flushQueued;
    private boolean broken;
    /** Why requests are refused, until a good token is shown. A stranger holds no memory from the budget. */
    private @Nullable SuretyException refusal;

    private String token = "";

    /** The node as the token may use it. */
    private @Nullable Gateway permitted;

    private Runnable unwatch = () -> {};

    public BinaryConnection(Gateway gateway, Gatekeeper keeper, MemoryBudget budget) {
        this.gateway = gateway;
        this.keeper = keeper;
        this.budget = budget;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        admit(context);
    }

    private void admit(ChannelHandlerContext context) {
        try {
            Caller caller = keeper.admit(token);
            caller.require(Set.of(Role.INGEST), Reach.SEND_SOME, "");
            permitted = caller.gateway();
            refusal = null;
            unwatch.run();
            unwatch = keeper.watch(caller, context.channel(), lapse -> dismiss(context, lapse));
        } catch (SuretyException e) {
            refusal = e;
        }
    }

    /** Batches that are under way get a moment for their verdicts. */
    private void dismiss(ChannelHandlerContext context, SuretyException lapse) {
        refusal = lapse;
        var _ = context.executor().schedule(() -> context.close().isDone(), LAST_REPLIES_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        try {
            while (!broken && in.isReadable()) {
                read(context, in);
            }
        } catch (MalformedBytesException e) {
            broken = true;
            Frame failure = new Frame(
                    Frame.NO_REQUEST, new Message.Failure(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage())));
            context.writeAndFlush(Unpooled.wrappedBuffer(failure.encode())).addListener(ChannelFutureListener.CLOSE);
        }
        // On a slow link, the sender's ping is stuck behind the frame that is arriving.
        if (!broken && lengthBytesRead > 0 && System.nanoTime() - repliedNs > UNASKED_PONG_NS) {
            reply(context, Frame.NO_REQUEST, new Message.Pong());
        }
    }

    private void read(ChannelHandlerContext context, ByteBuf in) {
        if (lengthBytesRead < Frame.LENGTH_BYTES) {
            length = length << 8 | in.readUnsignedByte();
            if (++lengthBytesRead < Frame.LENGTH_BYTES) {
                return;
            }
            long bytes = (long) Frame.checkLength(length) + REQUEST_OVERHEAD_BYTES;
            if (refusal != null && refusal.code().retryable()) {
                // This node could not tell whether the token stood.
                admit(context);
            }
            lease = budget.lease();
            if (refusal != null || !lease.tryTake(bytes)) {
                lease = null;
            }
            frame = new byte[lease == null ? Math.min(length, HEAD_BYTES) : length];
        }
        int count = Math.min(in.readableBytes(), length - bytesRead);
        if (bytesRead < frame.length) {
            in.getBytes(in.readerIndex(), frame, bytesRead, Math.min(count, frame.length - bytesRead));
        }
        in.skipBytes(count);
        bytesRead += count;
        if (bytesRead == length) {
            serve(context);
            frame = new byte[0];
            lease = null;
            lengthBytesRead = 0;
            length = 0;
            bytesRead = 0;
        }
    }

    private void serve(ChannelHandlerContext context) {
        MemoryBudget.Lease held = lease;
        OptionalLong stream = Frame.readIngestedStream(frame);
        if (held == null) {
            if (frame.length == length && Frame.decode(frame).message() instanceof Message.Hello(String shown)) {
                token = shown;
                admit(context);
            }
            long requestId = Frame.readRequestId(new ByteReader(frame));
            reply(
                    context,
                    requestId,
                    requestId == Frame.NO_REQUEST
                            ? new Message.Pong()
                            : failure(stream, Objects.requireNonNullElseGet(refusal, MemoryBudget::exhausted)));
            return;
        }
        Frame request = Frame.decode(frame);
        long requestId = request.requestId();
        var _ = Failures.attempt(() -> answer(Objects.requireNonNull(permitted), request.message()))
                .whenCompleteAsync(
                        (answer, thrown) -> {
                            held.release();
                            reply(
                                    context,
                                    requestId,
                                    thrown == null ? answer : failure(stream, Failures.explain(thrown)));
                        },
                        context.executor());
    }

    private CompletableFuture<Message> answer(Gateway node, Message request) {
        return switch (request) {
            case Message.Ping _, Message.Hello _ -> CompletableFuture.completedFuture(new Message.Pong());
            case Message.FindRoute find ->
                node.route(find.stream()).thenCompose(route -> withClock(route, find.latestClock()));
            case Message.Ingest ingest -> ingest(node, ingest);
            case Message.Waiting waiting ->
                node.senderWaits(
                                ScopedId.resolve(gateway.clusterId(), waiting.streamId()),
                                waiting.partition(),
                                waiting.slides(),
                                waiting.holdUp())
                        .thenApply(_ -> new Message.Pong());
            default -> throw new SuretyException(ErrorCode.BAD_REQUEST, "that message is a reply, not a request");
        };
    }

    /** The only way by which ids reach a sender, or come from one. An id can name any key of its partition. */
    private CompletableFuture<Message> ingest(Gateway node, Message.Ingest ingest) {
        long streamId = ScopedId.resolve(gateway.clusterId(), ingest.streamId());
        Waited waited = new Waited.OnTheWay(ingest.since(), ingest.whole(), ingest.holdUp());
        return ingest.learnsIds()
                ? node.ingestAndTeach(streamId, ingest.partition(), ingest.batch(), waited)
                        .thenApply(taught -> new Message.Judged(taught.verdicts(), taught.ids()))
                : node.ingest(streamId, ingest.partition(), ingest.batch(), waited)
                        .thenApply(Message.Judged::new);
    }

    private CompletableFuture<Message> withClock(StreamRoute route, boolean latest) {
        return latest && gateway.streams().hasManualClock(route.id())
                ? gateway.updateStreams().thenApply(_ -> scoped(route))
                : CompletableFuture.completedFuture(scoped(route));
    }

    private Message scoped(StreamRoute route) {
        long id = ScopedId.of(gateway.clusterId(), route.id());
        return new Message.Route(
                new StreamRoute(id, route.schema(), route.partitions(), route.nodes()),
                gateway.streams().sighting(route.id()));
    }

    private void reply(ChannelHandlerContext context, long requestId, Message message) {
        repliedNs = System.nanoTime();
        context.write(Unpooled.wrappedBuffer(new Frame(requestId, message).encode()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        // A tick's batches are answered together, and so can share a system call.
        if (!flushQueued) {
            flushQueued = true;
            context.executor().execute(() -> {
                flushQueued = false;
                context.flush();
            });
        }
    }

    private Message failure(OptionalLong stream, SuretyException failure) {
        if (failure.code() != ErrorCode.MISDIRECTED && failure.code() != ErrorCode.STALE_IDS) {
            stream.ifPresent(id -> gateway.refusals().countRequest(ScopedId.local(id), failure));
        }
        return new Message.Failure(failure.code(), failure.detail());
    }

    /** A sender that does not read its replies may not add to them. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (lease != null) {
            lease.release();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Failures.logClosing(cause);
        var _ = context.close();
    }
}
