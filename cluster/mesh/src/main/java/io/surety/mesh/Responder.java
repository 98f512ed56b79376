package io.surety.mesh;

import io.surety.platform.Clock;
import io.surety.platform.Loop;
import io.surety.platform.Network;
import io.surety.platform.Platform;
import io.surety.protocol.SuretyException;
import io.surety.protocol.bytes.ByteReader;
import io.surety.protocol.bytes.MalformedBytesException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The answering end of {@link Rpc}: runs each request once, and tells a caller when one was lost. Used on the main loop. */
final class Responder {
    private static final Logger LOG = LoggerFactory.getLogger(Responder.class);
    private static final int REMEMBERED_REQUESTS = 8_192;

    private final Loop loop;
    private final Clock clock;
    private final Messenger messenger;
    private final Documents documents;
    private final Map<String, Service<?, ?>> services = new HashMap<>();
    private final LinkedHashSet<Long> recentRequests = new LinkedHashSet<>();
    private final LinkedHashMap<Long, Long> unansweredSinceMs = new LinkedHashMap<>();

    private record Service<Q, A>(Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
        CompletableFuture<byte[]> answer(byte[] request) {
            return method.encoded(handler).apply(request);
        }
    }

    Responder(Platform platform, Messenger messenger) {
        this.loop = platform.mainLoop();
        this.clock = platform.clock();
        this.messenger = messenger;
        this.documents = new Documents(platform);
        messenger.handle(Messenger.Kind.REQUEST, this::onRequest);
        messenger.handle(Messenger.Kind.ENQUIRY, this::onEnquiry);
    }

    <Q, A> void serve(Method<Q, A> method, Function<Q, CompletableFuture<A>> handler) {
        services.put(method.name(), new Service<>(method, handler));
    }

    CompletableFuture<byte[]> callHere(String method, byte[] request) {
        Service<?, ?> service = services.get(method);
        return service == null ? Async.unavailable("this node is starting") : service.answer(request);
    }

    @SuppressWarnings("unchecked") // A name belongs to one method.
    <Q, A> CompletableFuture<A> callHere(Method<Q, A> method, Q request) {
        Service<Q, A> service = (Service<Q, A>) services.get(method.name());
        return service == null ? Async.unavailable("this node is starting") : service.handler.apply(request);
    }

    private void onRequest(String from, ByteReader message) {
        long id = message.getLong();
        if (!recentRequests.add(id)) {
            return;
        }
        if (recentRequests.size() > REMEMBERED_REQUESTS) {
            recentRequests.removeFirst();
        }
        String name = message.getString();
        Service<?, ?> service = services.get(name);
        if (service == null) {
            refuse(
                    from,
                    id,
                    SuretyException.unavailable("node " + messenger.self().id() + " does not serve " + name));
        } else {
            noteUnanswered(id);
            answer(from, id, service, message);
        }
    }

    private void noteUnanswered(long id) {
        long nowMs = clock.monotonicMs();
        unansweredSinceMs.put(id, nowMs);
        while (nowMs - unansweredSinceMs.firstEntry().getValue() > Rpc.TIMEOUT_MS) {
            unansweredSinceMs.pollFirstEntry();
        }
    }

    private void onEnquiry(String from, ByteReader message) {
        Network.Lane lane = message.getBoolean() ? Network.Lane.BULK : Network.Lane.URGENT;
        while (message.remaining() > 0) {
            long id = message.getLong();
            if (!unansweredSinceMs.containsKey(id)) {
                refuse(
                        from,
                        lane,
                        id,
                        SuretyException.unavailable(
                                "a message to or from " + messenger.self().id() + " was lost"));
            }
        }
    }

    private <Q, A> void answer(String from, long id, Service<Q, A> service, ByteReader message) {
        Method<Q, A> method = service.method;
        try {
            CompletableFuture<A> reply = service.handler.apply(method.request().readAll(message));
            if (method.documents()) {
                CompletableFuture<byte[]> encoded = reply.thenCompose(value -> documents.encodeReply(method, value));
                replyWhenDone(from, id, method.lane(), Codec.AS_IT_IS, encoded);
            } else {
                replyWhenDone(from, id, method.lane(), method.reply(), reply);
            }
        } catch (SuretyException refusal) {
            refuse(from, id, refusal);
        } catch (MalformedBytesException e) {
            refuse(from, id, malformed("the request from " + from, e));
        }
    }

    /** The caller may then turn to another node at once. */
    static SuretyException malformed(String message, MalformedBytesException cause) {
        LOG.warn("{} is malformed", message, cause);
        return SuretyException.unavailable(message + " is malformed: " + cause.getMessage());
    }

    private <A> void replyWhenDone(
            String node, long id, Network.Lane lane, Codec<A> codec, CompletableFuture<A> reply) {
        Async.when(loop, reply, value -> reply(node, id, lane, codec, value), refusal -> refuse(node, id, refusal));
    }

    /** A reply that is too large must not halt this node, or the caller would halt each replica in turn. */
    private <A> void reply(String node, long id, Network.Lane lane, Codec<A> codec, A reply) {
        unansweredSinceMs.remove(id);
        try {
            messenger.send(
                    node,
                    lane,
                    Messenger.Kind.REPLY,
                    out -> codec.write(out.putLong(id).putBoolean(true), reply));
        } catch (SuretyException tooLarge) {
            refuse(node, id, tooLarge);
        }
    }

    private void refuse(String node, long id, SuretyException refusal) {
        refuse(node, Network.Lane.URGENT, id, refusal);
    }

    private void refuse(String node, Network.Lane lane, long id, SuretyException refusal) {
        unansweredSinceMs.remove(id);
        messenger.send(
                node,
                lane,
                Messenger.Kind.REPLY,
                out -> out.putLong(id)
                        .putBoolean(false)
                        .putByte(refusal.code().ordinal())
                        .putString(refusal.detail()));
    }
}
