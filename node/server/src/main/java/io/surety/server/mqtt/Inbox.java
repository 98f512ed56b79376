package io.surety.server.mqtt;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.query.Json;
import io.surety.server.access.Role;
import io.surety.server.kept.Keeper;
import io.surety.server.kept.KeptMessage;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's messages, which are saved side by side and answered in the order in which they came. A refusal that the
 * answer cannot carry is kept first. Used on the connection's loop.
 */
final class Inbox {
    private static final int MESSAGE_OVERHEAD_BYTES = 512;
    private static final Set<Role> SENDERS = Set.of(Role.INGEST);

    /** A client sends a message again only on a new connection. Until then its other messages are served. */
    private static final long LEAST_RESEND_MS = 10_000;

    /** The connection that the messages come by. */
    interface Owner {
        void end(Disconnect code, String why);

        void answered();
    }

    private final MqttPort port;
    private final Publisher publisher;
    private final Device client;
    private final Pacer pacer;
    private final Owner owner;
    private final ArrayDeque<Unanswered> unanswered = new ArrayDeque<>(2);
    private boolean resendAsked;
    private boolean flushDue;

    Inbox(MqttPort port, Device client, Pacer pacer, Owner owner) {
        this.port = port;
        this.publisher = port.publisherOn(client.channel.eventLoop());
        this.client = client;
        this.pacer = pacer;
        this.owner = owner;
    }

    int size() {
        return unanswered.size();
    }

    void add(MqttPublishMessage packet, int packetBytes) {
        Message message =
                new Message(packet.variableHeader().topicName(), ByteBufUtil.getBytes(packet.payload()), packetBytes);
        Unanswered entry = new Unanswered(
                message,
                Math.max(0, packet.variableHeader().packetId()),
                packet.fixedHeader().qosLevel());
        unanswered.add(entry);
        try {
            client.role.require(SENDERS);
            entry.lease.take((long) MESSAGE_OVERHEAD_BYTES + message.topic().length() + message.payload().length);
        } catch (SuretyException failure) {
            String stream = Topics.streamNamedBy(message.topic());
            port.refusals.countRequest(stream, failure);
            if (failure.code().retryable()) {
                entry.unknown(failure);
            } else {
                entry.judged(List.of(Refusal.of(stream, failure)));
            }
            return;
        }
        publisher.publish(message, pacer, entry.lease, entry);
    }

    /** It goes on after the connection has ended, to give back memory and to tell those who watch for rejections. */
    private void answerInOrder() {
        while (!unanswered.isEmpty() && unanswered.element().settled) {
            unanswered.remove().answer();
        }
        if (unanswered.isEmpty()) {
            client.flush();
        } else if (!flushDue) {
            // The next verdicts are probably queued already. One write for all makes catching up cheaper than keeping
            // up.
            flushDue = true;
            client.channel.eventLoop().execute(() -> {
                flushDue = false;
                client.flush();
            });
        }
        owner.answered();
    }

    private final class Unanswered implements Publisher.Outcome {
        final MemoryBudget.Lease lease = port.budget.lease();
        boolean settled;
        private final Message message;
        private final int packetId;
        private final MqttQoS qos;
        private List<Refusal> refusals = List.of();
        private @Nullable SuretyException failure;
        /** False if it had to be kept, and could not be. */
        private boolean mayAcknowledge;

        Unanswered(Message message, int packetId, MqttQoS qos) {
            this.message = message;
            this.packetId = packetId;
            this.qos = qos;
        }

        private boolean wantsAnswer() {
            return qos != MqttQoS.AT_MOST_ONCE;
        }

        @Override
        public void unknown(SuretyException cause) {
            failure = cause;
            settle(false);
        }

        @Override
        public void judged(List<Refusal> found) {
            refusals = found;
            if (found.isEmpty() || (wantsAnswer() && client.version5)) {
                settle(true);
            } else if (found.getFirst().forbidden()) {
                // Its token may store nothing.
                settle(false);
            } else {
                CompletableFuture<Void> kept =
                        CompletableFuture.allOf(found.stream().map(this::keep).toArray(CompletableFuture<?>[]::new));
                if (wantsAnswer()) {
                    var _ = kept.whenCompleteAsync((_, thrown) -> kept(thrown), client.channel.eventLoop());
                } else {
                    settle(false);
                }
            }
        }

        private CompletableFuture<Void> keep(Refusal refusal) {
            Keeper keeper = wantsAnswer() && !refusal.stray() ? port.acknowledged : port.others;
            byte[] rejection = Json.MAPPER.writeValueAsBytes(refusal.document());
            return keeper.keep(new KeptMessage(
                            message.topic(), client.id, message.payload(), message.payloadBytes(), rejection))
                    .whenComplete((_, thrown) -> {
                        if (thrown != null) {
                            port.refusals.countRequest(refusal.stream(), Failures.explain(thrown));
                        }
                    });
        }

        private void kept(@Nullable Throwable thrown) {
            SuretyException cause = thrown == null ? null : Failures.explain(thrown);
            // Another node may do better at once. Room comes no sooner there, and a status is not worth the move.
            if (cause != null
                    && cause.code() != ErrorCode.OVERLOADED
                    && !refusals.getFirst().stray()) {
                unknown(cause);
            } else {
                settle(cause == null);
            }
        }

        private void settle(boolean acknowledge) {
            mayAcknowledge = acknowledge;
            settled = true;
            answerInOrder();
        }

        void answer() {
            lease.release();
            if (failure != null) {
                // MQTT has no other way to say "send it again".
                owner.end(Disconnect.SERVER_BUSY, failure.detail());
                return;
            }
            for (Refusal refusal : refusals) {
                boolean unasked = wantsAnswer() && !client.version5 && !refusal.stray() && !refusal.forbidden();
                port.devices.announce(client, message.topic(), packetId, refusal, unasked);
            }
            Refusal first = refusals.isEmpty() ? null : refusals.getFirst();
            if (wantsAnswer() && mayAcknowledge) {
                client.acknowledge(packetId, qos, first);
            } else if (first != null && first.forbidden()) {
                owner.end(Disconnect.NOT_AUTHORIZED, first.reason());
            } else if (wantsAnswer() && !resendAsked) {
                resendAsked = true;
                long delayMs = ThreadLocalRandom.current().nextLong(LEAST_RESEND_MS, 2 * LEAST_RESEND_MS);
                var _ = client.channel
                        .eventLoop()
                        .schedule(() -> owner.end(Disconnect.SERVER_BUSY, ""), delayMs, TimeUnit.MILLISECONDS);
            }
        }
    }
}
