package io.surety.mesh;

import io.surety.platform.Loop;
import io.surety.platform.Platform;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Encodes and decodes the messages of a {@linkplain Method#withDocuments method with documents} on a loop of their own. A
 * map with hundreds of tasks takes so long that the node's leaders would pass for silent. Any loop may call, and the
 * futures complete on any.
 */
public final class Documents {
    /** Less takes about as long as waking another thread. */
    private static final int LEAST_BYTES = 8 << 10;

    private final Loop loop;

    public Documents(Platform platform) {
        this.loop = platform.documentLoop();
    }

    public <Q> CompletableFuture<byte[]> encodeRequest(Method<Q, ?> method, Q request) {
        return encode(method.documents(), method.request(), request);
    }

    <A> CompletableFuture<byte[]> encodeReply(Method<?, A> method, A reply) {
        return encode(method.documents(), method.reply(), reply);
    }

    public <A> CompletableFuture<A> decodeReply(Method<?, A> method, byte[] reply) {
        return decode(isLong(method, reply.length), method.reply(), reply);
    }

    /** The same handler, for encoded requests and replies. It runs on {@code own}. */
    <Q, A> Function<byte[], CompletableFuture<byte[]>> encoded(
            Loop own, Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
        return method.documents()
                ? bytes -> Async.then(own, decode(isLong(method, bytes.length), method.request(), bytes), handler)
                        .thenCompose(reply -> encodeReply(method, reply))
                : bytes -> Async.call(own, () -> method.encoded(handler).apply(bytes));
    }

    static boolean isLong(Method<?, ?> method, int bytes) {
        return method.documents() && bytes >= LEAST_BYTES;
    }

    void execute(Runnable decoding) {
        loop.execute(decoding);
    }

    private <T> CompletableFuture<byte[]> encode(boolean aside, Codec<T> codec, T value) {
        return aside
                ? Async.call(loop, () -> encode(false, codec, value))
                : CompletableFuture.completedFuture(codec.encode(value));
    }

    private <T> CompletableFuture<T> decode(boolean aside, Codec<T> codec, byte[] bytes) {
        if (aside) {
            return Async.call(loop, () -> decode(false, codec, bytes));
        }
        try {
            return CompletableFuture.completedFuture(codec.decode(bytes));
        } catch (MalformedBytesException e) {
            return CompletableFuture.failedFuture(Responder.malformed("a message", e));
        }
    }
}
