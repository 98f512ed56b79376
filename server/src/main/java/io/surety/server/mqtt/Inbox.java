package io.surety.server.mqtt;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.access.Role;
import io.surety.server.kept.Keeping;
import io.surety.server.kept.KeptMessage;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's messages, which are saved side by side and answered in the order in which they came. A refusal that the
 * answer cannot carry is kept first. Used on the connection's loop.
 */
final class Inbox {
    private static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /** A client sends a message again only on a new connection. Until then its other messages are served. */
    private static final long LEAST_RESEND_MS = 10_000;

    /** @param mayAcknowledge false if it had to be kept, and could not be */
    private record Outcome(List<Refusal> refusals, boolean mayAcknowledge) {}

    private record Unanswered(
            String topic, int packetId, MqttQoS qos, CompletableFuture<Outcome> outcome, MemoryBudget.Lease lease) {}

    private final MqttPort port;
    private final Device client;
    private final Resends.Sender sender;
    private final BiConsumer<Disconnect, String> end;
    private final Runnable onAnswers;
    private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>();

    /** Why the connection will end once the earlier messages are answered, if it will. */
    private @Nullable SuretyException ending;

    private boolean resendAsked;
    private boolean acknowledgedAny;

    Inbox(MqttPort port, Device client, Resends.Sender sender, BiConsumer<Disconnect, String> end, Runnable onAnswers) {
        this.port = port;
        this.client = client;
        this.sender = sender;
        this.end = end;
        this.onAnswers = onAnswers;
    }

    int size() {
        return unanswered.size();
    }

    void add(MqttPublishMessage packet, int packetBytes) {
        Message message =
                new Message(packet.variableHeader().topicName(), ByteBufUtil.getBytes(packet.payload()), packetBytes);
        MqttQoS qos = packet.fixedHeader().qosLevel();
        MemoryBudget.Lease lease = port.budget.lease();
        int packetId = Math.max(0, packet.variableHeader().packetId());
        CompletableFuture<Outcome> outcome = save(message, packet.fixedHeader(), packetId, lease)
                .thenCompose(refusals -> keep(message, qos, refusals));
        unanswered.add(new Unanswered(message.topic(), packetId, qos, outcome, lease));
        // At once as well, since one read can hold hundreds of messages.
        noteFailure(outcome);
        var _ = outcome.whenCompleteAsync(
                (_, _) -> {
                    noteFailure(outcome);
                    answerInOrder();
                },
                client.channel.eventLoop());
    }

    private void noteFailure(CompletableFuture<Outcome> outcome) {
        if (outcome.isCompletedExceptionally()) {
            ending = Failures.explain(outcome.exceptionNow());
        }
    }

    /** Answers a PUBREL. Only a member may free an id of another connection, since only members are asked about resends. */
    void release(int packetId) {
        if (acknowledgedAny) {
            complete(packetId);
            return;
        }
        port.publisher.currentStreams.check(thrown -> client.channel.eventLoop().execute(() -> {
            if (thrown == null) {
                complete(packetId);
            } else {
                end.accept(
                        Disconnect.SERVER_BUSY, Failures.explainIngest(thrown).detail());
            }
        }));
    }

    private void complete(int packetId) {
        if (mayAnswer(packetId, true)) {
            client.complete(packetId);
        }
    }

    /** Ends the connection if not. */
    private boolean mayAnswer(int packetId, boolean freesId) {
        boolean may = port.resends.answer(sender, packetId, freesId);
        if (!may) {
            end.accept(Disconnect.SERVER_BUSY, Resends.LEFT);
        }
        return may;
    }

    private CompletableFuture<List<Refusal>> save(
            Message message, MqttFixedHeader header, int packetId, MemoryBudget.Lease lease) {
        try {
            client.role.require(Set.of(Role.INGEST));
            // It would get no answer and be sent again, and one with no time of its own might then count twice.
            if (ending != null && header.qosLevel() != MqttQoS.AT_MOST_ONCE) {
                throw ending;
            }
            lease.take((long) MESSAGE_OVERHEAD_BYTES + message.topic().length() + message.payload().length);
        } catch (SuretyException failure) {
            String stream = Topics.streamNamedBy(message.topic());
            port.refusals.countRequest(stream, failure);
            return failure.code().retryable()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(List.of(Refusal.of(stream, failure)));
        }
        Visit visit = new Visit(client, Arrival.now(port.publisher.gateway), header.qosLevel() != MqttQoS.AT_MOST_ONCE);
        Delivery delivery = new Delivery(port.publisher, message, visit, lease);
        if (visit.acknowledged()) {
            new Recognition(port, sender, packetId, message, visit, delivery).start(header.isDup());
        } else {
            delivery.start(List.of(), Map.of());
        }
        return delivery.result;
    }

    private CompletableFuture<Outcome> keep(Message message, MqttQoS qos, List<Refusal> refusals) {
        boolean acknowledged = qos != MqttQoS.AT_MOST_ONCE;
        if (refusals.isEmpty() || (acknowledged && client.version5)) {
            return CompletableFuture.completedFuture(new Outcome(refusals, true));
        } else if (refusals.getFirst().forbidden()) {
            // Its token may store nothing.
            return CompletableFuture.completedFuture(new Outcome(refusals, false));
        }
        CompletableFuture<Void> kept = CompletableFuture.allOf(refusals.stream()
                .map(refusal -> keep(message, refusal, acknowledged ? worthOf(message, refusal) : Keeping.Worth.LITTLE))
                .toArray(CompletableFuture<?>[]::new));
        if (!acknowledged) {
            return CompletableFuture.completedFuture(new Outcome(refusals, false));
        }
        return kept.handle((_, thrown) -> {
            SuretyException failure = thrown == null ? null : Failures.explain(thrown);
            // Another node may do better at once. Room comes no sooner there, and a status is not worth the move.
            if (failure != null
                    && failure.code() != ErrorCode.OVERLOADED
                    && !refusals.getFirst().stray()) {
                throw failure;
            }
            return new Outcome(refusals, failure == null);
        });
    }

    private Keeping.Worth worthOf(Message message, Refusal refusal) {
        return refusal.stray()
                ? port.publisher
                        .topicsOf(port.publisher.gateway.streams())
                        .worthOfStray(message.topic(), message.payload())
                : Keeping.Worth.READING;
    }

    private CompletableFuture<Void> keep(Message message, Refusal refusal, Keeping.Worth worth) {
        byte[] rejection = Json.MAPPER.writeValueAsBytes(refusal.document());
        return port.keeping
                .keep(
                        new KeptMessage(
                                message.topic(), client.id, message.payload(), message.payloadBytes(), rejection),
                        worth)
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        port.refusals.countRequest(refusal.stream(), Failures.explain(thrown));
                    }
                });
    }

    /** It goes on after the connection has ended, to give back memory and to tell those who watch for rejections. */
    private void answerInOrder() {
        while (!unanswered.isEmpty() && unanswered.element().outcome().isDone()) {
            Unanswered message = unanswered.remove();
            message.lease().release();
            if (message.outcome().isCompletedExceptionally()) {
                // MQTT has no other way to say "send it again".
                end.accept(
                        Disconnect.SERVER_BUSY,
                        Failures.explain(message.outcome().exceptionNow()).detail());
            } else {
                answer(message, message.outcome().resultNow());
            }
        }
        onAnswers.run();
    }

    private void answer(Unanswered message, Outcome outcome) {
        boolean acknowledged = message.qos() != MqttQoS.AT_MOST_ONCE;
        for (Refusal refusal : outcome.refusals()) {
            boolean unasked = acknowledged && !client.version5 && !refusal.stray() && !refusal.forbidden();
            port.devices.announce(client, message.topic(), message.packetId(), refusal, unasked);
        }
        Refusal first = outcome.refusals().isEmpty() ? null : outcome.refusals().getFirst();
        if (acknowledged && outcome.mayAcknowledge()) {
            boolean releaseFollows = message.qos() == MqttQoS.EXACTLY_ONCE && (first == null || !client.version5);
            if (client.isConnected() && mayAnswer(message.packetId(), !releaseFollows)) {
                acknowledgedAny = true;
                client.acknowledge(message.packetId(), message.qos(), first);
            }
        } else if (first != null && first.forbidden()) {
            end.accept(Disconnect.NOT_AUTHORIZED, first.reason());
        } else if (acknowledged && !resendAsked) {
            resendAsked = true;
            long delayMs = ThreadLocalRandom.current().nextLong(LEAST_RESEND_MS, 2 * LEAST_RESEND_MS);
            var _ = client.channel
                    .eventLoop()
                    .schedule(() -> end.accept(Disconnect.SERVER_BUSY, ""), delayMs, TimeUnit.MILLISECONDS);
        }
    }
}
