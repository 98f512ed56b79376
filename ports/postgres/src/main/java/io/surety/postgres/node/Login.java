package io.surety.postgres.node;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.nio.NioDomainSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.surety.postgres.wire.Incoming;
import io.surety.postgres.wire.Opening;
import io.surety.postgres.wire.Outgoing;
import io.surety.postgres.wire.SqlFailure;
import io.surety.postgres.wire.SqlState;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Access;
import io.surety.server.access.Caller;
import io.surety.server.access.Gatekeeper;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import io.surety.server.request.Failures;
import java.net.UnixDomainSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes a connection through TLS and the password, and then joins it to the query process. */
final class Login extends ByteToMessageDecoder {
    private static final long PATIENCE_SECONDS = 60;

    private final Gatekeeper keeper;
    private final Access access;
    private final Passes passes;
    private final Launcher launcher;
    private @Nullable Future<?> deadline;
    /** Kept for the query process, while the password is awaited. */
    private byte @Nullable [] startup;

    private int refusedEncryptions;
    private boolean encrypted;
    private boolean over;

    Login(Gatekeeper keeper, Passes passes, Launcher launcher) {
        this.keeper = keeper;
        this.access = keeper.access();
        this.passes = passes;
        this.launcher = launcher;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        deadline = context.executor().schedule(() -> context.close().isDone(), PATIENCE_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        Objects.requireNonNull(deadline).cancel(false);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // The decoder would go on reading while the query process starts, with no bound.
        context.fireChannelReadComplete();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        int typeBytes = startup == null ? 0 : 1;
        int headBytes = typeBytes + Integer.BYTES;
        if (over || in.readableBytes() < headBytes) {
            return;
        }
        try {
            int bytes = headBytes + Incoming.bodyBytes(in.getInt(in.readerIndex() + typeBytes), Opening.MAX_BYTES);
            if (in.readableBytes() < bytes) {
                return;
            }
            byte[] message = new byte[bytes];
            in.readBytes(message);
            Incoming body = new Incoming(Arrays.copyOfRange(message, headBytes, bytes));
            if (startup != null) {
                join(context, admit(context.channel(), message[0] == 'p' ? body.text() : ""), startup);
                return;
            }
            switch (Opening.of(body)) {
                case Opening.Encrypt(boolean tls) -> encrypt(context, tls, in.isReadable());
                case Opening.Startup _ -> start(context, message);
                // Its key is its proof. Most clients send it in clear.
                case Opening.Cancel _ when launcher.isRunning() -> join(context, Passes.NONE, message);
                case Opening.Cancel _ -> end(context, new byte[0]);
            }
        } catch (SqlFailure failure) {
            end(context, failure.asFatal());
        }
    }

    private void encrypt(ChannelHandlerContext context, boolean tls, boolean moreWasSent) {
        // Bytes that came in clear must not pass for encrypted ones.
        if (encrypted || moreWasSent || refusedEncryptions == 2) {
            throw SqlState.PROTOCOL_VIOLATION.because("encryption was asked for out of turn");
        } else if (!tls || !access.secured()) {
            refusedEncryptions++;
            send(context, new byte[] {'N'});
            return;
        }
        send(context, new byte[] {'S'});
        Login inside = new Login(keeper, passes, launcher);
        inside.encrypted = true;
        access.secure(context.channel());
        context.pipeline().addLast(inside).remove(this);
    }

    private void start(ChannelHandlerContext context, byte[] message) {
        if (!access.secured()) {
            join(context, admit(context.channel(), ""), message);
        } else if (encrypted) {
            startup = message;
            send(context, new Outgoing('R').int32(3).toBytes());
        } else {
            throw SqlState.NEEDS_TLS.because("this node needs TLS: connect with sslmode=verify-full");
        }
    }

    /** Returns the session's pass. A session is closed with no last words, since they could land inside an answer. */
    private long admit(Channel client, String token) {
        try {
            Caller caller = keeper.admit(token);
            caller.require(Set.of(Role.READ), Reach.READ_SOME, "");
            if (!caller.isConfirmed()) {
                throw SuretyException.unavailable("this node cannot tell just now whether the token stands; try again");
            }
            var _ = keeper.watch(caller, client, _ -> client.close().isDone());
            return passes.issue(caller, client);
        } catch (SuretyException refused) {
            throw (refused.code().retryable() ? SqlState.UNAVAILABLE : SqlState.BAD_PASSWORD).because(refused.detail());
        }
    }

    private void join(ChannelHandlerContext context, long pass, byte[] opening) {
        Channel client = stopReading(context);
        Runnable fail = () -> end(
                context,
                SqlState.UNAVAILABLE
                        .because("this node cannot run queries just now; its log says why")
                        .asFatal());
        var _ = launcher.socket()
                .whenCompleteAsync(
                        (socket, failure) -> {
                            if (failure != null) {
                                fail.run();
                                return;
                            }
                            ChannelFuture connecting = new Bootstrap()
                                    .group(client.eventLoop())
                                    .channel(NioDomainSocketChannel.class)
                                    .handler(new Relay(client))
                                    .connect(UnixDomainSocketAddress.of(socket));
                            connecting.addListener(done -> {
                                Channel process = connecting.channel();
                                if (done.isSuccess() && client.isActive()) {
                                    var _ = process.writeAndFlush(
                                            Unpooled.buffer().writeLong(pass).writeBytes(opening));
                                    client.pipeline()
                                            .addLast(new Relay(process))
                                            .remove(this);
                                    client.config().setAutoRead(true);
                                } else {
                                    fail.run();
                                    var _ = process.close();
                                }
                            });
                        },
                        client.eventLoop());
    }

    private Channel stopReading(ChannelHandlerContext context) {
        over = true;
        context.channel().config().setAutoRead(false);
        return context.channel();
    }

    private void end(ChannelHandlerContext context, byte[] lastWords) {
        stopReading(context).writeAndFlush(Unpooled.wrappedBuffer(lastWords)).addListener(ChannelFutureListener.CLOSE);
    }

    private static void send(ChannelHandlerContext context, byte[] message) {
        context.writeAndFlush(Unpooled.wrappedBuffer(message)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        Failures.logClosing(failure);
        var _ = context.close();
    }
}
