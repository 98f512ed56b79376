package io.surety.server.mqtt;

import io.netty.buffer.ByteBufUtil;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's messages, which are saved side by side and answered in the order in which they came. A refusal that the
 * answer cannot carry is kept first. Used on the connection's loop.
 */
final class Inbox {
    private static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /** A client sends a message again only on a new connection. Until then its other messages are served. */
    private static final long LEAST_RESEND_MS = 10_000;

    private static final int MAX_OWED_COMPLETIONS = 1024;

    /**
     * @param mayAcknowledge false at QoS 0, or if it had to be kept and could not be
     * @param kept whether its refusals are, so that its answer is a success
     */
    private record Outcome(List<Refusal> refusals, boolean mayAcknowledge, boolean kept) {
        boolean success() {
            return kept || refusals.isEmpty();
        }
    }

    private record Unanswered(
            Publication publication, MqttQoS qos, CompletableFuture<Outcome> outcome, MemoryBudget.Lease lease) {
        boolean releaseFollows() {
            return qos == MqttQoS.EXACTLY_ONCE && outcome.resultNow().success();
        }
    }

    /** @param prepared complete once the session lets it be answered; it fails if it must be sent again */
    private record Judged(Unanswered message, CompletableFuture<?> prepared) {}

    private final MqttPort port;
    private final Device client;
    private final ClientSession session;
    private final BiConsumer<Disconnect, String> end;
    private final Runnable onAnswers;
    private final ArrayDeque<Unanswered> saving = new ArrayDeque<>();
    private final ArrayDeque<Judged> judged = new ArrayDeque<>(1);

    /** Why the connection will end once the earlier messages are answered, if it will. */
    private @Nullable SuretyException ending;

    private boolean resendAsked;
    private long published;
    private int owedCompletions;

    Inbox(MqttPort port, Device client, ClientSession session, BiConsumer<Disconnect, String> end, Runnable onAnswers) {
        this.port = port;
        this.client = client;
        this.session = session;
        this.end = end;
        this.onAnswers = onAnswers;
    }

    int size() {
        return saving.size() + judged.size();
    }

    boolean owesManyCompletions() {
        return owedCompletions > MAX_OWED_COMPLETIONS;
    }

    void add(MqttPublishMessage packet, int packetBytes) {
        Message message =
                new Message(packet.variableHeader().topicName(), ByteBufUtil.getBytes(packet.payload()), packetBytes);
        MqttQoS qos = packet.fixedHeader().qosLevel();
        MemoryBudget.Lease lease = port.budget.lease();
        int packetId = Math.max(0, packet.variableHeader().packetId());
        Publication publication = new Publication(
                message,
                packetId,
                ++published,
                packetId != 0 && packet.fixedHeader().isDup());
        Unanswered first = publication.repeated ? firstSendOf(publication) : null;
        CompletableFuture<Outcome> outcome = first != null
                ? first.outcome()
                : save(publication, lease).thenCompose(refusals -> keep(publication, qos, refusals));
        saving.add(new Unanswered(first != null ? first.publication() : publication, qos, outcome, lease));
        // At once as well, since one read can hold hundreds of messages.
        noteFailure(outcome);
        answerAfter(outcome);
    }

    private void answerAfter(CompletableFuture<?> outcome) {
        var _ = outcome.whenCompleteAsync(
                (_, _) -> {
                    noteFailure(outcome);
                    answerInOrder();
                },
                client.channel.eventLoop());
    }

    /** A client may repeat a message on the same connection while that is still in hand. */
    private @Nullable Unanswered firstSendOf(Publication publication) {
        return Stream.concat(judged.stream().map(Judged::message), saving.stream())
                .filter(earlier -> publication.repeats(earlier.publication()))
                .findFirst()
                .orElse(null);
    }

    private void noteFailure(CompletableFuture<?> outcome) {
        if (outcome.isCompletedExceptionally()) {
            ending = Failures.explain(outcome.exceptionNow());
        }
    }

    /** Answers a PUBREL. The client may then use the id again, so the session must have let go of it first. */
    void release(int packetId) {
        owedCompletions++;
        var _ = session.release(packetId).whenComplete((_, thrown) -> {
            owedCompletions--;
            if (thrown == null) {
                client.complete(packetId);
            } else {
                end.accept(Disconnect.SERVER_BUSY, Failures.explain(thrown).detail());
            }
            onAnswers.run();
        });
    }

    private CompletableFuture<List<Refusal>> save(Publication publication, MemoryBudget.Lease lease) {
        Message message = publication.message;
        try {
            client.role.require(Set.of(Role.INGEST));
            // It would get no answer and be sent again, and one with no time of its own might then count twice.
            if (ending != null && publication.packetId != 0) {
                throw ending;
            }
            lease.take((long) MESSAGE_OVERHEAD_BYTES + message.topic().length() + message.payload().length);
        } catch (SuretyException failure) {
            String stream = Topics.streamNamedBy(message.topic());
            Failures.noteRefused(port.publisher.gateway, stream, failure);
            return failure.code().retryable()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(List.of(Refusal.of(stream, failure)));
        }
        Visit visit = new Visit(client, session, publication, Arrival.now(port.publisher.gateway));
        Delivery delivery = new Delivery(port.publisher, visit, lease);
        delivery.readWhenCurrent();
        return delivery.result;
    }

    private CompletableFuture<Outcome> keep(Publication publication, MqttQoS qos, List<Refusal> refusals) {
        Message message = publication.message;
        boolean acknowledged = qos != MqttQoS.AT_MOST_ONCE;
        // An error in a PUBREC frees the id. If that were lost, the rows that are saved would count again.
        boolean mustHoldId = qos == MqttQoS.EXACTLY_ONCE && publication.savedByStamp && !client.isFleeting();
        if (refusals.isEmpty() || (acknowledged && client.version5 && !mustHoldId)) {
            return CompletableFuture.completedFuture(new Outcome(refusals, acknowledged, false));
        } else if (refusals.getFirst().forbidden()) {
            // Its token may store nothing.
            return CompletableFuture.completedFuture(new Outcome(refusals, false, false));
        }
        CompletableFuture<Void> kept = CompletableFuture.allOf(refusals.stream()
                .map(refusal -> keep(message, refusal, acknowledged ? worthOf(message, refusal) : Keeping.Worth.LITTLE))
                .toArray(CompletableFuture<?>[]::new));
        if (!acknowledged) {
            return CompletableFuture.completedFuture(new Outcome(refusals, false, false));
        }
        return kept.handle((_, thrown) -> {
            SuretyException failure = thrown == null ? null : Failures.explain(thrown);
            // Another node may do better at once. Room comes no sooner there, and a status is not worth the move.
            if (failure != null
                    && failure.code() != ErrorCode.OVERLOADED
                    && !refusals.getFirst().stray()) {
                throw failure;
            }
            return new Outcome(refusals, failure == null, failure == null);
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
        while (!saving.isEmpty() && saving.element().outcome().isDone()) {
            Unanswered message = saving.remove();
            judged.add(new Judged(message, prepare(message)));
        }
        while (!judged.isEmpty() && judged.element().prepared().isDone()) {
            Judged next = judged.remove();
            Unanswered message = next.message();
            message.lease().release();
            if (next.prepared().isCompletedExceptionally()) {
                // MQTT has no other way to say "send it again".
                end.accept(
                        Disconnect.SERVER_BUSY,
                        Failures.explain(next.prepared().exceptionNow()).detail());
            }
            if (!message.outcome().isCompletedExceptionally()) {
                answer(message, message.outcome().resultNow());
            }
        }
        onAnswers.run();
    }

    /** Not before those ahead of it are judged: if this node dies from here on, nobody can tell whether it answered. */
    private CompletableFuture<?> prepare(Unanswered message) {
        CompletableFuture<Outcome> outcome = message.outcome();
        if (outcome.isCompletedExceptionally() || !outcome.resultNow().mayAcknowledge() || !client.isConnected()) {
            return outcome;
        }
        CompletableFuture<?> prepared = session.prepareAnswer(
                message.publication(),
                message.releaseFollows(),
                outcome.resultNow().success());
        if (!prepared.isDone()) {
            answerAfter(prepared);
        }
        return prepared;
    }

    private void answer(Unanswered message, Outcome outcome) {
        Publication publication = message.publication();
        boolean acknowledged = message.qos() != MqttQoS.AT_MOST_ONCE;
        for (Refusal refusal : outcome.refusals()) {
            boolean unasked = acknowledged && !client.version5 && !refusal.stray() && !refusal.forbidden();
            port.devices.announce(client, publication.message.topic(), publication.packetId, refusal, unasked);
        }
        Refusal first = outcome.refusals().isEmpty() ? null : outcome.refusals().getFirst();
        if (outcome.mayAcknowledge()) {
            if (client.isConnected()) {
                client.acknowledge(publication.packetId, message.qos(), first, outcome.kept());
                session.answered(publication, message.releaseFollows());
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
