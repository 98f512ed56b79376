package io.surety.server.mqtt;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.surety.api.MqttSessions;
import io.surety.api.MqttSessions.Action;
import io.surety.api.MqttSessions.Adopt;
import io.surety.api.MqttSessions.Answer;
import io.surety.api.MqttSessions.Bind;
import io.surety.api.MqttSessions.Caller;
import io.surety.api.MqttSessions.Close;
import io.surety.api.MqttSessions.Connection;
import io.surety.api.MqttSessions.Export;
import io.surety.api.MqttSessions.Exported;
import io.surety.api.MqttSessions.Guessed;
import io.surety.api.MqttSessions.InSession;
import io.surety.api.MqttSessions.Open;
import io.surety.api.MqttSessions.Opened;
import io.surety.api.MqttSessions.Packet;
import io.surety.api.MqttSessions.Refuse;
import io.surety.api.MqttSessions.Release;
import io.surety.api.MqttSessions.Reply;
import io.surety.api.MqttSessions.Status;
import io.surety.api.MqttSessions.Step;
import io.surety.api.MqttSessions.TakeTime;
import io.surety.api.MqttSessions.Touch;
import io.surety.api.MqttSessions.Wish;
import io.surety.api.StreamsView;
import io.surety.protocol.ErrorCode;
import io.surety.protocol.SuretyException;
import io.surety.server.request.Arrival;
import io.surety.server.request.Failures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection's dealings with its client's replicated session. Most messages that need no time take no step there.
 * Used on the connection's loop, where its futures complete too.
 */
final class ClientSession {
    private static final Duration OPEN_PATIENCE = Duration.ofSeconds(5);

    private final Publisher publisher;
    private final Device device;
    private final EventLoop loop;
    private final Arrival connected;
    private final Connection connection;

    /** The ids that may stand for a message in the session, each with its number on this connection, or 0. */
    private final Map<Integer, Long> numbersById = new HashMap<>();

    /** Complete once the session is open, or is not to be for now, and all that waited for that has gone on in order. */
    private CompletableFuture<?> ready = CompletableFuture.completedFuture(null);

    private CompletableFuture<?> deferring = CompletableFuture.completedFuture(null);
    private @Nullable Opened opened;
    private @Nullable Future<?> touching;
    private long unsureFromMs = Caller.SURE;
    private long lastExpiryMs = Close.SAME_EXPIRY;
    private long sequence;
    private long answeredThrough;
    private int subscriptions;
    private boolean closed;
    private boolean shutOut;

    ClientSession(Publisher publisher, Device device) {
        this.publisher = publisher;
        this.device = device;
        connected = Arrival.now(publisher.gateway);
        loop = device.channel.eventLoop();
        long nonce = ThreadLocalRandom.current().nextLong();
        long token = device.sessionExpiryMs == 0 && !device.name.equals(device.sessionName) ? device.name.digest() : 0;
        connection = new Connection(device.sessionName.digest(), nonce, device.sessionExpiryMs, token);
    }

    /**
     * Completes when the client may be welcomed, with null if it has no session for now. It fails if that is unknown: told
     * wrongly that there is none, a client drops its messages or sends them as new.
     */
    CompletableFuture<@Nullable Opened> begin() {
        if (device.isFleeting() && device.namedByUs) {
            // Its id is new, so it has no session to end.
            return CompletableFuture.completedFuture(null);
        } else if (device.isFleeting() && !publisher.anyMappingStamps()) {
            // A mapping that has gone may have left it a session.
            publisher.endings.owe(connection.client(), opening(connection, false), loop);
            return CompletableFuture.completedFuture(null);
        }
        // A clean client waits too. If only this node knew that its session had ended, the old ids could swallow
        // readings.
        ready = device.isFleeting() ? startClean() : insist(OPEN_PATIENCE, this::openIfUsed);
        return ready.thenApply(_ -> opened);
    }

    /** Once its group has failed, the control group is asked too, and either will do. */
    private CompletableFuture<Reply> startClean() {
        CompletableFuture<Reply> ended = new CompletableFuture<>();
        var _ = insist(Visit.PATIENCE, () -> ended.isDone() ? done() : openOrDefer(ended))
                .whenComplete((reply, thrown) -> {
                    var _ = thrown == null ? ended.complete(reply) : ended.completeExceptionally(thrown);
                });
        return ended;
    }

    private CompletableFuture<Reply> openOrDefer(CompletableFuture<Reply> ended) {
        return openIfUsed()
                .whenCompleteAsync(
                        (_, thrown) -> {
                            if (thrown != null && deferring.isDone() && !ended.isDone() && device.isConnected()) {
                                deferring = CompletableFuture.allOf(
                                                Stream.concat(Stream.of(connection), underFormerNames().stream())
                                                        .map(this::defer)
                                                        .toArray(CompletableFuture<?>[]::new))
                                        .thenRun(() -> ended.complete(Status.DONE));
                            }
                        },
                        loop);
    }

    private CompletableFuture<Reply> defer(Connection of) {
        return publisher.sessions.defer(opening(of, false), loop);
    }

    private Open opening(Connection of, boolean mayResume) {
        StreamsView then = connected.streams();
        return new Open(of, mayResume, then.clusterTimeBeforePauseMs(), then.clusterTimeMs());
    }

    /** Sessions stay in use once their mappings have gone, or they would miss releases, and a mapping may come back. */
    private CompletableFuture<Reply> openIfUsed() {
        CompletableFuture<Void> current = new CompletableFuture<>();
        publisher.currentStreams.check(thrown -> {
            var _ = thrown == null ? current.complete(null) : current.completeExceptionally(thrown);
        });
        return current.thenComposeAsync(
                        _ -> publisher.anyMappingStamps()
                                ? CompletableFuture.completedFuture(true)
                                : publisher.sessions.exist(),
                        loop)
                // A node that was paused finds connections that their clients gave up. They must not shut out later
                // ones.
                .thenComposeAsync(used -> used && device.isConnected() ? open(!device.cleanStart) : done(), loop);
    }

    /** A session of an earlier release may lie in another group, from which it is first moved. */
    private CompletableFuture<Reply> open(boolean mayResume) {
        CompletableFuture<Reply> moved = done();
        for (Connection former : underFormerNames()) {
            moved = ifDone(moved, () -> move(former, mayResume));
        }
        return ifDone(moved, () -> openByName(mayResume));
    }

    /** The original ends before the copy is used, so a move that was cut short can be made again. */
    private CompletableFuture<Reply> move(Connection former, boolean mayResume) {
        return take(former, new Export(former.client()))
                .thenCompose(reply -> reply instanceof Exported old
                        ? ifDone(
                                take(new Adopt(opening(connection, mayResume), old)),
                                () -> take(former, new Open(former, false)).thenCompose(_ -> done()))
                        : done());
    }

    private static CompletableFuture<Reply> ifDone(
            CompletableFuture<Reply> first, Supplier<CompletableFuture<Reply>> next) {
        return first.thenCompose(reply -> Status.DONE.equals(reply) ? next.get() : first);
    }

    private List<Connection> underFormerNames() {
        return device.formerNames().stream()
                .map(name -> new Connection(name.digest(), connection.nonce(), 0))
                .toList();
    }

    private CompletableFuture<Reply> openByName(boolean mayResume) {
        publisher.endings.hurry(connection.client(), loop);
        return take(opening(connection, mayResume)).thenApply(reply -> {
            shutOut = Status.SUPERSEDED.equals(reply);
            if (reply instanceof Opened session) {
                opened = session;
                if (!device.awaitsWelcome()) {
                    unsureFromMs = session.ageMs() - TimeUnit.NANOSECONDS.toMillis(connected.waitedNs());
                }
                session.packetIds().forEach(id -> numbersById.putIfAbsent(id, 0L));
                if (connection.expiryMs() > 0 && !closed) {
                    long periodMs = MqttSessions.TOUCH_PERIOD_MS;
                    touching = loop.scheduleWithFixedDelay(
                            this::touch, subscriptions == 0 ? periodMs : 0, periodMs, TimeUnit.MILLISECONDS);
                }
            }
            return reply;
        });
    }

    /** Notes what a connection that resumes the session is to be subscribed to. */
    void subscribed(int flags) {
        boolean changed = flags != subscriptions;
        subscriptions = flags;
        if (changed && touching != null) {
            touch();
        }
    }

    private void touch() {
        var _ = insist(Visit.PATIENCE, () -> act(new Touch(subscriptions)));
    }

    /** Whether a message enters the session even with its own time, since a later mapping may read its resend otherwise. */
    boolean holdsIdOf(long envelope, String topic) {
        return Envelope.qos(envelope) == MqttQoS.EXACTLY_ONCE
                && connection.expiryMs() > 0
                && opened != null
                && Topics.streamNamedBy(topic).isEmpty();
    }

    /** Whether the session is known to have had nothing under its id. */
    boolean isNew(Publication publication) {
        return publication.packetId == 0 || (opened != null && !numbersById.containsKey(publication.packetId));
    }

    /** Makes one attempt. */
    CompletableFuture<Reply> bind(Publication publication, Wish wish, boolean renew, Supplier<byte[]> readings) {
        if (publication.packetId == 0) {
            return take(new TakeTime(wish));
        }
        numbersById.merge(publication.packetId, publication.number, Math::max);
        Bind bind =
                new Bind(publication.enter(), wish, renew, connection.expiryMs() > 0 ? readings.get() : new byte[0]);
        if (opened == null && ready.isDone()) {
            ready = open(false);
        }
        return whenReady(() -> act(bind)).thenApply(reply -> {
            if (reply instanceof Guessed guessed) {
                publication.doubt = MessageDoubt.of(guessed.guess());
                return guessed.reply();
            }
            return reply;
        });
    }

    /** Completes once no resend can save a row that this send had refused. */
    CompletableFuture<Reply> makeRefusalFinal(Publication publication) {
        Packet packet = publication.entered();
        return packet == null ? done() : insist(Visit.PATIENCE, () -> act(new Refuse(packet)));
    }

    /** Completes once the answer may be sent. */
    CompletableFuture<Reply> prepareAnswer(Publication publication, boolean releaseFollows, Outcomes.Outcome outcome) {
        Packet packet = publication.entered();
        return packet == null || closed
                ? done()
                : insist(
                        Visit.PATIENCE,
                        () -> act(new Answer(
                                packet,
                                releaseFollows,
                                outcome.success(),
                                outcome.success() ? outcome.reason(publication) : "")));
    }

    void answered(long number, int packetId, boolean releaseFollows) {
        answeredThrough = Math.max(answeredThrough, number);
        if (!releaseFollows && !numbersById.isEmpty()) {
            var _ = release(packetId);
        }
    }

    /** Completes once the id stands for no message that has been answered. */
    CompletableFuture<Reply> release(int packetId) {
        Release release = new Release(packetId, answeredThrough);
        return whenReady(() -> !numbersById.containsKey(packetId)
                ? done()
                : insist(Visit.PATIENCE, () -> act(release)).thenApply(reply -> {
                    numbersById.computeIfPresent(
                            packetId, (_, number) -> number > release.throughNumber() ? number : null);
                    return reply;
                }));
    }

    /** Takes effect with {@link #close}. */
    void expireAfter(long expiryMs) {
        lastExpiryMs = expiryMs;
    }

    /** Called once no more answers can be sent. */
    void close() {
        if (!closed && opened != null && (connection.expiryMs() > 0 || !numbersById.isEmpty())) {
            Step last = stepOf(opened, new Close(answeredThrough, lastExpiryMs));
            var _ = insist(Visit.PATIENCE, () -> take(last)).whenComplete((_, thrown) -> {
                if (thrown != null && lastExpiryMs != Close.SAME_EXPIRY) {
                    publisher.endings.owe(connection.client(), last, loop);
                }
            });
        }
        closed = true;
        if (touching != null) {
            touching.cancel(false);
        }
    }

    /** Why a step was not taken, if it was not. */
    static @Nullable SuretyException failureOf(Reply reply) {
        return switch (reply) {
            case Status.SUPERSEDED -> SuretyException.unavailable("a client with this id has made a newer connection");
            case Status.AGAIN -> SuretyException.unavailable("the client's session is busy with an earlier attempt");
            case Status.FULL ->
                new SuretyException(
                        ErrorCode.OVERLOADED, "the MQTT sessions have no room for another message with time: arrival");
            case Status.NO_TIME_FREE ->
                new SuretyException(
                        ErrorCode.OVERLOADED,
                        "a key with time: arrival has more messages than there are milliseconds for it");
            default -> null;
        };
    }

    private CompletableFuture<Reply> whenReady(Supplier<CompletableFuture<Reply>> next) {
        if (ready.isDone()) {
            return next.get();
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        ready = ready.whenComplete((_, _) -> turn.complete(null));
        return turn.thenCompose(_ -> next.get());
    }

    private CompletableFuture<Reply> act(Action action) {
        if (shutOut) {
            return CompletableFuture.completedFuture(Status.SUPERSEDED);
        }
        return opened == null
                ? CompletableFuture.failedFuture(
                        SuretyException.unavailable("the client's session could not be opened"))
                : take(stepOf(opened, action));
    }

    private Step stepOf(Opened session, Action action) {
        return new InSession(new Caller(connection, session.turn(), ++sequence, unsureFromMs), action);
    }

    private CompletableFuture<Reply> take(Step step) {
        return take(connection, step);
    }

    private CompletableFuture<Reply> take(Connection inGroupOf, Step step) {
        return publisher.sessions.take(inGroupOf.client(), step, loop);
    }

    private CompletableFuture<Reply> insist(Duration patience, Supplier<CompletableFuture<Reply>> attempt) {
        CompletableFuture<Reply> result = new CompletableFuture<>();
        repeat(attempt, System.nanoTime() + patience.toNanos(), result);
        return result;
    }

    private void repeat(Supplier<CompletableFuture<Reply>> attempt, long deadlineNs, CompletableFuture<Reply> result) {
        var _ = attempt.get()
                .whenCompleteAsync(
                        (reply, thrown) -> {
                            SuretyException failure =
                                    thrown == null ? failureOf(reply) : Failures.explainIngest(thrown);
                            if (failure == null) {
                                result.complete(reply);
                            } else if (Status.SUPERSEDED.equals(reply) || System.nanoTime() - deadlineNs >= 0) {
                                result.completeExceptionally(failure);
                            } else {
                                var _ = loop.schedule(
                                        () -> repeat(attempt, deadlineNs, result),
                                        Visit.RETRY_MS,
                                        TimeUnit.MILLISECONDS);
                            }
                        },
                        loop);
    }

    static CompletableFuture<Reply> done() {
        return CompletableFuture.completedFuture(Status.DONE);
    }
}
