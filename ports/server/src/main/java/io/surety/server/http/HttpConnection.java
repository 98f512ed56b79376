package io.surety.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Caller;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves one connection's requests, one at a time. */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final int DRAIN_SECONDS = 10;

    /** A request whose body is still arriving. */
    private record Arriving(Endpoint endpoint, Request request) {
        /** Its token may have ended while its body came. */
        CompletableFuture<Reply> handle() {
            Caller caller = request.admitted();
            return caller == null
                    ? endpoint.handler().apply(request)
                    : caller.ifInForce(() -> endpoint.handler().apply(request));
        }
    }

    private final HttpPort port;
    /** Pipelined requests. Reading stops while there are any. */
    private final ArrayDeque<HttpObject> backlog = new ArrayDeque<>();

    private @Nullable TlsGate gate;
    private @Nullable Arriving arriving;
    private @Nullable ResultStream stream;
    private @Nullable ChannelFuture refusalWritten;
    private Runnable unwatch = () -> {};
    private boolean answering;
    private boolean wholeReplyLeaving;
    private boolean closing;
    /** The client will send no more, but may still be reading. */
    private boolean inputEnded;

    HttpConnection(HttpPort port) {
        this.port = port;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        if (port.keeper.access().secured()) {
            gate = new TlsGate(() -> answering, () -> readIfNothingWaits(context.channel()));
            context.pipeline().addFirst(gate);
        }
    }

    private void readIfNothingWaits(Channel channel) {
        channel.config().setAutoRead(backlog.isEmpty() && (gate == null || !gate.isHolding()));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        backlog.add((HttpObject) message);
        work(context.channel());
    }

    private void work(Channel channel) {
        while ((closing || !answering) && !backlog.isEmpty()) {
            HttpObject message = backlog.remove();
            try {
                if (!closing) {
                    read(channel, message);
                }
            } catch (SuretyException e) {
                HttpRequest head = message instanceof HttpRequest first
                        ? first
                        : arriving == null ? null : arriving.request().head();
                FullHttpResponse response = response(port.endpoints.failed(head, e));
                if (e.code() == ErrorCode.UNAUTHORIZED && head != null) {
                    response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, Authorization.challenges(head.headers()));
                }
                refuse(channel, response);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        readIfNothingWaits(channel);
        if (inputEnded && !answering) {
            (refusalWritten == null ? channel.newSucceededFuture() : refusalWritten)
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void read(Channel channel, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            throw Parameters.bad("the request is not valid HTTP: "
                    + message.decoderResult().cause().getMessage());
        }
        if (message instanceof HttpRequest head) {
            begin(channel, head);
        }
        Arriving call = arriving;
        if (call != null && message instanceof HttpContent content) {
            call.request().body().add(content.content());
            if (content instanceof LastHttpContent) {
                arriving = null;
                answering = true;
                var _ = Failures.attempt(call::handle)
                        .exceptionally(
                                thrown -> port.endpoints.failed(call.request().head(), Failures.explain(thrown)))
                        .thenAcceptAsync(reply -> answer(channel, call.request(), reply), channel.eventLoop());
            }
        }
    }

    private void begin(Channel channel, HttpRequest head) {
        port.guard.check(head.headers());
        QueryStringDecoder uri = new QueryStringDecoder(head.uri());
        List<Endpoint> atPath = port.endpoints.at(uri.rawPath());
        Endpoint endpoint = atPath.stream()
                .filter(each -> each.methods().contains(head.method()))
                .findFirst()
                .orElse(null);
        Caller caller = endpoint == null || !endpoint.roles().isEmpty()
                ? port.keeper.admit(Authorization.token(head.headers()))
                : null;
        if (atPath.isEmpty()) {
            throw new SuretyException(ErrorCode.NOT_FOUND, "there is nothing at " + uri.rawPath());
        }
        if (endpoint == null) {
            String allowed = atPath.stream()
                    .flatMap(each -> each.methods().stream())
                    .map(HttpMethod::name)
                    .collect(Collectors.joining(", "));
            FullHttpResponse response = response(Reply.error(new SuretyException(
                    ErrorCode.METHOD_NOT_ALLOWED, uri.rawPath() + " takes " + allowed + ", not " + head.method())));
            response.headers().set(HttpHeaderNames.ALLOW, allowed);
            refuse(channel, response);
            return;
        }
        Matcher path = endpoint.path().matcher(uri.rawPath());
        String name = path.matches() && path.groupCount() > 0 ? Parameters.decodeSegment(path.group(1)) : "";
        if (caller != null) {
            caller.require(endpoint.roles(), endpoint.reach(), name);
        }
        Parameters parameters = new Parameters(uri.rawQuery(), endpoint.parameters());
        arriving = new Arriving(
                endpoint,
                new Request(head, name, parameters, new Body(head, endpoint.maxBodyBytes(), port.budget), caller));
        if (HttpUtil.is100ContinueExpected(head)) {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private void answer(Channel channel, Request request, Reply reply) {
        MemoryBudget.Lease lease = request.body().lease();
        lease.release();
        HttpVersion version = request.head().protocolVersion();
        boolean keepAlive = HttpUtil.isKeepAlive(request.head());
        switch (reply) {
            case Reply.Whole whole -> {
                FullHttpResponse response = response(whole);
                HttpUtil.setKeepAlive(response.setProtocolVersion(version), keepAlive);
                // A list of rejections can be larger than its request.
                lease.overdraw(whole.body().length);
                if (whole.status() == ErrorCode.UNAUTHORIZED.httpStatus()) {
                    response.headers()
                            .set(
                                    HttpHeaderNames.WWW_AUTHENTICATE,
                                    Authorization.challenges(request.head().headers()));
                }
                wholeReplyLeaving = true;
                finish(channel.writeAndFlush(response).addListener(_ -> lease.release()), keepAlive);
            }
            case Reply.Lines lines
            when !channel.isActive() -> lines.subscription().close();
            case Reply.Lines lines -> {
                // HTTP/1.0 has no chunks: the lines end when the connection does.
                boolean chunked = !version.equals(HttpVersion.HTTP_1_0);
                HttpResponse response = new DefaultHttpResponse(version, HttpResponseStatus.OK);
                response.headers()
                        .set(HttpHeaderNames.CONTENT_TYPE, "application/x-ndjson")
                        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                        // Or nginx holds lines back until its buffer is full.
                        .set("x-accel-buffering", "no");
                lines.headers().forEach(response.headers()::set);
                HttpUtil.setTransferEncodingChunked(response, chunked);
                HttpUtil.setKeepAlive(response, keepAlive && chunked);
                var _ = channel.writeAndFlush(response);
                Runnable end =
                        () -> finish(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT), keepAlive && chunked);
                if (request.head().method().equals(HttpMethod.HEAD)) {
                    lines.subscription().close();
                    end.run();
                } else {
                    ResultStream begun = new ResultStream(channel, lines.subscription(), end);
                    stream = begun;
                    unwatch = port.keeper.watch(request.caller(), channel, begun::abort);
                    begun.start(lines.keptAlive());
                }
            }
        }
    }

    /** The next request waits until this reply has left, so a client that never reads holds only one. */
    private void finish(ChannelFuture written, boolean keepAlive) {
        stream = null;
        unwatch.run();
        written.addListener(_ -> {
            if (keepAlive && written.isSuccess()) {
                answering = false;
                wholeReplyLeaving = false;
                work(written.channel());
                if (gate != null) {
                    gate.reopen();
                }
            } else {
                var _ = written.channel().close();
            }
        });
    }

    /** Answers before the body has arrived. The rest is discarded, as many clients read nothing until they have sent it all. */
    private void refuse(Channel channel, FullHttpResponse response) {
        stop();
        HttpUtil.setKeepAlive(response, false);
        refusalWritten = channel.writeAndFlush(response).addListener(_ -> {
            var _ = channel instanceof DuplexChannel socket ? socket.shutdownOutput() : channel.close();
        });
        var _ = channel.eventLoop()
                .schedule(
                        () -> {
                            var _ = channel.close();
                        },
                        DRAIN_SECONDS,
                        TimeUnit.SECONDS);
    }

    private void stop() {
        closing = true;
        if (arriving != null) {
            arriving.request().body().lease().release();
            arriving = null;
        }
        if (stream != null) {
            stream.close();
        }
    }

    private static FullHttpResponse response(Reply.Whole reply) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(reply.status()), Unpooled.wrappedBuffer(reply.body()));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, reply.mediaType())
                .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, DashboardFiles.CONTENT_SECURITY_POLICY)
                .set("x-content-type-options", "nosniff");
        HttpUtil.setContentLength(response, reply.body().length);
        if (reply.status() == ErrorCode.OVERLOADED.httpStatus()
                || reply.status() == ErrorCode.UNAVAILABLE.httpStatus()) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (stream != null) {
            stream.resume();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        stop();
        work(context.channel());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            work(context.channel());
        }
        // Netty fires the first event even while a reply is slowly being read.
        if (event instanceof IdleStateEvent idle && (!answering || (wholeReplyLeaving && !idle.isFirst()))) {
            var _ = context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        Failures.logClosing(cause);
        var _ = context.close();
    }
}
