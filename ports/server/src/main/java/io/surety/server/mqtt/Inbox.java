package io.surety.server.mqtt;

import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodes.Disconnect;
import io.surety.protocol.SuretyException;
import io.surety.server.access.Caller;
import io.surety.server.mqtt.Outcomes.Outcome;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import io.surety.server.request.MemoryBudget;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One client's messages, which are saved side by side and answered in the order in which they came. Used on the connection's loop.
 *
 * <p>A message in a {@link Round} is only its envelope here. One that is dealt with alone also has an {@link Unanswered}.
 */
final class Inbox {
    /** About what a byte of a message takes, with its rows, if it comes to be dealt with alone. */
    private static final int HELD_PER_BYTE = 5;

    /** A client sends a message again only on a new connection. Until then its other messages are served. */
    private static final long LEAST_RESEND_MS = 10_000;

    private static final int MAX_OWED_COMPLETIONS = 1024;

    private record Unanswered(
            Publication publication, MqttQoS qos, CompletableFuture<Outcome> outcome, MemoryBudget.Lease lease) {
        boolean releaseFollows() {
            return qos == MqttQoS.EXACTLY_ONCE && outcome.resultNow().success();
        }
    }

    final Turns.Turn turn;

    private final MqttPort port;
    private final Desk desk;
    private final Device client;
    private final ClientSession session;
    private final MqttConnection connection;

    /** Of the messages after {@link #answered}, by their numbers. Its length is a power of two. */
    private long[] envelopes = new long[2];

    // These three are by number too.
    private final Map<Long, Unanswered> alone = new HashMap<>();
    /** Complete once the session lets the message be answered. One fails if it must be sent again. */
    private final Map<Long, CompletableFuture<?>> prepared = new HashMap<>();
    /** Complete once the message is saved or alone, for those that a resend waits on. */
    private @Nullable Map<Long, CompletableFuture<Void>> awaited;

    /** By the number of a message, how many PUBRELs for its id came behind it. */
    private final Map<Long, Integer> releasesBehind = new HashMap<>();

    /** Why the connection will end once the earlier messages are answered, if it will. */
    private @Nullable SuretyException ending;

    /** The ids of the messages that were left with no answer, to be sent again. */
    private final BitSet unacknowledged = new BitSet(0);

    private long published;
    private long judged;
    private long answered;
    private int owedCompletions;

    Inbox(Desk desk, Device client, ClientSession session, MqttConnection connection) {
        this.port = desk.port;
        this.desk = desk;
        this.client = client;
        this.session = session;
        this.connection = connection;
        turn = new Turns.Turn(connection::takeTurn);
    }

    Caller caller() {
        return client.caller;
    }

    int size() {
        return (int) (published - answered);
    }

    boolean owesManyCompletions() {
        return owedCompletions > MAX_OWED_COMPLETIONS;
    }

    void add(long envelope, String topic, byte[] payload) {
        if (size() == envelopes.length) {
            // Each number finds its envelope in either half.
            envelopes = Arrays.copyOf(envelopes, 2 * size());
            System.arraycopy(envelopes, 0, envelopes, size(), size());
        }
        long number = ++published;
        envelopes[slot(number)] = envelope;
        desk.turns.take(heldBytes(envelope));
        long earlier = Envelope.mayRepeat(envelope) ? lastWithId(Envelope.packetId(envelope), number - 1) : answered;
        boolean ordinary = ending == null
                && earlier == answered
                && !session.holdsIdOf(envelope, topic)
                && client.caller.isConfirmed()
                && Envelope.packetBytes(envelope) <= Device.MAX_PACKET_BYTES;
        if (ordinary && desk.gather(this, number, topic, payload)) {
            return;
        }
        Arrival arrival = Arrival.now(port.publisher.gateway);
        if (earlier == answered || alone.containsKey(earlier) || Envelope.isSaved(envelopes[slot(earlier)])) {
            takeBack(number, topic, payload, arrival, null);
        } else {
            awaited = awaited != null ? awaited : new HashMap<>();
            var _ = awaited.computeIfAbsent(earlier, _ -> new CompletableFuture<>())
                    .thenRun(() -> takeBack(number, topic, payload, arrival, null));
        }
    }

    private int slot(long number) {
        return (int) number & (envelopes.length - 1);
    }

    private static long heldBytes(long envelope) {
        return Outcomes.MESSAGE_OVERHEAD_BYTES
                + (long) HELD_PER_BYTE * Math.min(Envelope.packetBytes(envelope), Device.MAX_PACKET_BYTES);
    }

    /** The last message in hand up to a number that has this packet id, or else {@link #answered}. */
    private long lastWithId(int packetId, long throughNumber) {
        long earlier = throughNumber;
        while (earlier > answered && Envelope.packetId(envelopes[slot(earlier)]) != packetId) {
            earlier--;
        }
        return earlier;
    }

    /** Notes that a round has saved a message. {@link #answerInOrder} must follow. */
    void saved(long number) {
        envelopes[slot(number)] = Envelope.saved(envelopes[slot(number)]);
        tellResends(number);
    }

    /** Deals with a message alone, from its start or after its first attempt. */
    void takeBack(long number, String topic, byte[] payload, Arrival arrival, Parcel.@Nullable Attempt attempt) {
        long envelope = envelopes[slot(number)];
        MqttQoS qos = Envelope.qos(envelope);
        MemoryBudget.Lease lease = port.budget.lease();
        Publication publication = new Publication(
                new Message(topic, payload, Envelope.packetBytes(envelope)),
                envelope,
                number,
                arrival.streams().clusterTimeBeforePauseMs());
        publication.holdsId = session.holdsIdOf(envelope, topic);
        Unanswered first = Envelope.mayRepeat(envelope) ? firstSendOf(publication) : null;
        CompletableFuture<Outcome> outcome = first != null
                ? first.outcome()
                : new Outcomes(port, client, ending)
                        .of(new Visit(client, session, publication, arrival), qos, lease, attempt);
        alone.put(number, new Unanswered(first != null ? first.publication() : publication, qos, outcome, lease));
        // At once as well, since one read can hold hundreds of messages.
        noteFailure(outcome);
        answerAfter(outcome);
        tellResends(number);
    }

    private void tellResends(long number) {
        CompletableFuture<Void> settled = awaited == null ? null : awaited.remove(number);
        if (settled != null) {
            settled.complete(null);
        }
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
        return alone.values().stream()
                .filter(earlier -> publication.repeats(earlier.publication()))
                .findFirst()
                .orElse(null);
    }

    private void noteFailure(CompletableFuture<?> outcome) {
        if (outcome.isCompletedExceptionally()) {
            ending = Failures.explain(outcome.exceptionNow());
        }
    }

    /** Takes a PUBREL in its turn. A resend that it overtook would count again, or take the id back. */
    void release(int packetId) {
        owedCompletions++;
        long resend = lastWithId(packetId, published);
        if (resend == answered) {
            complete(packetId);
        } else {
            releasesBehind.merge(resend, 1, Integer::sum);
        }
    }

    /** The client may use the id again after the PUBCOMP, so the session must have let go of it first. */
    private void complete(int packetId) {
        if (unacknowledged.get(packetId)) {
            // The session still holds the id for that message.
            connection.end(Disconnect.SERVER_BUSY, "");
        }
        var _ = session.release(packetId).whenComplete((_, thrown) -> {
            owedCompletions--;
            if (thrown == null) {
                client.complete(packetId);
            } else {
                connection.end(Disconnect.SERVER_BUSY, Failures.explain(thrown).detail());
            }
            connection.resume();
        });
    }

    /** It goes on after the connection has ended, to give back memory and to tell those who watch for rejections. */
    void answerInOrder() {
        while (judged < published && (Envelope.isSaved(envelopes[slot(judged + 1)]) || prepareIfDone(judged + 1))) {
            judged++;
        }
        while (answered < judged && (answerIfSaved(answered + 1) || answerIfPrepared(answered + 1))) {
            desk.turns.release(heldBytes(envelopes[slot(++answered)]));
            if (!releasesBehind.isEmpty()) {
                completeThoseBehind(answered);
            }
        }
        client.sendAnswers(desk);
        connection.resume();
    }

    private void completeThoseBehind(long number) {
        int packetId = Envelope.packetId(envelopes[slot(number)]);
        for (int left = Objects.requireNonNullElse(releasesBehind.remove(number), 0); left > 0; left--) {
            client.sendAnswers(desk);
            complete(packetId);
        }
    }

    private boolean prepareIfDone(long number) {
        Unanswered message = alone.get(number);
        if (message == null || !message.outcome().isDone()) {
            return false;
        }
        prepared.put(number, prepare(message));
        return true;
    }

    private boolean answerIfSaved(long number) {
        long envelope = envelopes[slot(number)];
        int packetId = Envelope.packetId(envelope);
        if (Envelope.isSaved(envelope) && packetId != 0 && client.isConnected()) {
            if (!desk.answers.hasRemaining()) {
                client.sendAnswers(desk);
            }
            if (client.awaitsWelcome()) {
                client.acknowledge(packetId, Envelope.qos(envelope), (byte) 0, "");
            } else {
                Device.putAnswer(envelope, desk.answers);
            }
            session.answered(number, packetId, Envelope.qos(envelope) == MqttQoS.EXACTLY_ONCE);
        }
        return Envelope.isSaved(envelope);
    }

    private boolean answerIfPrepared(long number) {
        CompletableFuture<?> leave = Objects.requireNonNull(prepared.get(number));
        if (!leave.isDone()) {
            return false;
        }
        client.sendAnswers(desk);
        prepared.remove(number);
        Unanswered message = Objects.requireNonNull(alone.remove(number));
        message.lease().release();
        if (leave.isCompletedExceptionally()) {
            // MQTT has no other way to say "send it again".
            connection.end(
                    Disconnect.SERVER_BUSY,
                    Failures.explain(leave.exceptionNow()).detail());
        }
        if (!message.outcome().isCompletedExceptionally()) {
            answer(message, message.outcome().resultNow());
        }
        return true;
    }

    /** Not before those ahead of it are judged: if this node dies from here on, nobody can tell whether it answered. */
    private CompletableFuture<?> prepare(Unanswered message) {
        CompletableFuture<Outcome> outcome = message.outcome();
        if (outcome.isCompletedExceptionally() || !outcome.resultNow().mayAcknowledge() || !client.isConnected()) {
            return outcome;
        }
        CompletableFuture<?> leave =
                session.prepareAnswer(message.publication(), message.releaseFollows(), outcome.resultNow());
        if (!leave.isDone()) {
            answerAfter(leave);
        }
        return leave;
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
                byte code = first == null || outcome.kept() ? 0 : first.code().byteValue();
                client.acknowledge(publication.packetId, message.qos(), code, outcome.reason(publication));
                session.answered(publication.number, publication.packetId, message.releaseFollows());
            }
        } else if (first != null && first.forbidden()) {
            connection.end(Disconnect.NOT_AUTHORIZED, first.reason());
        } else if (acknowledged) {
            askForResend();
            unacknowledged.set(publication.packetId);
        }
    }

    private void askForResend() {
        if (unacknowledged.isEmpty()) {
            long delayMs = ThreadLocalRandom.current().nextLong(LEAST_RESEND_MS, 2 * LEAST_RESEND_MS);
            var _ = client.channel
                    .eventLoop()
                    .schedule(() -> connection.end(Disconnect.SERVER_BUSY, ""), delayMs, TimeUnit.MILLISECONDS);
        }
    }
}
