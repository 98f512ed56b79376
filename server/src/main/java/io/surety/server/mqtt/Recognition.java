package io.surety.server.mqtt;

import io.surety.protocol.SuretyException;
import io.surety.server.mqtt.Resends.Progress;
import io.surety.server.mqtt.Resends.Reply;
import io.surety.server.request.Failures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Starts a message's delivery, from where an earlier send left it if there surely was one. That takes every node's word
 * that the client has not connected in between. In doubt the message is new, since it would otherwise be acknowledged
 * and lost. Its steps run on the connection's loop.
 */
final class Recognition {
    /** For a node that has only paused, or comes back a little after the others. */
    private static final int TRIES_WITH_A_MAJORITY = 20;

    private final Resends resends;
    private final Publisher publisher;
    private final Resends.Sender sender;
    private final int packetId;
    private final Message message;
    private final Visit visit;
    private final Delivery delivery;
    private final long presentMs;

    /** What this node has of an earlier send, until that has been confirmed or ruled out. */
    private @Nullable Progress unconfirmed;

    private boolean answeredBefore;
    private int tries;

    Recognition(MqttPort port, Resends.Sender sender, int packetId, Message message, Visit visit, Delivery delivery) {
        this.resends = port.resends;
        this.publisher = port.publisher;
        this.sender = sender;
        this.packetId = packetId;
        this.message = message;
        this.visit = visit;
        this.delivery = delivery;
        this.presentMs = Resends.presentMs(sender.connection(), resends.others.nowMs());
    }

    /** @param repeated the DUP flag */
    void start(boolean repeated) {
        CompletableFuture<Optional<Progress>> earlier = resends.add(
                sender, packetId, message, repeated, delivery.result.handle((answer, _) -> progress(answer)));
        if (earlier.isCompletedExceptionally()) {
            publisher.giveUp(
                    delivery.result, Topics.streamNamedBy(message.topic()), Failures.explain(earlier.exceptionNow()));
        } else if (repeated) {
            var _ = earlier.thenAcceptAsync(found -> consider(found.orElse(null)), visit.loop());
        } else {
            resume(null);
        }
    }

    private Optional<Progress> progress(@Nullable List<Refusal> answer) {
        List<Parcel> stamped = delivery.stamped();
        Map<Long, Long> timesMs = delivery.timesMs();
        return stamped.isEmpty() && timesMs.isEmpty() && !answeredBefore
                ? Optional.ofNullable(unconfirmed)
                : Optional.of(new Progress(stamped, timesMs, answer, sender.connection(), presentMs));
    }

    private void consider(@Nullable Progress earlier) {
        boolean certain = earlier == null
                ? !publisher.topicsOf(publisher.gateway.streams()).mayStamp(message.topic())
                : earlier.connection().equals(sender.connection());
        if (certain) {
            resume(earlier);
        } else {
            unconfirmed = earlier;
            ask();
        }
    }

    /** The list of members must be current. And while nothing can be saved, waiting costs nothing. */
    private void ask() {
        publisher.currentStreams.check(thrown -> visit.loop().execute(() -> {
            if (thrown == null) {
                askMembers();
            } else {
                askAgain(Failures.explainIngest(thrown));
            }
        }));
    }

    private void askMembers() {
        long digest = message.digest();
        var _ = resends.enquiries
                .ask(
                        nowMs -> new Resends.Question(
                                sender.client(),
                                packetId,
                                digest,
                                sender.cleanStart(),
                                nowMs - sender.connection().atMs),
                        visit.loop())
                .whenCompleteAsync(
                        (replies, thrown) -> {
                            if (thrown == null) {
                                decide(replies);
                            } else {
                                unanswered(Failures.explainIngest(thrown));
                            }
                        },
                        visit.loop());
    }

    /** Each reply is dated in the way that proves least. */
    private void decide(Enquiries.Replies replies) {
        if (replies.fromEach().stream().anyMatch(Reply::busy)) {
            askAgain(SuretyException.unavailable("another node is still saving this message"));
            return;
        }
        for (int node = 0; node < replies.fromEach().size(); node++) {
            Reply reply = replies.fromEach().get(node);
            long thereMs = replies.askedMs() - reply.presentAgoMs();
            if ((reply.answer() != null || !reply.timesMs().isEmpty())
                    && !resends.hasFreed(sender, packetId)
                    && sender.previous().atMs < thereMs
                    && absentSince(thereMs, replies, node)) {
                resume(new Progress(List.of(), reply.timesMs(), reply.answer(), sender.connection(), presentMs));
                return;
            }
        }
        resume(unconfirmed != null && absentSince(unconfirmed.presentMs(), replies, -1) ? unconfirmed : null);
    }

    private boolean absentSince(long timeMs, Enquiries.Replies replies, int exceptNode) {
        return resends.others.lastDepartureMs() < timeMs
                && IntStream.range(0, replies.fromEach().size())
                        .allMatch(node -> node == exceptNode
                                || replies.answeredMs()
                                                - replies.fromEach().get(node).absentMs()
                                        < timeMs);
    }

    private void unanswered(SuretyException failure) {
        if (++tries < TRIES_WITH_A_MAJORITY && !visit.halfOver()) {
            askAgain(failure);
        } else {
            resume(null);
        }
    }

    /** Not once the client has moved on, since the node that it moved to is waiting for this one. */
    private void askAgain(SuretyException failure) {
        if (visit.abandoned() || resends.hasLeft(sender) || !visit.retry(Visit.RETRY_MS, this::ask)) {
            publisher.giveUp(delivery.result, Topics.streamNamedBy(message.topic()), failure);
        }
    }

    private void resume(@Nullable Progress earlier) {
        unconfirmed = null;
        if (earlier == null) {
            delivery.start(List.of(), Map.of());
        } else if (earlier.answer() != null) {
            answer(earlier.answer());
        } else {
            delivery.start(earlier.stamped(), earlier.timesMs());
        }
    }

    private void answer(List<Refusal> refusals) {
        answeredBefore = true;
        delivery.result.complete(refusals);
    }
}
