package io.surety.server.mqtt;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.access.Reach;
import io.surety.server.access.Role;
import io.surety.server.kept.Keeping;
import io.surety.server.kept.KeptMessage;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Takes a client's message, alone, to the point where it can be answered. A refusal that the answer cannot carry is kept first,
 * and so is a message that may have been counted wrongly.
 *
 * @param ending why the connection will end once the earlier messages are answered, if it will
 */
record Outcomes(MqttPort port, Device client, @Nullable SuretyException ending) {
    static final int MESSAGE_OVERHEAD_BYTES = 1024;

    /**
     * @param mayAcknowledge false at QoS 0, or if it had to be kept and could not be
     * @param kept whether its refusals are, so that its answer is a success
     */
    record Outcome(List<Refusal> refusals, boolean mayAcknowledge, boolean kept) {
        boolean success() {
            return kept || refusals.isEmpty();
        }

        /** For its acknowledgement. It is empty if all was saved. */
        String reason(Publication publication) {
            String whole = refusals.isEmpty()
                    ? publication.keptFor
                    : refusals.getFirst().reason();
            return whole.substring(0, Math.min(whole.length(), Device.MAX_REASON_CHARS));
        }
    }

    /** Fails if the client must send it again. */
    CompletableFuture<Outcome> of(
            Visit visit, MqttQoS qos, MemoryBudget.Lease lease, Parcel.@Nullable Attempt attempt) {
        return save(visit, lease, attempt)
                .thenCompose(refusals -> keep(visit, qos, refusals))
                .thenCompose(outcome -> keepIfInDoubt(visit, outcome));
    }

    private CompletableFuture<Outcome> keepIfInDoubt(Visit visit, Outcome outcome) {
        MessageDoubt doubt = visit.publication().doubt;
        if (doubt == null || (visit.mayBeSentAgain() && !outcome.mayAcknowledge)) {
            return CompletableFuture.completedFuture(outcome);
        }
        Message message = visit.publication().message;
        Keeping.Worth worth = visit.mayBeSentAgain() ? Keeping.Worth.READING : Keeping.Worth.LITTLE;
        return keep(message, Topics.streamNamedBy(message.topic()), doubt.document(), worth)
                .handle((_, thrown) -> {
                    if (thrown == null || !visit.mayBeSentAgain()) {
                        return outcome;
                    }
                    moveOnUnlessFull(thrown);
                    return new Outcome(outcome.refusals, false, false);
                });
    }

    /** Another node may do better at once, but room comes no sooner there. */
    private static void moveOnUnlessFull(Throwable notKept) {
        SuretyException failure = Failures.explain(notKept);
        if (failure.code() != ErrorCode.OVERLOADED) {
            throw failure;
        }
    }

    private CompletableFuture<List<Refusal>> save(
            Visit visit, MemoryBudget.Lease lease, Parcel.@Nullable Attempt attempt) {
        Publication publication = visit.publication();
        Message message = publication.message;
        long bytes = (long) MESSAGE_OVERHEAD_BYTES + message.topic().length() + message.payload().length;
        Delivery delivery = new Delivery(port.publisher, visit, lease);
        if (attempt != null) {
            lease.overdraw(bytes);
            delivery.resume(attempt);
            return keepIfGivenUp(visit, delivery.result);
        }
        try {
            String named = Topics.streamNamedBy(message.topic());
            client.caller.require(Set.of(Role.INGEST), named.isEmpty() ? Reach.SEND_SOME : Reach.SEND_NAME, named);
            // It would get no answer and be sent again, and one with no time of its own might then count twice.
            if (ending != null && publication.packetId != 0) {
                throw ending;
            }
            lease.take(bytes);
        } catch (SuretyException failure) {
            String stream = Topics.streamNamedBy(message.topic());
            Failures.noteRefused(port.publisher.gateway, stream, failure);
            return failure.code().retryable()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(List.of(Refusal.of(stream, failure)));
        }
        delivery.start();
        return keepIfGivenUp(visit, delivery.result);
    }

    /** A message that will not be sent again must not vanish. */
    private CompletableFuture<List<Refusal>> keepIfGivenUp(Visit visit, CompletableFuture<List<Refusal>> result) {
        if (visit.mayBeSentAgain()) {
            return result;
        }
        return result.exceptionallyComposeAsync(
                thrown -> {
                    Message message = visit.publication().message;
                    SuretyException unknown = SuretyException.unavailable("its readings may or may not be saved: "
                            + Failures.explain(thrown).detail());
                    return keep(
                                    message,
                                    Refusal.of(Topics.streamNamedBy(message.topic()), unknown),
                                    Keeping.Worth.LITTLE)
                            .handle((_, _) -> true)
                            .thenCompose(_ -> result);
                },
                visit.loop());
    }

    private CompletableFuture<Outcome> keep(Visit visit, MqttQoS qos, List<Refusal> refusals) {
        Publication publication = visit.publication();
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
        // Only the start of a huge message can be kept, so its sender must not let go of it.
        boolean owed = acknowledged && message.payloadBytes() == message.payload().length;
        CompletableFuture<Void> kept = visit.session()
                .makeRefusalFinal(publication)
                .thenCompose(_ -> CompletableFuture.allOf(refusals.stream()
                        .map(refusal -> keep(message, refusal, owed ? worthOf(message, refusal) : Keeping.Worth.LITTLE))
                        .toArray(CompletableFuture<?>[]::new)));
        if (!owed) {
            return CompletableFuture.completedFuture(new Outcome(refusals, false, false));
        }
        return kept.handle((_, thrown) -> {
            // A status is not worth the move.
            if (thrown != null && !refusals.getFirst().stray()) {
                moveOnUnlessFull(thrown);
            }
            return new Outcome(refusals, thrown == null, thrown == null);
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
        return keep(message, refusal.stream(), refusal.document(), worth);
    }

    private CompletableFuture<Void> keep(Message message, String stream, ObjectNode why, Keeping.Worth worth) {
        byte[] rejection = Json.MAPPER.writeValueAsBytes(why);
        return port.keeping
                .keep(
                        new KeptMessage(
                                message.topic(), client.id, message.payload(), message.payloadBytes(), rejection),
                        worth)
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        port.refusals.countRequest(stream, Failures.explain(thrown));
                    }
                });
    }
}
